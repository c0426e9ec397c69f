"""Queue order and pulls keep together the tasks that share large data."""

from random import Random
from unittest.mock import Mock

from caravel.protocol.limits import KIB, MIB
from caravel.protocol.tasks import OutputReference, TaskSpec
from caravel.protocol.worker_messages import CommandResult, Delegate
from caravel.worker.scheduling.scheduler import Scheduler
from tests.unit.test_stealing_by_size import PEER_ID, RUN_ID, WORKER_ID, pull_task_indices

# The leaves of a reduction of arity 8, in postorder: every ninth index is a join.
LEAF_INDICES = [index for index in range(36) if index % 9 != 8]


def create_reference(task_index, size, holder, reader_count):
    return OutputReference(task_index, b"", size, holder, 0, None, False, reader_count)


def create_scheduler(inputs_by_index, has_large_data=False):
    host, runner = Mock(get_time=Mock(return_value=0.0)), Mock(export_outputs=Mock(return_value=[]))
    scheduler = Scheduler(WORKER_ID, 1, host, runner, Random(0))
    run = scheduler.track_run(RUN_ID)
    run.has_large_data = has_large_data
    specs = [
        TaskSpec(RUN_ID, index, 1, 0.0, Mock(), b"", [], inputs, False)
        for index, inputs in inputs_by_index.items()
    ]
    scheduler.placer.accept_result(Mock(run=run), CommandResult(0, specs, []))
    scheduler.add_neighbor(PEER_ID)
    return scheduler, host


def test_pull_takes_all_inputs_of_the_last_join():
    root = create_reference(100, 20 * MIB, WORKER_ID, 1000)
    scheduler, host = create_scheduler({index: [root] for index in LEAF_INDICES})
    assert pull_task_indices(scheduler, host) == LEAF_INDICES[24:]
    assert pull_task_indices(scheduler, host) == LEAF_INDICES[16:24]
    assert len(scheduler.dispatcher.queue.entries) == 15


def test_pull_takes_the_first_tasks_of_a_run_with_small_data():
    root = create_reference(100, 20 * KIB, WORKER_ID, 1000)
    scheduler, host = create_scheduler({index: [root] for index in LEAF_INDICES})
    assert pull_task_indices(scheduler, host)[0] == 1


def test_subgraph_stays_if_its_transfer_exceeds_its_wait():
    scheduler, host = create_scheduler(
        {index: [create_reference(100 + index, 1000 * MIB, WORKER_ID, 1)] for index in LEAF_INDICES}
    )
    assert len(pull_task_indices(scheduler, host)) < 8


def test_readers_of_one_remote_input_are_consecutive():
    local_tiles = [create_reference(100 + index, 50 * MIB, WORKER_ID, 3) for index in range(3)]
    remote_tiles = [create_reference(200 + index, 50 * MIB, PEER_ID, 3) for index in range(3)]
    pairs = [
        [local_tile, remote_tile] for local_tile in local_tiles for remote_tile in remote_tiles
    ]
    scheduler, _ = create_scheduler(dict(enumerate(pairs)), has_large_data=True)
    tasks = scheduler.dispatcher.queue.list_first_tasks(8)
    assert [task.spec.task_index for task in tasks] == [3, 6, 1, 4, 7, 2, 5, 8]


def test_fan_out_of_large_data_is_cut_between_joins():
    scheduler, host = create_scheduler({})
    for index in range(4):
        scheduler.add_neighbor(f"neighbor-{index}")
    tickets = [(0.0, index, 1) for index in LEAF_INDICES]
    scheduler.handle_peer_message(PEER_ID, Delegate(RUN_ID, tickets, has_large_data=True))
    messages = [call.args[1] for call in host.send_to_peer.call_args_list]
    assert all(message.has_large_data for message in messages)
    assert host.send_to_store.call_args.args[1].tasks == [ticket[1:] for ticket in tickets[:8]]
    ranges = [message.tickets for message in messages]
    assert ranges == [tickets[start : start + 8] for start in range(8, 32, 8)]
