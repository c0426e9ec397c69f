"""The urgency keys with which a worker requests inputs."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from caravel.protocol.placement import RunSummary
from caravel.protocol.tasks import OutputReference
from caravel.protocol.worker_messages import JoinInputsCommitted
from caravel.worker.scheduling.inputs import InputRequests
from caravel.worker.scheduling.state import WorkerState
from tests.run_driver import RunDriver

MB = 10**6
JOIN_KEY, TASK_KEY = 5.0, 6.0


@pytest.mark.parametrize(
    ("inputs", "is_collected", "precedes_join"),
    [
        ([("peer", 2 * MB)], False, True),
        ([("peer", 2 * MB), ("reader", 500 * MB)], False, True),
        ([("peer", 20 * MB)] * 8, False, False),
        ([("peer", 20 * MB)] * 8, True, False),
    ],
)
def test_only_a_short_fetch_precedes_the_collection_of_a_more_urgent_run(
    inputs, is_collected, precedes_join
):
    state, driver = WorkerState("reader", 1, 1 << 30), RunDriver([[]])
    runner = Mock(get_link_rate=lambda: 300 * MB)
    requests = InputRequests(state, Mock(get_time=lambda: 0.0), runner)
    outputs = [
        OutputReference(index, b"digest", size, holder, 0, None, False)
        for index, (holder, size) in enumerate(inputs, 1)
    ]
    summary = RunSummary(driver.header.run_id, "user", 0, TASK_KEY)
    run = state.update_run(summary)
    if is_collected:
        requests.handle_join_inputs(JoinInputsCommitted(summary, 0, outputs[:-1]))
    state.add_task(run, replace(driver.claim_task("reader", 0), inputs=outputs))
    requests.fetch_inputs(run.tasks[0])
    other_summary = RunSummary(RunDriver([[]]).header.run_id, "other user", 0, JOIN_KEY)
    requests.handle_join_inputs(JoinInputsCommitted(other_summary, 0, outputs[:1]))
    fetch_key = runner.fetch_inputs.call_args.args[-1]
    assert (fetch_key < runner.prefetch_outputs.call_args.args[-1]) == precedes_join


@pytest.mark.parametrize(
    ("backlog_s", "has_link_become_idle", "precedes_other_run"),
    [(1, False, True), (10, False, False), (10, True, True)],
)
def test_end_of_a_long_backlog_follows_the_fetch_of_a_less_urgent_run(
    backlog_s, has_link_become_idle, precedes_other_run
):
    state, runner = WorkerState("reader", 1, 1 << 30), Mock(get_link_rate=lambda: 100 * MB)
    requests = InputRequests(state, Mock(get_time=lambda: 0.0), runner)
    summary = RunSummary(RunDriver([[]]).header.run_id, "user", 0, JOIN_KEY)
    other_summary = RunSummary(RunDriver([[]]).header.run_id, "other user", 0, TASK_KEY)

    def request_output(summary, index):
        output = OutputReference(index, b"digest", 100 * MB, "peer", 0, None, False)
        requests.handle_join_inputs(JoinInputsCommitted(summary, 0, [output]))
        return runner.prefetch_outputs.call_args.args[-1]

    keys = [request_output(summary, index) for index in range(backlog_s)]
    if has_link_become_idle:
        state.link_idle_at = 0.0
    last_key, other_key = request_output(summary, backlog_s), request_output(other_summary, 0)
    assert keys[0] == JOIN_KEY
    assert other_key == TASK_KEY
    assert (last_key < other_key) == precedes_other_run
