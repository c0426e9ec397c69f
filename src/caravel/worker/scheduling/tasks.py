"""The tasks that a worker holds, and the queue of those that wait for a slot."""

import enum
import heapq
import itertools
from dataclasses import dataclass, field

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.tasks import OutputReference, TaskOutput, TaskSpec, Ticket


class TaskState(enum.Enum):
    QUEUED = enum.auto()
    FETCHING = enum.auto()
    BLOCKED = enum.auto()  # An input is being restored.
    DELAYED = enum.auto()  # A retry backoff has not elapsed.
    ISOLATING = enum.auto()  # Waits to be the only task that runs.
    RUNNING = enum.auto()
    REPORTING = enum.auto()  # Its commit or failure is unanswered.
    REMOVED = enum.auto()


@dataclass(slots=True, eq=False)
class LocalRun:
    run_id: RunId
    shard_index: int
    tasks: dict[int, "LocalTask"] = field(default_factory=dict)
    claiming_indices: set[int] = field(default_factory=set)
    # (task_index, epoch) of the tasks that the last heartbeat showed as owned but not held here.
    orphan_keys: set[tuple[int, int]] = field(default_factory=set)
    orphaned_at: float = 0.0
    orphaned_request_id: int = 0  # Lower IDs belong to commands sent before `orphaned_at`.
    # For each unreachable output: the generation that was reported, and the tasks that wait.
    blocked_tasks: dict[int, tuple[int, list["LocalTask"]]] = field(default_factory=dict)
    moved_outputs: dict[int, OutputReference] = field(default_factory=dict)
    is_released: bool = False
    has_short_tasks: bool = False  # Its latest task here was shorter than a commit.
    has_large_data: bool = False  # A task here had large inputs or a large output.
    first_reader_indices: dict[int, int] = field(default_factory=dict)  # By the input's index.

    def holds_task(self, task_index: int) -> bool:
        return task_index in self.tasks or task_index in self.claiming_indices

    def list_waiting_tasks(self) -> list["LocalTask"]:
        started_states = TaskState.ISOLATING, TaskState.RUNNING, TaskState.REPORTING
        return [task for task in self.tasks.values() if task.state not in started_states]


@dataclass(slots=True, eq=False)
class LocalTask:
    run: LocalRun
    spec: TaskSpec
    source_hint: WorkerId | None
    order_index: int  # Its task index, or that of an earlier reader of the same large input.
    state: TaskState = TaskState.DELAYED
    move_size: int | None = None  # Caches the bytes that moving the task would transfer.
    has_fetch: bool = False
    needs_prefetch: bool = True
    has_large_prefetch: bool = False
    missing_indices: set[int] | None = None
    output: TaskOutput | None = None

    def get_ticket(self) -> Ticket:
        return self.spec.deadline, self.spec.task_index, self.spec.epoch

    def update_input_locations(self) -> None:
        inputs = self.spec.inputs
        for position, output in enumerate(inputs):
            moved_output = self.run.moved_outputs.get(output.task_index)
            if moved_output is not None and moved_output.generation > output.generation:
                inputs[position] = moved_output

    def remove(self) -> None:
        self.state = TaskState.REMOVED
        del self.run.tasks[self.spec.task_index]


_QueueEntry = tuple[float, int, int, LocalTask]


class TaskQueue:
    """Ordered by deadline, then by `order_index`, which is depth-first within a run."""

    def __init__(self) -> None:
        self.entries: list[_QueueEntry] = []
        self._sequence = itertools.count()

    def push(self, task: LocalTask) -> None:
        task.state = TaskState.QUEUED
        entry = task.spec.deadline, task.order_index, next(self._sequence), task
        heapq.heappush(self.entries, entry)

    def count_tasks_until(self, deadline: float, max_count: int) -> int:
        """Count the tasks that precede `deadline`, in time proportional to the result."""
        entries, positions, count = self.entries, [0], 0
        while positions and count < max_count:
            position = positions.pop()
            if position < len(entries) and entries[position][0] <= deadline:
                count += 1
                positions += 2 * position + 1, 2 * position + 2
        return count

    def peek(self) -> LocalTask:
        return self.entries[0][3]

    def pop(self) -> LocalTask:
        return heapq.heappop(self.entries)[3]

    def list_first_tasks(self, count: int) -> list[LocalTask]:
        entries = self._pop_entries(count)
        self._push_entries(entries)
        return [entry[3] for entry in entries]

    def pop_tasks(self, rank: int, count: int) -> list[LocalTask]:
        entries = self._pop_entries(rank + count)
        self._push_entries(entries[:rank])
        return [entry[3] for entry in entries[rank:]]

    def remove_tasks(self, tasks: list[LocalTask]) -> None:
        for task in tasks:
            task.state = TaskState.REMOVED
        self.rebuild_order()

    def _pop_entries(self, count: int) -> list[_QueueEntry]:
        return [heapq.heappop(self.entries) for _ in range(min(count, len(self.entries)))]

    def _push_entries(self, entries: list[_QueueEntry]) -> None:
        for entry in entries:
            heapq.heappush(self.entries, entry)

    def rebuild_order(self) -> None:
        """Drop the tasks that were removed, and apply the deadlines that changed."""
        self.entries[:] = [
            (task.spec.deadline, task_index, sequence, task)
            for _, task_index, sequence, task in self.entries
            if task.state is TaskState.QUEUED
        ]
        heapq.heapify(self.entries)
