import pytest

from caravel.store.runs.deadlines import (
    NOMINAL_TASK_DURATION_S,
    compute_base_deadline,
    compute_size_slack_s,
    compute_task_cost_s,
)

SLOT_COUNT = 8000
LEVEL_COUNT = 12


def compute_deadline(now, priority, task_count, user_task_count, slot_count):
    task_cost_s = compute_task_cost_s(slot_count)
    base_deadline = compute_base_deadline(now, priority, user_task_count * task_cost_s)
    return base_deadline + compute_size_slack_s(task_count * task_cost_s, LEVEL_COUNT)


@pytest.mark.parametrize("shard_count", [1, 2, 8])
@pytest.mark.parametrize("remaining_task_count", [1, 1000])
def test_large_backlog_never_precedes_a_new_small_run(shard_count, remaining_task_count):
    backlog_task_count = 200_000
    # The backlog drains on half of the slots.
    wait_s = 2 * shard_count * backlog_task_count * NOMINAL_TASK_DURATION_S / SLOT_COUNT
    deadline = compute_deadline(0.0, 0, remaining_task_count, backlog_task_count, SLOT_COUNT)
    assert compute_deadline(wait_s, 0, 30, 0, SLOT_COUNT) < deadline


def test_priority_outweighs_run_size_and_age():
    assert compute_deadline(60.0, 1, 6000, 0, 64) < compute_deadline(0.0, 0, 30, 0, 64)


def test_large_run_yields_to_smaller_runs_for_a_bounded_time():
    deadline = compute_deadline(0.0, 0, 6000, 0, SLOT_COUNT)
    assert compute_deadline(10.0, 0, 3000, 0, SLOT_COUNT) < deadline
    assert deadline < compute_deadline(65.0, 0, 30, 0, SLOT_COUNT)
