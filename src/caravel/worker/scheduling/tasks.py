"""The tasks that a worker holds, and their legal transitions."""

import enum
import math
from collections import deque
from dataclasses import dataclass, field

import msgspec

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.placement import URGENCY_MARGIN, TaskEstimate
from caravel.protocol.tasks import OutputReference, TaskOutput, TaskSpec


class TaskState(enum.IntEnum):
    ABSENT = enum.auto()  # Before the worker holds the task, and afterwards.
    INSTALLING = enum.auto()  # The worker is building its run's package environment.
    DEFERRED = enum.auto()  # Its output would not fit in memory yet.
    QUEUED = enum.auto()
    FETCHING = enum.auto()
    RUNNABLE = enum.auto()  # Its inputs are local.
    STALLED = enum.auto()  # Its fetch is overdue, so later tasks fetch too.
    BLOCKED = enum.auto()  # An input is being restored.
    STARTING = enum.auto()  # The store is recording that it starts.
    RUNNING = enum.auto()
    SUSPENDED = enum.auto()  # Its processes are stopped. It keeps its memory, but no slot.
    BATCHED = enum.auto()  # It runs in the slot of another task.
    UPLOADING = enum.auto()
    RESERVING = enum.auto()  # Its commit is unanswered, as are many, so it keeps its slot.
    REPORTING = enum.auto()  # Its commit or failure is unanswered.


(
    ABSENT,
    INSTALLING,
    DEFERRED,
    QUEUED,
    FETCHING,
    RUNNABLE,
    STALLED,
    BLOCKED,
    STARTING,
    RUNNING,
    SUSPENDED,
    BATCHED,
    UPLOADING,
    RESERVING,
    REPORTING,
) = TaskState

TRANSITIONS = {
    ABSENT: {QUEUED},
    INSTALLING: {ABSENT, QUEUED, REPORTING},
    DEFERRED: {ABSENT, QUEUED},
    QUEUED: {ABSENT, INSTALLING, DEFERRED, FETCHING, RUNNABLE, BATCHED},
    FETCHING: {ABSENT, RUNNABLE, STALLED, BLOCKED, REPORTING},
    STALLED: {ABSENT, RUNNABLE, BLOCKED, REPORTING},
    BLOCKED: {ABSENT, QUEUED},
    RUNNABLE: {ABSENT, DEFERRED, STARTING, RUNNING, BATCHED},
    STARTING: {ABSENT, RUNNING},
    RUNNING: {ABSENT, QUEUED, SUSPENDED, UPLOADING, RESERVING, REPORTING},
    SUSPENDED: {ABSENT, RUNNING, REPORTING},
    BATCHED: {ABSENT, QUEUED, RUNNING, UPLOADING, REPORTING},
    UPLOADING: {ABSENT, QUEUED, REPORTING},
    RESERVING: {ABSENT, UPLOADING, REPORTING},
    REPORTING: {ABSENT, UPLOADING},
}
QUEUE_STATES = frozenset({QUEUED, FETCHING, RUNNABLE})
SLOT_STATES = frozenset({STARTING, RUNNING, RESERVING})
WAITING_STATES = QUEUE_STATES | {INSTALLING, DEFERRED, STALLED, BLOCKED}


class PackageEnvironment(msgspec.Struct, frozen=True):
    directory: str  # This and `key` are empty if the worker itself has every locked package.
    key: bytes
    own_versions: str  # The locked packages that are not in `directory`.


