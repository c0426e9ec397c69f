"""Group commit: packs the commands that arrive during one Raft round into one log entry."""

import asyncio
import itertools
import logging
import math
import time
from collections import deque
from collections.abc import Callable

from caravel.protocol.errors import CaravelError
from caravel.protocol.identifiers import RunId
from caravel.protocol.limits import KIB, MIB
from caravel.protocol.worker_messages import CommitTask, FailAttempt
from caravel.raft.node import TIMER_RESOLUTION_S, RaftNode
from caravel.store.blobs.ledger import CollectBlobs
from caravel.store.commands import (
    Batch,
    ClientCommand,
    ClientOperation,
    Command,
    Outcome,
    ReleaseConsumedOutputs,
    RemovePins,
    encode_batch,
)
from caravel.store.leader.busy_polling import BusyPoller
from caravel.store.leader.command_checks import (
    check_commit,
    check_operation,
    limit_failure_size,
)
from caravel.store.leader.run_windows import RunWindows
from caravel.store.runs.run import ActiveRun

logger = logging.getLogger(__name__)

# A batch of this size does not wait for the round in flight, so that on a saturated shard the
# leader applies one entry while the followers apply another.
PIPELINED_COMMAND_COUNT = 128
MAX_PIPELINE_DEPTH = 8
# A smaller batch waits at most `MAX_ROUND_INTERVAL_S` for fewer than this many rounds in flight.
MAX_TIMED_PIPELINE_DEPTH = 7
OVERLOADED_ROUND_DURATION_S = 0.1
MAX_BATCH_COMMAND_COUNT = 1024
MAX_BATCH_SIZE = 4 * MIB
RESUMED_BATCH_COMMAND_COUNT = 64  # Of the first batch after a hold. Each later one doubles it.
HOLD_WARNING_INTERVAL_S = 10.0
# A round costs as much CPU as dozens of commands. A commit therefore waits for further commands,
# counted from the start of the previous round: for a fraction of the mean task duration, and at
# most a larger fraction of its own task's.
ROUND_INTERVAL_FRACTION = 0.03
MAX_OWN_DURATION_FRACTION = 0.15
DURATION_SMOOTHING = 0.1
MAX_ROUND_INTERVAL_S = 0.004
# Commits of short tasks wait only while their runs have many other ready tasks. The interval per
# task is below the leader's cost per commit, so it does not limit the throughput of those runs.
ROUND_INTERVAL_PER_READY_TASK_S = 20e-6
SHORT_TASK_DURATION_S = 0.01
MAX_DELAYED_OUTPUT_SIZE = 512 * KIB
# A lower interval means a few ready tasks that are each shorter than a round, such as a chain.
MAX_POLLED_INTERVAL_S = 0.0001
POLL_DURATION_S = 0.0015
# Commands that would wait for the next round are read at its start. After the commit of a short
# task, the leader instead reads at once for this long, since its successor must not wait.
PROMPT_READ_DURATION_S = 0.01

_HOLD_REASON = "commits wait for space on the store's disks; free it with `caravel delete`"
_UNHELD_TYPES = ClientCommand, CollectBlobs, ReleaseConsumedOutputs, RemovePins


