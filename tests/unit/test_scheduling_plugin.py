"""The order in which `tests/scheduling.py` distributes tests."""

import os
import subprocess
import sys
from pathlib import Path

from tests.scheduling import build_batches, summarize_durations

SUITE_SOURCE = """
import os, pytest

@pytest.mark.parametrize("index", range(30))
def test_index(index):
    with open("indices.txt", "a") as file:
        print(index, file=file)
    if index == 7:
        os._exit(1)
"""


def test_longest_batch_is_first_and_a_batch_has_one_file():
    durations = summarize_durations({"a::1": 1, "a::2": 90, "a::3": 3, "a::4": 2, "b::1": 0.1})
    node_ids = ["a::1", "a::2", "a::3", "a::new", "b::1", "c::new"]
    assert build_batches(node_ids, durations, process_count=1) == [[1], [5], [2, 3], [0], [4]]


def test_each_test_runs_once_although_a_process_crashes(tmp_path):
    (tmp_path / "test_suite.py").write_text(SUITE_SOURCE)
    # Without `--basetemp`, this process would delete the temporary files of earlier test runs.
    options = f"-p xdist.plugin -p tests.scheduling -v -n 2 --basetemp={tmp_path}/base"
    variables = {"PYTHONPATH": Path(__file__).parents[2], "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    process = subprocess.run(
        [sys.executable, "-m", "pytest", *options.split()],
        cwd=tmp_path,
        env=os.environ | variables,
        capture_output=True,
        text=True,
    )
    assert "LongestFirstScheduling" in process.stdout
    assert "1 failed, 29 passed" in process.stdout
    assert sorted(map(int, (tmp_path / "indices.txt").read_text().split())) == list(range(30))
