import pytest

from caravel.store.runs.deadlines import NOMINAL_TASK_DURATION_S, compute_base_deadline

SLOT_COUNT = 8000


@pytest.mark.parametrize("shard_count", [1, 2, 8])
def test_large_backlog_never_precedes_a_new_small_run(shard_count):
    task_count_per_shard = 200_000
    # The backlog drains on half of the slots.
    wait_s = 2 * shard_count * task_count_per_shard * NOMINAL_TASK_DURATION_S / SLOT_COUNT
    backlog_deadline = compute_base_deadline(0.0, 0, 1000, task_count_per_shard, SLOT_COUNT)
    assert compute_base_deadline(wait_s, 0, 30, 0, SLOT_COUNT) < backlog_deadline


def test_priority_outweighs_run_size_and_age():
    assert compute_base_deadline(60.0, 1, 6000, 0, 64) < compute_base_deadline(0.0, 0, 30, 0, 64)