class CommandBatcher:
    def __init__(
        self,
        raft: RaftNode,
        count_ready_tasks: Callable[[RunId], int],
        get_run: Callable[[RunId], ActiveRun | None] = lambda run_id: None,
    ) -> None:
        self.windows = RunWindows(get_run, self._queue_command)
        self.add_command = self.windows.add_command
        self.queued_commands: list[Command] = []
        self.proposed_batches: deque[Batch] = deque()  # In log order.
        self.proposed_size = 0  # Of all entries so far.
        self.held_commands: list[Command] = []
        self.on_proposal: Callable[[], None] = lambda: None  # Not called during a hold.
        self._is_held = False
        self._next_warning_time = 0.0
        self.pause_reads: Callable[[float], None] = lambda duration_s: None
        self._prompt_read_deadline = 0.0
        self._raft = raft
        self._count_ready_tasks = count_ready_tasks
        self._loop = asyncio.get_running_loop()
        self.poller = BusyPoller()
        self._request_ids = itertools.count()
        self._outcomes: dict[int, asyncio.Future[Outcome]] = {}
        self.is_closed = False
        # Lower after a batch of large commands, so that each batch does not encode the whole queue.
        self._max_command_count = MAX_BATCH_COMMAND_COUNT
        self._round_start_time = 0.0
        self._backlog_interval_s = 0.0
        self._mean_interval_s = MAX_ROUND_INTERVAL_S
        self._command_interval_s = 0.0  # Other commands inherit it from the latest commit.
        self._round_interval_s = math.inf  # The minimum over the queued commands.
        self._timer: asyncio.Handle | None = None

    def describe_task_hold(self) -> str | None:
        return _HOLD_REASON if self._is_held else None

    def set_task_hold(self, is_held: bool) -> None:
        """While `is_held`, the commands about tasks and workers wait, and keep their order."""
        was_held, self._is_held = self._is_held, is_held
        if is_held and not was_held:
            if (now := time.monotonic()) >= self._next_warning_time:
                self._next_warning_time = now + HOLD_WARNING_INTERVAL_S
                logger.warning(_HOLD_REASON)
            queue = self.queued_commands
            self.held_commands += [item for item in queue if type(item) not in _UNHELD_TYPES]
            queue[:] = [item for item in queue if type(item) in _UNHELD_TYPES]
        elif was_held and not is_held:
            # A full batch could take most of the space that ended the hold.
            self._max_command_count = min(self._max_command_count, RESUMED_BATCH_COMMAND_COUNT)
            commands = self.held_commands.copy()
            self.held_commands.clear()
            for command in commands:
                self._queue_command(command)

    def _queue_command(self, command: Command) -> None:
        if self._is_held and type(command) not in _UNHELD_TYPES:
            self.held_commands.append(command)
            return
        if type(command) is CommitTask:
            command = check_commit(command)
        elif type(command) is FailAttempt:
            limit_failure_size(command.failure)
        queue = self.queued_commands
        queue.append(command)
        if type(command) is CommitTask:
            duration_s = command.output.duration_s
            interval_s = self._mean_interval_s
            interval_s += DURATION_SMOOTHING * (duration_s * ROUND_INTERVAL_FRACTION - interval_s)
            self._mean_interval_s = interval_s
            if interval_s > duration_s * MAX_OWN_DURATION_FRACTION:
                interval_s = duration_s * MAX_OWN_DURATION_FRACTION
            # Tasks that load data may be waiting for the memory that this commit frees.
            if (
                interval_s < self._backlog_interval_s
                and command.output.size <= MAX_DELAYED_OUTPUT_SIZE
            ):
                interval_s = self._backlog_interval_s
            if interval_s > MAX_ROUND_INTERVAL_S:
                interval_s = MAX_ROUND_INTERVAL_S
            self._command_interval_s = interval_s
            if duration_s < SHORT_TASK_DURATION_S:
                self._prompt_read_deadline = time.monotonic() + PROMPT_READ_DURATION_S
            if interval_s < MAX_POLLED_INTERVAL_S:
                self.poller.start_polling(POLL_DURATION_S)
        if self._command_interval_s < self._round_interval_s:
            self._round_interval_s = self._command_interval_s
            if self._can_start_timed_round():
                self._schedule_round(self._compute_round_delay_s())
        if len(queue) == PIPELINED_COMMAND_COUNT:
            self.propose_batches()

    def count_commands(self) -> int:
        """Count those that are not proposed yet."""
        return len(self.queued_commands) + len(self.held_commands) + self.windows.waiting_count

    def is_overloaded(self) -> bool:
        proposed = self.proposed_batches
        return bool(proposed) and (
            len(proposed) == MAX_PIPELINE_DEPTH
            or time.time() - proposed[0].proposed_at > OVERLOADED_ROUND_DURATION_S
        )

    def _compute_backlog_interval_s(self, batch: Batch) -> float:
        run_ids = {
            command.run_id
            for command in batch.commands
            if type(command) is CommitTask and command.output.duration_s < SHORT_TASK_DURATION_S
        }
        return ROUND_INTERVAL_PER_READY_TASK_S * sum(map(self._count_ready_tasks, run_ids))

    def _can_start_timed_round(self) -> bool:
        return len(self.proposed_batches) < MAX_TIMED_PIPELINE_DEPTH

    def _compute_round_delay_s(self) -> float:
        interval_s = MAX_ROUND_INTERVAL_S if self.proposed_batches else self._round_interval_s
        delay_s = self._round_start_time + interval_s - time.monotonic()
        return delay_s if delay_s >= TIMER_RESOLUTION_S else 0.0

    def _schedule_round(self, delay_s: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = self._loop.call_later(delay_s, self.propose_batches)

    async def execute_operation(self, operation: ClientOperation) -> RunId | None:
        """Log `operation`, then return or raise its outcome."""
        check_operation(operation)
        return await self.log_operation(operation)

    def add_operation(self, operation: ClientOperation) -> asyncio.Future[Outcome]:
        request_id = next(self._request_ids)
        future = self._outcomes[request_id] = self._loop.create_future()
        self.add_command(ClientCommand(request_id, operation))
        return future

    async def log_operation(self, operation: ClientOperation) -> RunId | None:
        """Like `execute_operation`, for one that is known to be valid."""
        outcome = await self.add_operation(operation)
        if isinstance(outcome, CaravelError):
            raise outcome
        return outcome

    def set_outcome(self, request_id: int, outcome: Outcome) -> None:
        future = self._outcomes.pop(request_id)
        if not future.cancelled():
            future.set_result(outcome)

    def propose_batches(self) -> None:
        """Propose what the pipeline has room for. Raft refuses during a leadership transfer."""
        queue, proposed = self.queued_commands, self.proposed_batches
        while not self.is_closed and len(proposed) < MAX_PIPELINE_DEPTH:
            if len(queue) < PIPELINED_COMMAND_COUNT:
                if not queue or not self._can_start_timed_round():
                    return
                if delay_s := self._compute_round_delay_s():
                    self._schedule_round(delay_s)
                    return
            batch = Batch(time.time(), queue[: self._max_command_count])
            self._max_command_count = min(2 * self._max_command_count, MAX_BATCH_COMMAND_COUNT)
            while len(payload := encode_batch(batch)) > MAX_BATCH_SIZE and len(batch.commands) > 1:
                del batch.commands[len(batch.commands) // 2 :]
                self._max_command_count = len(batch.commands)
            if not self._raft.propose(payload):
                return
            proposed.append(batch)
            self.proposed_size += len(payload)
            del queue[: len(batch.commands)]
            self._round_start_time = time.monotonic()
            self._backlog_interval_s = self._compute_backlog_interval_s(batch)
            if not queue:
                if (
                    1 < len(batch.commands) < PIPELINED_COMMAND_COUNT
                    and self._round_start_time > self._prompt_read_deadline
                ):
                    self.pause_reads(min(self._mean_interval_s, MAX_ROUND_INTERVAL_S))
                self._round_interval_s = math.inf
            if not self._is_held:
                self.on_proposal()

    def close(self) -> None:
        self.is_closed = True
