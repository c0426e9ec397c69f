"""The order in which a worker starts and fetches for the work that a lost worker leaves."""

from unittest.mock import Mock

import pytest

from caravel.protocol.placement import RunSummary
from caravel.worker.scheduling.inputs import InputRequests
from caravel.worker.scheduling.queue import MAX_LEADING_TASK_COUNT, RECOVERY_LEAD
from caravel.worker.scheduling.state import WorkerState
from tests.run_driver import RunDriver


@pytest.fixture
def state():
    return WorkerState("w2", 1, 1 << 30)


def queue_tasks(state, run, task_indices, urgency_key=0.0):
    run_id = run.header.run_id
    local_run = state.update_run(RunSummary(run_id, f"user of {run_id}", 0, urgency_key))
    for task_index in task_indices:
        state.add_task(local_run, run.claim_task("w2", task_index))


def lose_tasks(task_count, lost_indices):
    run = RunDriver([[]] * task_count)
    for task_index in lost_indices:
        run.claim_task("w1", task_index)
    run.table.release_worker("w1", True)
    return run


def list_queued_tasks(state):
    state.validate_invariants()
    tasks = list(state.queue.iterate_tasks())
    assert tasks[0] is state.queue.get_first_task()
    return [(task.run.urgency_key, task.spec.task_index) for task in tasks]


@pytest.mark.parametrize("key", [RECOVERY_LEAD - 1, RECOVERY_LEAD + 1])
def test_lost_task_precedes_its_run_and_all_but_far_more_urgent_runs(state, key):
    queue_tasks(state, lose_tasks(2, [1]), [0, 1], key)
    queue_tasks(state, RunDriver([[]]), [0])
    expected = [(key, 1), (0, 0)] if key < RECOVERY_LEAD else [(0, 0), (key, 1)]
    assert list_queued_tasks(state) == [*expected, (key, 0)]


def test_only_the_start_of_a_lost_queue_precedes_other_runs(state):
    queue_tasks(state, lose_tasks(100, range(100)), range(100), 1.0)
    queue_tasks(state, RunDriver([[]]), [0])
    assert list_queued_tasks(state).index((0, 0)) == MAX_LEADING_TASK_COUNT


def test_lost_task_of_a_suspended_shard_does_not_start(state):
    queue_tasks(state, lose_tasks(1, [0]), [0])
    state.set_shard_suspended(0, True)
    assert state.queue.get_first_task() is None
    assert not list(state.queue.iterate_tasks())


def test_one_queued_reader_fetches_each_output_of_a_released_holder(state):
    run = RunDriver([[], [], [], [0], [0], [1], [2]])
    for task_index, holder in enumerate(["w1", "w1", "w3"]):
        run.commit_task(holder, task_index)
    queue_tasks(state, run, range(3, 7))
    runner = Mock(get_link_rate=lambda: 1e8)
    InputRequests(state, Mock(get_time=lambda: 0.0), runner).fetch_lost_inputs(0, ["w1"])
    assert [call.args[0].task_index for call in runner.fetch_inputs.call_args_list] == [3, 5]
