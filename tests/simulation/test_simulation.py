"""Quick seeds. `python -m tests.simulation` runs many more."""

import os
import subprocess
import sys

import pytest

from tests.simulation.__main__ import SCENARIOS, run_seed
from tests.simulation.seeded_bugs import RAFT_BUGS, SYSTEM_BUGS

BUGS = {"raft": RAFT_BUGS, "system": SYSTEM_BUGS}
MAX_SEARCHED_SEED_COUNT = 3000


@pytest.mark.parametrize("seed", range(60))
@pytest.mark.parametrize("scenario", SCENARIOS)
def test_seed_has_no_violation(scenario, seed):
    assert SCENARIOS[scenario](seed)["steps"] > 0


@pytest.mark.parametrize(
    ("scenario", "inject_bug"), [(scenario, bug) for scenario in BUGS for bug in BUGS[scenario]]
)
def test_seeded_bug_is_caught(scenario, inject_bug):
    expected = f"AssertionError: {BUGS[scenario][inject_bug]}"
    with inject_bug():
        errors = (run_seed(scenario, seed)[2] for seed in range(MAX_SEARCHED_SEED_COUNT))
        assert any(expected in error for error in errors if error)


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_seed_determines_the_execution(scenario, pytestconfig):
    command = [
        sys.executable,
        "-m",
        "tests.simulation",
        scenario,
        "--seed-count=30",
        "--process-count=1",
    ]
    outputs = {
        subprocess.check_output(
            command, cwd=pytestconfig.rootpath, env=os.environ | {"PYTHONHASHSEED": hash_seed}
        )
        for hash_seed in ("1", "2")
    }
    assert len(outputs) == 1
