"""Placement cases that the simulator or a benchmark found."""

from random import Random
from unittest.mock import Mock

from caravel.protocol.worker_messages import CommandResult, Delegate
from caravel.worker.scheduling.scheduler import Scheduler

RUN_ID = "00" * 14


def create_full_scheduler():
    """Return a scheduler with one neighbor, whose only slot awaits the claim of task 0."""
    host = Mock(get_time=lambda: 0.0)
    scheduler = Scheduler("local:1/a", 1, host, Mock(), Random(0))
    scheduler.add_neighbor("peer:1/b")
    scheduler.handle_store_message(0, Delegate(RUN_ID, [(0.0, 0, 1)]))
    assert scheduler.track_run(RUN_ID).holds_task(0)
    return scheduler, host


def test_forwarding_between_two_full_workers_ends():
    workers = [create_full_scheduler() for _ in range(2)]
    message = Delegate(RUN_ID, [(0.0, 1, 1), (0.0, 2, 1)])
    for scheduler, host in workers * 10:
        host.send_to_peer.reset_mock()
        scheduler.handle_peer_message("peer:1/b", message)
        if not host.send_to_peer.called:
            break
        message = host.send_to_peer.call_args.args[1]
    for task_index in (1, 2):
        assert (
            sum(scheduler.track_run(RUN_ID).holds_task(task_index) for scheduler, _ in workers) == 1
        )


def test_repeated_commit_does_not_delegate_a_held_task():
    scheduler, host = create_full_scheduler()
    result = CommandResult(0, [], [(0.0, 0, 2), (0.0, 1, 1)])
    scheduler.placer.accept_result(Mock(run=scheduler.track_run(RUN_ID)), result)
    assert [call.args[1].tickets for call in host.send_to_peer.call_args_list] == [[(0.0, 1, 1)]]


def test_backlog_of_a_previously_idle_worker_is_announced_to_every_neighbor():
    host = Mock(get_time=lambda: 0.0)
    scheduler = Scheduler("local:1/a", 8, host, Mock(), Random(0))
    peer_ids = {f"peer:{port}/b" for port in range(14)}
    for peer_id in peer_ids:
        scheduler.add_neighbor(peer_id)
    specs = [
        Mock(task_index=index, deadline=0.0, inputs=[], is_isolated=False, prefetching_worker=None)
        for index in range(9)
    ]
    task = Mock(run=scheduler.track_run(RUN_ID))
    scheduler.placer.accept_result(task, CommandResult(0, specs, []))
    scheduler.handle_tick()
    assert {call.args[0] for call in host.send_to_peer.call_args_list} == peer_ids


def test_origin_of_a_burst_forwards_a_range_instead_of_queueing_it():
    scheduler, host = create_full_scheduler()
    scheduler.placer.worker_count = 100
    root, successor = (
        Mock(
            run_id=RUN_ID,
            task_index=index,
            deadline=0.0,
            inputs=[],
            is_isolated=False,
            prefetching_worker=None,
        )
        for index in (0, 1)
    )
    scheduler.handle_store_message(0, CommandResult(0, [root], []))
    scheduler.dispatcher.handle_task_success(root, Mock(duration_s=0.1, size=8))
    scheduler.handle_store_message(0, CommandResult(1, [successor], []))
    scheduler.handle_peer_message("peer:1/b", Delegate(RUN_ID, [(0.0, 2, 1)], forward_count=5))
    assert host.send_to_peer.call_args.args[1].tickets == [(0.0, 2, 1)]
