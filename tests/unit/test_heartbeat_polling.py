"""Which of many shards a worker sends heartbeats to."""

from unittest.mock import Mock

import pytest

from caravel.protocol.identifiers import generate_run_id
from caravel.protocol.limits import POLLED_SHARD_COUNT
from caravel.protocol.placement import RunSummary, TaskHandle
from caravel.protocol.worker_messages import (
    CommandResult,
    Heartbeat,
    Ownership,
    RequestOffer,
    RunOwnership,
)
from caravel.worker.scheduling.heartbeats import HEARTBEAT_INTERVAL_S
from caravel.worker.scheduling.scheduler import Scheduler

SHARD_COUNT = 16


class PollingWorker:
    """A scheduler that takes part in one run on each shard, and holds no task at first."""

    def __init__(self):
        self.time_s = 0.0
        self.host = Mock(get_time=lambda: self.time_s)
        self.scheduler = Scheduler(
            "local:1/a", 1, 1 << 30, self.host, Mock(get_memory_size=lambda: 0)
        )
        self.runs = [self.scheduler.state.track_run(generate_run_id(i)) for i in range(SHARD_COUNT)]
        for shard_index in range(SHARD_COUNT):
            self.scheduler.handle_store_connect(shard_index)
        self.answer_heartbeats()

    def answer_heartbeats(self):
        calls = self.host.send_to_store.call_args_list
        shard_indices = [call.args[0] for call in calls if isinstance(call.args[1], Heartbeat)]
        self.host.send_to_store.reset_mock()
        for run in map(self.runs.__getitem__, shard_indices):
            report = RunOwnership(RunSummary(run.run_id, "user", 0, 1.0), len(run.tasks), 0)
            ownership = Ownership([report], [], {})
            self.scheduler.handle_store_message(run.shard_index, ownership)
        return shard_indices

    def run_tick(self):
        self.time_s += HEARTBEAT_INTERVAL_S
        self.scheduler.handle_tick()
        return self.answer_heartbeats()


@pytest.fixture
def worker():
    return PollingWorker()


def test_shards_without_owned_tasks_are_polled_in_turn(worker):
    ticks = [worker.run_tick() for _ in range(SHARD_COUNT // POLLED_SHARD_COUNT)]
    assert sorted(index for tick in ticks for index in tick) == list(range(SHARD_COUNT))


def test_shard_that_gets_commands_gets_heartbeats_only_with_them(worker):
    heartbeat_count = 0
    for _ in range(40):
        worker.scheduler.adopt_outputs(worker.runs[0].run_id, [])
        heartbeat_count += len(worker.answer_heartbeats())
        assert 0 not in worker.run_tick()
    assert 4 <= heartbeat_count <= 5


def test_shard_of_a_long_task_gets_every_heartbeat(worker):
    worker.scheduler.state.task_counts[SHARD_COUNT - 1] = 1
    assert all(SHARD_COUNT - 1 in worker.run_tick() for _ in range(20))


def test_owned_task_that_is_not_held_is_requested_again(worker):
    summary = RunSummary(worker.runs[0].run_id, "user", 0, 1.0)
    for _ in range(2):
        worker.scheduler.handle_store_message(0, Ownership([RunOwnership(summary, 1, 0)], [], {}))
    worker.host.call_later.call_args.args[1]()
    assert worker.host.send_to_store.call_args.args[1].audited_run_ids == [summary.run_id]
    report = RunOwnership(summary, 1, 0, [TaskHandle(7, 2)])
    worker.scheduler.handle_store_message(0, Ownership([report], [], {}))
    assert worker.host.send_to_store.call_args.args[1] == RequestOffer(summary.run_id, [(7, 2)])


def test_drain_waits_for_a_heartbeat_that_follows_the_last_adoption(worker):
    scheduler = worker.scheduler
    scheduler.adopt_outputs(worker.runs[0].run_id, [])
    shard_index, adoption = worker.host.send_to_store.call_args.args
    scheduler.start_drain()
    worker.answer_heartbeats()  # Answered outside the log, before the adoption is applied.
    scheduler.handle_store_message(shard_index, CommandResult(adoption.request_id, [], []))
    assert not scheduler.is_drained()
    worker.run_tick()
    assert scheduler.is_drained()
