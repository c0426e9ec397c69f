"""Placement and queue order while every worker has a backlog."""

import math
from random import Random
from unittest.mock import Mock

import pytest

from caravel.protocol.peer_messages import Backlog, Pull, PullReply
from caravel.protocol.tasks import OutputReference, TaskFailure, TaskSpec
from caravel.protocol.worker_messages import CommandResult, Delegate, Ownership
from caravel.worker.scheduling.placement import MAX_EXTENDED_FORWARD_COUNT, MAX_FORWARD_COUNT
from caravel.worker.scheduling.scheduler import Scheduler

RUN_ID = "00" * 14
WORKER_ID = "local:1/a"
PEER_ID = "peer:1/b"
SLOT_COUNT = 8


def create_scheduler(queued_deadlines, input_size=1000, holder=WORKER_ID):
    """Tasks 0 to 7 run. The tasks from 8 on are queued with `queued_deadlines`."""
    host = Mock(get_time=lambda: 0.0)
    runner = Mock(export_outputs=Mock(return_value=[]), get_memory_size=lambda: 0)
    scheduler = Scheduler(WORKER_ID, SLOT_COUNT, host, runner, Random(0))
    scheduler.placer.worker_count = 100
    scheduler.dispatcher.is_in_first_wave = False
    inputs = [OutputReference(100, b"", input_size, holder, 0, None, False)]
    specs = [
        TaskSpec(RUN_ID, index, 1, deadline, Mock(), b"", [], inputs, False)
        for index, deadline in enumerate([0.0] * SLOT_COUNT + queued_deadlines)
    ]
    committed_task = Mock(run=scheduler.track_run(RUN_ID))
    scheduler.placer.accept_result(committed_task, CommandResult(0, specs, []))
    scheduler.add_neighbor(PEER_ID)
    return scheduler, host, runner


def list_peer_messages(host, message_type):
    messages = (call.args[1] for call in host.send_to_peer.call_args_list)
    return [message for message in messages if isinstance(message, message_type)]


@pytest.mark.parametrize(
    ("run_id", "forward_count", "keep_count"),
    [
        ("00" * 13 + "01", MAX_FORWARD_COUNT, 1),
        (RUN_ID, MAX_FORWARD_COUNT, 0),
        (RUN_ID, MAX_EXTENDED_FORWARD_COUNT, 1),
    ],
)
def test_full_worker_keeps_one_task_of_each_run(run_id, forward_count, keep_count):
    scheduler, host, _ = create_scheduler([10.0])
    tickets = [(5.0, index, 1) for index in range(20, 26)]
    scheduler.handle_peer_message(PEER_ID, Delegate(run_id, tickets, forward_count))
    claims = [call.args[1] for call in host.send_to_store.call_args_list]
    assert [(5.0, *task) for claim in claims for task in claim.tasks] == tickets[:keep_count]
    [delegation] = list_peer_messages(host, Delegate)
    assert delegation.tickets == tickets[keep_count:]


def test_range_is_not_returned_to_its_sender():
    scheduler, host, _ = create_scheduler([])
    scheduler.add_neighbor("other:1/c")
    for _ in range(20):
        scheduler.handle_peer_message(PEER_ID, Delegate(RUN_ID, [(5.0, 20, 1)]))
    assert [call.args[0] for call in host.send_to_peer.call_args_list] == ["other:1/c"] * 20


@pytest.mark.parametrize(("deadline", "expected_count"), [(5.0, 1), (10.0, 0), (math.inf, 0)])
def test_full_worker_pulls_only_surplus_that_it_would_start_next(deadline, expected_count):
    scheduler, host, _ = create_scheduler([10.0])
    scheduler.handle_peer_message(PEER_ID, Backlog(deadline, 1.0))
    assert len(list_peer_messages(host, Pull)) == expected_count


@pytest.mark.parametrize(
    ("max_deadline", "input_size", "expected_indices"),
    [(3.0, 1000, [10]), (2.9, 1000, []), (3.0, 10**7, [])],
)
def test_pull_by_a_full_worker_takes_small_surplus(max_deadline, input_size, expected_indices):
    scheduler, host, _ = create_scheduler([1.0, 2.0, 3.0, 4.0], input_size)
    scheduler.handle_peer_message(PEER_ID, Pull(2, max_deadline))
    [reply] = list_peer_messages(host, PullReply)
    tickets = [ticket for delegation in reply.delegations for ticket in delegation.tickets]
    assert [task_index for _, task_index, _ in tickets] == expected_indices
    assert len(scheduler.dispatcher.queue.entries) == 4 - len(expected_indices)


def test_heartbeat_reply_reorders_the_queue():
    scheduler, _, _ = create_scheduler([10.0, 20.0])
    scheduler.handle_store_connect(0)
    tickets = [(10.0, index, 1) for index in range(9)] + [(1.0, 9, 1)]
    scheduler.handle_store_message(0, Ownership({RUN_ID: tickets}, [], {}))
    assert scheduler.dispatcher.queue.peek().spec.task_index == 9


def test_failed_prefetch_leaves_the_task_queued():
    scheduler, host, runner = create_scheduler([10.0], holder=PEER_ID)
    spec = runner.fetch_inputs.call_args.args[0]
    assert spec.task_index == SLOT_COUNT
    scheduler.dispatcher.handle_task_failure(spec, TaskFailure("exception", "StorageFullError", ""))
    assert scheduler.dispatcher.queue.peek().spec is spec
    assert not host.send_to_store.called


def test_prefetch_reports_a_lost_input_before_the_task_has_a_slot():
    scheduler, host, runner = create_scheduler([10.0], holder=PEER_ID)
    spec = runner.fetch_inputs.call_args.args[0]
    scheduler.dispatcher.handle_inputs_fetched(spec, spec.inputs)
    assert host.send_to_store.call_args.args[1].outputs == [(100, 0)]
    assert not scheduler.dispatcher.queue.entries


def test_next_task_is_not_surplus_behind_long_tasks():
    scheduler, _, _ = create_scheduler([1.0])
    scheduler.dispatcher.mean_duration_s = 60.0
    scheduler.handle_peer_message(PEER_ID, Pull(1, math.inf))
    assert len(scheduler.dispatcher.queue.entries) == 1


@pytest.mark.parametrize("is_shard_stalled", [False, True])
def test_unclaimed_ticket_is_not_repeated_while_its_shard_is_stalled(is_shard_stalled):
    scheduler, host, _ = create_scheduler([])
    scheduler.handle_store_connect(0)
    if is_shard_stalled:
        scheduler.placer.claim_tickets(scheduler.track_run(RUN_ID), [(0.0, 30, 1)], None)
    ownership = Ownership({RUN_ID: [(0.0, index, 1) for index in range(9)]}, [], {})
    scheduler.handle_store_message(0, ownership)
    host.get_time = lambda: 5.0
    scheduler.handle_store_message(0, ownership)
    assert bool(list_peer_messages(host, Delegate)) != is_shard_stalled
