"""A run has a bounded cost of commands in flight, and other runs' commands pass the rest."""

import pytest

from caravel.protocol.tasks import TaskOutput
from caravel.protocol.worker_messages import CommandResult, CommitTask
from caravel.store.commands import ReleaseWorker
from caravel.store.leader import run_windows
from caravel.store.leader.run_windows import MAX_WINDOW_COST, MIN_WINDOW_COST, RunWindows
from tests.run_driver import RunDriver

COMMAND_COUNT = 20_000


class Leader:
    def __init__(self):
        self.run = RunDriver([[]] * (MIN_WINDOW_COST + 1)).get_active_run()
        self.queue, self.now = [], 0.0
        self.windows = RunWindows({self.run.run_id: self.run}.get, self.queue.append)

    def monotonic(self):
        return self.now

    def add_commits(self, request_ids, worker_id="worker", run_id=None):
        output = TaskOutput(bytes(16), 1, b"x", 0.0, 0.0)
        for request_id in request_ids:
            arguments = worker_id, request_id, run_id or self.run.run_id, 0, None, output, False, 1
            self.windows.add_command(CommitTask(*arguments))

    def apply_queue(self, duration_s):
        commands, self.queue[:], self.now = self.queue.copy(), [], self.now + duration_s
        for command in commands:
            result = CommandResult(command.request_id, [], [], run_id=command.run_id)
            self.windows.handle_result(command.worker_id, result)
        self.windows.queue_waiting_commands()
        return commands


@pytest.fixture
def leader(monkeypatch):
    monkeypatch.setattr(run_windows.limits, "SEGMENT_TASK_COUNT", MIN_WINDOW_COST)
    monkeypatch.setattr(run_windows, "time", leader := Leader())
    return leader


def test_other_run_passes_a_backlog_that_keeps_its_order(leader):
    leader.add_commits(range(COMMAND_COUNT))
    leader.add_commits([-1], run_id="other")
    assert leader.queue[-1].run_id == "other" and len(leader.queue) <= MAX_WINDOW_COST
    request_ids = []
    while leader.queue:
        request_ids += [command.request_id for command in leader.apply_queue(0.001)]
    request_ids.remove(-1)
    assert request_ids == list(range(COMMAND_COUNT))
    assert not (leader.windows.windows or leader.windows.waiting_count)


@pytest.mark.parametrize("has_other_run", [False, True])
def test_window_shrinks_only_while_it_delays_another_run(leader, has_other_run):
    leader.add_commits(range(10 * COMMAND_COUNT))
    leader.apply_queue(0.001)
    for _ in range(100):
        leader.add_commits([-1] * has_other_run, run_id="other")
        leader.add_commits([-2])
        leader.apply_queue(0.1)
    assert len(leader.queue) == (MIN_WINDOW_COST if has_other_run else MAX_WINDOW_COST)


def test_release_of_a_worker_follows_its_commands(leader):
    leader.add_commits(range(COMMAND_COUNT))
    leader.add_commits([-1], worker_id="lost")
    leader.windows.add_command(ReleaseWorker("lost"))
    assert [command.worker_id for command in leader.queue[-3:]] == ["worker", "lost", "lost"]
    assert leader.queue[-1] == ReleaseWorker("lost")


def test_paused_run_logs_nothing_until_it_resumes(leader):
    leader.windows.pause_run(leader.run.run_id)
    leader.add_commits([1])
    leader.windows.queue_waiting_commands()
    assert not leader.queue
    leader.windows.resume_run(leader.run.run_id)
    leader.windows.queue_waiting_commands()
    assert len(leader.queue) == 1
