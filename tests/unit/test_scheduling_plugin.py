"""The order in which `tests/scheduling.py` distributes tests."""

import os
import subprocess
import sys
from pathlib import Path
from unittest import mock

import pytest

from tests import scheduling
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


@pytest.mark.parametrize(
    ("durations_s", "runnable_counts", "expected_delay_s"),
    [
        ([20], [64], 0),
        ([20], [65, 200, 64], 2),
        ([0.5, 0.5, 2.5], [200] * 100, 3),
        ([500], [200] * 100, scheduling.MAX_START_DELAY_S),
    ],
)
def test_start_waits_for_a_short_run_queue_within_the_durations_of_earlier_tests(
    durations_s, runnable_counts, expected_delay_s
):
    assert scheduling.count_runnable_threads() >= 1
    throttle = scheduling.StartThrottle(max_runnable_count=64)
    with (
        mock.patch.object(scheduling, "count_runnable_threads", side_effect=runnable_counts),
        mock.patch.object(scheduling, "time") as time_module,
    ):
        for duration_s in durations_s:
            throttle.pytest_runtest_logreport(mock.Mock(duration=duration_s))
            next(throttle.pytest_runtest_protocol())
    assert sum(call.args[0] for call in time_module.sleep.call_args_list) == expected_delay_s


def test_each_test_runs_once_although_a_process_crashes(tmp_path):
    (tmp_path / "test_suite.py").write_text(SUITE_SOURCE)
    # Without `--basetemp`, this process would delete the temporary files of earlier test runs.
    options = f"-p xdist.plugin -p tests.scheduling -v -n 2 --basetemp={tmp_path}/base"
    options += " --max-runnable-per-core 2"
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
