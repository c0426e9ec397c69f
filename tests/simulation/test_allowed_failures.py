"""The scenario `failures` finds bugs of taints, saves and retries."""

from unittest.mock import patch

import pytest

from caravel.store.runs.taints import TaintTracker
from tests.simulation.__main__ import run_seed


def taint_no_reader():
    return patch.object(TaintTracker, "taint_readers", lambda *_: None)


def request_no_save():
    return patch.object(TaintTracker, "build_requests", lambda *_: {})


@pytest.mark.parametrize(
    ("inject_bug", "expected_message"),
    [(taint_no_reader, "P3: a join fired early"), (request_no_save, "recovery: a run takes over")],
)
def test_seeded_bug_is_caught(inject_bug, expected_message):
    with inject_bug():
        errors = (run_seed("failures", seed)[2] for seed in range(1000))
        assert any(f"AssertionError: {expected_message}" in error for error in errors if error)
