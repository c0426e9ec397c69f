"""How long a task that waits for an input keeps its slot."""

from random import Random
from unittest.mock import Mock

import pytest

from caravel.protocol.peer_messages import Backlog
from caravel.protocol.worker_messages import CommandResult, Delegate
from caravel.worker.scheduling.scheduler import Scheduler

RUN_ID = "00" * 14


def start_fetches(task_count, reader_count):
    """Return a scheduler of one slot and its host. Its tasks wait for one input of 60 MB."""
    host = Mock(get_time=lambda: 0.0)
    runner = Mock(fetch_inputs=lambda *_: False, is_memory_scarce=lambda: False)
    scheduler = Scheduler("local:1/a", 1, host, runner, Random(0))
    for index in range(16):
        scheduler.add_neighbor(f"peer:{index}/b")
    scheduler.handle_store_message(0, Delegate(RUN_ID, [(0.0, 1, 1)]))
    claim = host.send_to_store.call_args.args[1]
    inputs = [Mock(size=60_000_000, reader_count=reader_count, holder="peer:0/b")]
    specs = [
        Mock(run_id=RUN_ID, task_index=index + 1, deadline=0.0, inputs=inputs)
        for index in range(task_count)
    ]
    scheduler.handle_store_message(0, CommandResult(claim.request_id, specs, []))
    return scheduler, host


@pytest.mark.parametrize(
    ("reader_count", "elapsed_s", "expected_spare_count"),
    [(64, 12, 0), (64, 13, 1), (1, 12, 0), (1, 13, 1)],
)
def test_reservation_outlasts_a_relayed_transfer(reader_count, elapsed_s, expected_spare_count):
    scheduler, host = start_fetches(1, reader_count)
    host.get_time = lambda: elapsed_s
    scheduler.dispatcher.release_expired_slots()
    assert scheduler.dispatcher.count_spare_slots() == expected_spare_count


def test_long_wait_is_announced_to_several_neighbors():
    _, host = start_fetches(2, 64)
    calls = host.send_to_peer.call_args_list
    assert len({call.args[0] for call in calls if isinstance(call.args[1], Backlog)}) >= 4
