"""A pull moves the task that transfers least, and only if its wait exceeds its transfer."""

from random import Random
from unittest.mock import Mock

from caravel.protocol.peer_messages import Backlog, Pull
from caravel.protocol.tasks import OutputReference, TaskSpec
from caravel.protocol.worker_messages import CommandResult
from caravel.worker.scheduling.scheduler import Scheduler

RUN_ID = "00" * 14
WORKER_ID = "local:1/a"
PEER_ID = "peer:1/b"


def create_scheduler(input_sizes, fetch_inputs=lambda spec, source_hint: True):
    """Task 0 takes the only slot and the others are queued. Each has one input."""
    host = Mock(get_time=Mock(return_value=0.0))
    runner = Mock(export_outputs=Mock(return_value=[]), fetch_inputs=fetch_inputs)
    scheduler = Scheduler(WORKER_ID, 1, host, runner, Random(0))
    specs = []
    for index, size in enumerate(input_sizes):
        reference = OutputReference(100 + index, b"", size, WORKER_ID, 0, None, False)
        specs.append(TaskSpec(RUN_ID, index, 1, 0.0, Mock(), b"", [], [reference], False))
    committed_task = Mock(run=scheduler.track_run(RUN_ID))
    scheduler.placer.accept_result(committed_task, CommandResult(0, specs, []))
    scheduler.add_neighbor(PEER_ID)
    return scheduler, host


def pull_task_indices(scheduler, host):
    scheduler.handle_peer_message(PEER_ID, Pull(1))
    reply = host.send_to_peer.call_args.args[1]
    return [ticket[1] for delegation in reply.delegations for ticket in delegation.tickets]


def test_pulls_take_the_smallest_inputs_first():
    scheduler, host = create_scheduler([0, 60 * 10**6, 10**6, 30 * 10**6])
    assert [pull_task_indices(scheduler, host) for _ in range(4)] == [[2], [3], [1], []]


def test_large_input_moves_only_after_a_longer_wait():
    scheduler, host = create_scheduler([0, 600 * 10**6])
    assert pull_task_indices(scheduler, host) == []
    host.get_time.return_value = 3.0
    host.call_later.call_args.args[1]()
    assert isinstance(host.send_to_peer.call_args.args[1], Backlog)
    assert pull_task_indices(scheduler, host) == [1]


def test_large_fetch_keeps_its_slot_for_a_bounded_time():
    fetch_inputs = Mock(return_value=False)
    scheduler, host = create_scheduler([2 * 10**9, 10**6], fetch_inputs)
    for now, expected_fetch_count in [(5.0, 1), (21.0, 2)]:
        host.get_time.return_value = now
        scheduler.handle_tick()
        assert fetch_inputs.call_count == expected_fetch_count
