"""Bounds the commands that one large run has in flight, so that they delay no other run's."""

import dataclasses
import math
import time
from collections import deque
from collections.abc import Callable

from caravel.protocol import limits
from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.worker_messages import ClaimTasks, CommandResult, CommitTask, TaskCommand
from caravel.store.commands import Command, ReleaseWorker
from caravel.store.runs.run import ActiveRun

# In units of a narrow task's commit, which takes a leader about 40 µs. Between these bounds, the
# window shrinks while commands take longer than the target, and other runs have commands too.
MIN_WINDOW_COST = 128
MAX_WINDOW_COST = 1024
WINDOW_GROWTH_COST = 16
WINDOW_SHRINK_FACTOR = 0.75
TARGET_QUEUE_DELAY_S = 0.02  # Beyond twice the latency of the fastest command so far.
CONTENTION_DURATION_S = 2.0
EDGES_PER_COST_UNIT = 64
CLAIMED_TASKS_PER_COST_UNIT = 4

_CommandKey = tuple[WorkerId, int]  # With the request ID.


@dataclasses.dataclass(slots=True)
class _Window:
    waiting_commands: deque[Command] = dataclasses.field(default_factory=deque)
    # Of the commands without a result.
    costs: dict[_CommandKey, int] = dataclasses.field(default_factory=dict)
    total_cost: int = 0
    is_paused: bool = False


class RunWindows:
    """The commands of one run keep their order."""

    def __init__(
        self, get_run: Callable[[RunId], ActiveRun | None], queue_command: Callable[[Command], None]
    ) -> None:
        self.windows: dict[RunId, _Window] = {}
        self.waiting_count = 0
        self._max_cost = 2 * MIN_WINDOW_COST
        self._min_latency_s = math.inf
        self._timed_command: tuple[_Window, _CommandKey, float] | None = None  # With its start.
        self._last_run_id: RunId | None = None
        self._has_run_changed = False
        self._contention_end_time = 0.0
        self._get_run = get_run
        self._queue_command = queue_command

    def add_command(self, command: Command) -> None:
        if type(command) is ReleaseWorker:
            self._queue_worker_commands(command.worker_id)
        run_id: RunId | None = getattr(command, "run_id", None)
        if run_id is None:
            self._queue_command(command)
            return
        if self.windows and run_id != self._last_run_id:
            self._last_run_id, self._has_run_changed = run_id, True
        if (window := self.windows.get(run_id)) is None:
            if (run := self._get_run(run_id)) and len(
                run.record.outputs
            ) > limits.SEGMENT_TASK_COUNT:
                self._send_command(self.windows.setdefault(run_id, _Window()), command, run)
            else:
                self._queue_command(command)
        elif window.waiting_commands or window.is_paused or window.total_cost >= self._max_cost:
            window.waiting_commands.append(command)
            self.waiting_count += 1
        else:
            self._send_command(window, command, self._get_run(run_id))

    def handle_result(self, worker_id: WorkerId, result: CommandResult) -> None:
        if window := self.windows.get(result.run_id):
            window.total_cost -= window.costs.pop(key := (worker_id, result.request_id), 0)
            if (timed := self._timed_command) and timed[0] is window and timed[1] == key:
                self._timed_command = None
                self._adapt_window(time.monotonic() - timed[2])

    def _adapt_window(self, latency_s: float) -> None:
        self._min_latency_s, now = min(self._min_latency_s, latency_s), time.monotonic()
        if self._has_run_changed:
            self._has_run_changed, self._contention_end_time = False, now + CONTENTION_DURATION_S
        is_late = latency_s > TARGET_QUEUE_DELAY_S + 2 * self._min_latency_s
        if is_late and now < self._contention_end_time:
            self._max_cost = max(int(self._max_cost * WINDOW_SHRINK_FACTOR), MIN_WINDOW_COST)
        elif self.waiting_count:
            self._max_cost = min(self._max_cost + WINDOW_GROWTH_COST, MAX_WINDOW_COST)

    def pause_run(self, run_id: RunId) -> None:
        self.windows.setdefault(run_id, _Window()).is_paused = True

    def resume_run(self, run_id: RunId) -> None:
        if window := self.windows.get(run_id):
            window.is_paused = False

    def queue_waiting_commands(self) -> None:
        """Call this after the results of a log entry."""
        for run_id, window in list(self.windows.items()):
            run, commands = self._get_run(run_id), window.waiting_commands
            window.is_paused &= run is not None
            while commands and window.total_cost < self._max_cost and not window.is_paused:
                self.waiting_count -= 1
                self._send_command(window, commands.popleft(), run)
            if not (commands or window.costs or window.is_paused):
                del self.windows[run_id]

    def _send_command(self, window: _Window, command: Command, run: ActiveRun | None) -> None:
        if isinstance(command, TaskCommand):
            key, cost = (command.worker_id, command.request_id), _estimate_cost(command, run)
            window.costs[key] = window.costs.get(key, 0) + cost
            window.total_cost += cost
            self._timed_command = self._timed_command or (window, key, time.monotonic())
        self._queue_command(command)

    def _queue_worker_commands(self, worker_id: WorkerId) -> None:
        """A command after its sender's release would mark that worker as live again."""
        for run_id, window in self.windows.items():
            if window.is_paused:
                continue
            commands, window.waiting_commands = window.waiting_commands, deque()
            for command in commands:
                if isinstance(command, TaskCommand) and command.worker_id == worker_id:
                    self.waiting_count -= 1
                    self._send_command(window, command, self._get_run(run_id))
                else:
                    window.waiting_commands.append(command)


def _estimate_cost(command: TaskCommand, run: ActiveRun | None) -> int:
    if type(command) is CommitTask and run and 0 <= command.task_index < len(run.record.outputs):
        index, graph = command.task_index, run.graph
        edge_count = graph.count_inputs(index) + len(graph.get_successors(index))
        return 1 + edge_count // EDGES_PER_COST_UNIT
    if type(command) is ClaimTasks:
        return 1 + len(command.tasks) // CLAIMED_TASKS_PER_COST_UNIT
    return 1