@dataclass(slots=True, eq=False)
class LocalRun:
    run_id: RunId
    shard_index: int
    sequence_number: int
    user: str = ""
    priority: int = 0
    urgency_key: float = 0.0
    own_urgency_key: float = 0.0
    tasks_per_slot: float = 0.0
    tasks: dict[int, "LocalTask"] = field(default_factory=dict)
    queued_tasks: deque["LocalTask"] = field(default_factory=deque)  # In their order.
    queued_slot_count: int = 0
    estimates: dict[int, TaskEstimate] = field(default_factory=dict)  # By template index.
    # The shard may have released this worker, so no task starts until it answers a heartbeat.
    is_suspended: bool = False
    max_slots: int = 0  # This and `team` are from `RunSummary`.
    team: str = ""
    granted_slot_count: int = 0
    grant_number: int = 0  # See `SlotDemand.sequence_number`.
    is_throttled: bool = False  # Its queued tasks wait for a `SlotGrant`.
    # Consecutive heartbeat replies whose count of owned tasks differed from `len(tasks)`.
    mismatch_count: int = 0
    # The outputs of other workers that were requested here, and those that delegations made peers
    # fetch. Evictions are not tracked.
    fetched_indices: set[int] = field(default_factory=set)
    peer_indices: dict[WorkerId, set[int]] = field(default_factory=dict)
    link_idle_at: float = 0.0  # When the former would have arrived, if no other run used the link.
    started_group_indices: set[int] = field(default_factory=set)  # A task of each has run here.
    # By task index: the outputs that a task has yet to read, and those expected of admitted tasks.
    output_sizes: dict[int, int] = field(default_factory=dict)
    stored_size: int = 0  # Their sum.
    unbudgeted_size: int = 0  # Of the small outputs that are not among them.
    positions: dict[int, float] = field(default_factory=dict)  # See `TaskSpec.position`.
    next_output_audit_at: float = 0.0  # When a heartbeat lists them again.
    frontier_index: int = -1  # See `MemoryNeed`.
    required_size: int = 0
    # For each unreachable output: the reference that was reported, and the tasks that wait.
    blocked_tasks: dict[int, tuple[OutputReference, list["LocalTask"]]] = field(
        default_factory=dict
    )
    moved_outputs: dict[int, OutputReference] = field(default_factory=dict)
    # By `package_versions`. None while it is being built.
    environments: dict[str, PackageEnvironment | None] = field(default_factory=dict)

    def get_position(self, task_index: int) -> tuple[float, int]:
        """Return a key for the depth-first order, in which a returned graph follows its parent."""
        return self.positions.get(task_index, task_index), task_index

    def list_waiting_tasks(self) -> list["LocalTask"]:
        return [task for task in self.tasks.values() if task.state in WAITING_STATES]

    def is_more_urgent_than(self, other: "LocalRun") -> bool:
        if self.user == other.user and self.priority != other.priority:
            return self.priority > other.priority
        return self.urgency_key + URGENCY_MARGIN < other.urgency_key

    def estimate_queued_work_s(self) -> float:
        first, last = self.queued_tasks[0], self.queued_tasks[-1]
        later_s = first.spec.group.later_s + last.spec.group.later_s
        duration_s = first.estimate.duration_s + last.estimate.duration_s
        return self.queued_slot_count * (duration_s + later_s) / 2


class LocalTask(msgspec.Struct, eq=False):
    run: LocalRun
    spec: TaskSpec
    estimate: TaskEstimate  # Shared by the run's tasks of one template.
    order: tuple[bool, float, int]  # Within its run.
    cpu_count: int
    slot_count: int  # Its share of this worker, by CPUs or by memory.
    is_pinned: bool  # Only a drain moves it.
    state: TaskState = ABSENT
    started_at: float = 0.0  # Each suspension postpones it.
    finished_at: float = 0.0
    requested_upload_size: int = 0  # See `RunnerListener.request_upload`.
    run_wait_at: float = -math.inf  # See `RunnerListener.handle_run_wait`.
    start_due_at: float = math.inf  # By the first estimate of its wait for a slot.
    inputs_due_at: float = 0.0
    missing_indices: set[int] | None = None
    output: TaskOutput | None = None
    expected_s: float = 0.0  # Its estimated duration when it started.
    suspended_s: float = 0.0  # Of the suspensions that have ended.
    suspended_at: float = 0.0  # This and the next describe its last suspension.
    resume_due_at: float = 0.0
    suspendable_at: float = 0.0  # After a refusal of the runner: its time plus `retry_delay_s`.
    retry_delay_s: float = 0.0
    is_displaced: bool = False  # See `must_return_slots`. It applies to its last suspension.

    def update_input_locations(self) -> None:
        inputs = self.spec.inputs
        for position, output in enumerate(inputs):
            moved_output = self.run.moved_outputs.get(output.task_index)
            if moved_output is not None and moved_output.generation > output.generation:
                inputs[position], self.spec.read_inputs = moved_output, None
