"""The scenario `schedules` finds bugs of the firing protocol."""

from unittest.mock import patch

import pytest

from caravel.store.pipelines import schedule_queue
from caravel.store.pipelines.table import PipelineTable
from tests.simulation.schedule_scenario import simulate_schedules


def ignore_handled_times():
    advance_schedule = PipelineTable.advance_schedule

    def advance_unless_outdated(table, step):
        is_current = table.is_step_current(step)
        advance_schedule(table, step)
        return is_current

    return patch.object(PipelineTable, "advance_schedule", advance_unless_outdated)


def trust_fastest_clock():
    return patch.object(schedule_queue, "compute_majority_time", lambda times, *_: max(times))


def omit_code_from_snapshots():
    return patch.object(PipelineTable, "list_blob_ids", lambda table: [])


@pytest.mark.parametrize(
    ("inject_bug", "expected_message"),
    [
        (ignore_handled_times, "a scheduled time has two runs"),
        (trust_fastest_clock, "a run starts early"),
        (omit_code_from_snapshots, "(a pipeline's code is lost|safety: replicas diverge)"),
    ],
)
def test_seeded_bug_is_caught(inject_bug, expected_message):
    with inject_bug(), pytest.raises(AssertionError, match=expected_message):
        for seed in range(300):
            simulate_schedules(seed)


@pytest.mark.parametrize("seed", [318, 375])
def test_registration_with_one_replica_down_and_one_clock_behind(seed):
    assert simulate_schedules(seed)["missed times"] < 1000
