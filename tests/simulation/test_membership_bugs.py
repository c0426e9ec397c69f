import pytest

from tests.simulation.__main__ import run_seed
from tests.simulation.membership_bugs import MEMBERSHIP_BUGS
from tests.simulation.test_simulation import MAX_SEARCHED_SEED_COUNT


@pytest.mark.parametrize("inject_bug", MEMBERSHIP_BUGS)
def test_seeded_bug_is_caught(inject_bug):
    expected = f"AssertionError: {MEMBERSHIP_BUGS[inject_bug]}"
    with inject_bug():
        errors = (run_seed("raft", seed)[2] for seed in range(MAX_SEARCHED_SEED_COUNT))
        assert any(expected in error for error in errors if error)
