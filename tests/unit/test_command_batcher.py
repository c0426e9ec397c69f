"""When the leader starts a Raft round, on a frozen clock."""

import asyncio
from types import SimpleNamespace

import pytest
import uvloop

from caravel.protocol.tasks import TaskOutput
from caravel.protocol.worker_messages import CommitTask
from caravel.store.commands import decode_batch
from caravel.store.leader import batcher as batcher_module
from caravel.store.leader.batcher import PIPELINED_COMMAND_COUNT, CommandBatcher
from tests.support import wait_until_async


class Leader:
    def __init__(self, monkeypatch, ready_count):
        self.now = 100.0
        self.entry_sizes = []
        clock = SimpleNamespace(time=lambda: self.now, monotonic=lambda: self.now)
        monkeypatch.setattr(batcher_module, "time", clock)
        self.batcher = CommandBatcher(self, lambda run_id: ready_count)

    def propose(self, payload):
        self.entry_sizes.append(len(decode_batch(payload).commands))
        return True

    async def commit_tasks(self, durations_s, output_size=1):
        for duration_s in durations_s:
            output = TaskOutput(bytes(16), output_size, None, 0.0, duration_s)
            self.batcher.add_command(CommitTask("worker", 0, "run", 0, 1, output, False, 1))
        await asyncio.sleep(0)

    def complete_round(self):
        self.batcher.proposed_batches.popleft()
        self.batcher.propose_batches()


@pytest.mark.parametrize(
    ("durations_s", "ready_count", "is_delayed"),
    [
        ([0.0001], 1, False),
        ([60.0, 60.0], 1, True),
        ([0.0001], 1000, True),
        ([60.0, 0.0001], 1, False),
        ([60.0] * PIPELINED_COMMAND_COUNT, 1, False),
    ],
)
@pytest.mark.parametrize("is_round_in_flight", [False, True])
def test_only_a_partial_batch_of_long_tasks_or_wide_runs_is_delayed(
    monkeypatch, durations_s, ready_count, is_delayed, is_round_in_flight
):
    async def run_scenario():
        leader = Leader(monkeypatch, ready_count)
        await leader.commit_tasks([0.0001])
        assert leader.entry_sizes == [1]
        if not is_round_in_flight:
            leader.complete_round()
        await leader.commit_tasks(durations_s)
        if is_round_in_flight:
            leader.complete_round()
        if is_delayed:
            assert leader.entry_sizes == [1]
            leader.now += batcher_module.MAX_ROUND_INTERVAL_S
            await asyncio.sleep(2 * batcher_module.MAX_ROUND_INTERVAL_S)
        assert leader.entry_sizes == [1, len(durations_s)]

    uvloop.run(run_scenario())


@pytest.mark.parametrize(
    ("duration_s", "ready_count", "is_polling"),
    [(0.0001, 1, True), (0.1, 1, False), (0.0001, 1000, False)],
)
def test_leader_polls_briefly_and_only_for_a_narrow_run_of_short_tasks(
    monkeypatch, duration_s, ready_count, is_polling
):
    async def run_scenario():
        leader = Leader(monkeypatch, ready_count)
        await leader.commit_tasks([duration_s])
        await wait_until_async(lambda: not leader.batcher.poller.is_polling)
        monkeypatch.setattr(batcher_module, "POLL_DURATION_S", 60.0)
        await leader.commit_tasks([duration_s])
        assert leader.batcher.poller.is_polling == is_polling

    uvloop.run(run_scenario())


@pytest.mark.parametrize(("output_size", "is_delayed"), [(250_000, True), (1_000_000, False)])
def test_commit_of_a_wide_run_is_not_delayed_if_it_may_free_much_memory(
    monkeypatch, output_size, is_delayed
):
    async def run_scenario():
        leader = Leader(monkeypatch, 1000)
        await leader.commit_tasks([0.0001])
        leader.complete_round()
        await leader.commit_tasks([0.0001], output_size)
        assert leader.entry_sizes == ([1] if is_delayed else [1, 1])

    uvloop.run(run_scenario())


def test_commit_does_not_wait_for_the_end_of_a_slow_round(monkeypatch):
    async def run_scenario():
        leader, max_depth = Leader(monkeypatch, 1), batcher_module.MAX_TIMED_PIPELINE_DEPTH
        for _ in range(max_depth + 2):
            await leader.commit_tasks([0.4])
            leader.now += batcher_module.MAX_ROUND_INTERVAL_S
            await asyncio.sleep(2 * batcher_module.MAX_ROUND_INTERVAL_S)
        assert leader.entry_sizes == [1] * max_depth
        leader.complete_round()
        assert leader.entry_sizes == [1] * max_depth + [2]

    uvloop.run(run_scenario())


@pytest.mark.parametrize(
    ("durations_s", "is_paused"),
    [([0.4, 0.4], True), ([0.4], False), ([0.4, 0.001], False), ([0.4] * 128, False)],
)
def test_reads_pause_only_between_partial_batches_of_long_tasks(
    monkeypatch, durations_s, is_paused
):
    async def run_scenario():
        leader, pauses_s = Leader(monkeypatch, 1), []
        leader.batcher.pause_reads = pauses_s.append
        await leader.commit_tasks(durations_s)
        assert leader.entry_sizes == [len(durations_s)]
        assert pauses_s == [batcher_module.MAX_ROUND_INTERVAL_S] * is_paused

    uvloop.run(run_scenario())


def test_hold_that_resumes_after_one_proposal_releases_a_small_batch(monkeypatch):
    async def run_scenario():
        leader = Leader(monkeypatch, 1)
        batcher = leader.batcher
        batcher.on_proposal = lambda: batcher.set_task_hold(True)
        batcher.set_task_hold(True)
        await leader.commit_tasks([60.0] * 2000)
        commands = batcher.held_commands.copy()
        batcher.set_task_hold(False)
        assert leader.entry_sizes == [64]
        assert list(map(id, batcher.held_commands)) == list(map(id, commands[64:]))

    uvloop.run(run_scenario())
