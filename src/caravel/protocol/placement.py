"""The measurements from which workers order and place tasks. No result depends on them."""

from collections.abc import Iterable

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.structs import FrozenRecord, Message, Record

MAX_AVERAGED_SAMPLE_COUNT = 16
IDLE_POOL_SHARE = 0.75  # A pool counts as idle if a larger share of a sample has no task.
# A run is clearly more urgent than another if its `urgency_key` is lower by more than this.
URGENCY_MARGIN = 0.4
# A transfer costs this multiple of its duration: it delays others, and takes CPU time at both ends.
LINK_WEIGHT = 8
SLOW_WORKER_COST_S = 1.0  # It exceeds the cost of most moves, so a slow worker's tasks leave.


class TaskEstimate(Record):
    """The mean duration and output size of the recent tasks of one template in one run."""

    template_index: int = 0
    duration_s: float = 0.0
    output_size: float = 0.0
    sample_count: int = 0  # With 0, the values come from other runs.
    deviation_s: float = 0.0  # The mean distance of a duration from `duration_s`.

    def add_sample(self, duration_s: float, output_size: int) -> None:
        if self.sample_count < MAX_AVERAGED_SAMPLE_COUNT:
            self.sample_count += 1
        self.duration_s += (duration_s - self.duration_s) / self.sample_count
        self.deviation_s += (
            abs(duration_s - self.duration_s) - self.deviation_s
        ) / self.sample_count
        self.output_size += (output_size - self.output_size) / self.sample_count


class RunSummary(Record):
    run_id: RunId
    user: str
    priority: int  # Orders the runs of `user` only.
    urgency_key: float  # A natural logarithm. Queues serve the lowest first.
    tasks_per_slot: float = 0.0  # The run's uncommitted tasks per slot of its pool.
    # The key without the other runs of `user`. It orders those that have equal priorities.
    own_urgency_key: float = 0.0
    max_slots: int = 0  # Of the user's lowest quota. Unless it is 0, a start needs a `SlotGrant`.
    team: str = ""  # Set with `max_slots`. A user without a team is one of their own.


class InputSummary(Record):
    """One shared input, or all the inputs on one holder that no other task reads."""

    task_index: int
    holder: WorkerId | None
    size: int
    reader_count: int


class GroupHint(FrozenRecord, frozen=True):
    """What ties a ready task to the other tasks of its group."""

    home: WorkerId | None = None
    later_s: float = 0.0  # Its share of the slot time of its descendants in the group.
    joined_size: float = 0.0  # Of the output that its chain gives to a join of the group.
    # The group's tasks without an input from the group, if this is one of them. Otherwise 0.
    first_task_count: int = 0
    collected_size: int = 0  # Of the inputs that `home` has been told to fetch.
    saved_size: float = 0.0  # Of the output that its chain uploads to the store.


class TaskProfile(Record):
    """What a task needs, and what moving it costs."""

    duration_s: float
    output_size: float
    inputs: list[InputSummary]
    cpu_count: int = 1
    memory_size: int = 0
    excluded_worker_ids: tuple[WorkerId, ...] = ()
    group: GroupHint = GroupHint()
    is_restore: bool = False
    has_connected_holder: bool = False  # Of a restore, whose cause may then be a partition.
    is_fan_out: bool = False  # Its output has so many readers that several workers will fetch it.


class TaskHandle(Record):
    """The right to claim a task while its epoch is unchanged."""

    task_index: int
    epoch: int
    profile_index: int = 0  # Into the profiles of the same message.
    group_index: int = 0


class Backlog(Record):
    """The queued tasks of one or more runs on one worker."""

    urgency_key: float
    slot_count: int
    work_s: float  # Slot time, with their `GroupHint.later_s`.


class RunRank(Record):
    """The fields of `RunSummary` that order runs."""

    user: str
    priority: int
    urgency_key: float
    own_urgency_key: float


class SuspensionRequest(Record):
    """Describes tasks that would take the slots of suspended ones."""

    rank: RunRank
    duration_s: float
    memory_size: int


class SuspensionOffer(Record):
    """A long task that a far more urgent one within these limits may suspend, or keep suspended."""

    rank: RunRank
    slot_count: int  # 0 if it is suspended. A `Backlog` then stands for it.
    max_duration_s: float
    max_memory_size: int


class MoveRequest(Record):
    """Describes the most urgent run of one shard whose queued tasks could start sooner on peers."""

    urgency_key: float
    task_count: int
    max_wait_s: float  # A move gains time only if the peer has a slot within this time.
    suspension_request: SuspensionRequest | None = None


class Load(Message):
    """A worker's report of its capacity and its use. Leaders pass random samples to workers."""

    worker_id: WorkerId
    slot_count: int
    memory_limit: int
    slot_times_s: list[float]  # Per slot, ascending: the time that its running task still needs.
    backlogs: list[Backlog] = []
    transfer_s: float = 0.0  # The time that its requested inputs still need on its link.
    stored_size: int = 0  # Outputs that a task has yet to read.
    # The time for which each reserved slot still waits for a run that precedes the queued ones.
    reservations_s: list[float] = []
    age_s: float = 0.0  # Since the leader received the report.
    move_request: MoveRequest | None = None
    # The next five are from the worker's `WorkerSpeed`.
    is_slow: bool = False
    cpu_factor: float = 1.0
    start_delay_s: float = 0.0
    receive_rate: int = 0
    send_rate: int = 0
    # For each of `slot_times_s`, or empty: its task's urgency key and `GroupHint.later_s`.
    lanes: list[tuple[float, float]] = []
    expected_size: int = 0  # Of the inputs that it will fetch, and that `transfer_s` omits.
    # By resource: its running and queued tasks, with units in place of slots. See `project_load`.
    resource_backlogs: dict[str, list[Backlog]] | None = None
    suspension_offers: list[SuspensionOffer] = []  # See `project_suspensions`.
    is_in_subset: bool = True  # Of the recipient's shard. Otherwise corrections come late.

    def estimate_slowness_cost_s(self, duration_s: float) -> float:
        """Return the extra cost of work that takes `duration_s` on the median worker."""
        return SLOW_WORKER_COST_S + (self.cpu_factor - 1) * duration_s if self.is_slow else 0.0

    def is_idle(self) -> bool:
        return not self.slot_times_s[-1] and not self.backlogs

    def has_spare_slots(self, count: int) -> bool:
        """Return whether `count` slots are reserved, or free once the queued tasks have started."""
        slot_count = count - 1
        for backlog in () if self.reservations_s else self.backlogs:
            slot_count += backlog.slot_count
        return slot_count < self.slot_count and not self.slot_times_s[slot_count]

    def has_no_urgent_backlog(self, urgency_key: float) -> bool:
        """Return whether no queued task would take a slot before one with `urgency_key`."""
        max_key, slot_count = urgency_key + URGENCY_MARGIN, 0
        for backlog in self.backlogs:
            if backlog.urgency_key <= max_key:
                slot_count += backlog.slot_count
        return not slot_count or (
            slot_count < self.slot_count and not self.slot_times_s[slot_count]
        )


def is_mostly_idle(loads: list[Load]) -> bool:
    return sum(map(Load.is_idle, loads)) > IDLE_POOL_SHARE * len(loads)


def list_task_epochs(handles: Iterable[TaskHandle]) -> list[tuple[int, int]]:
    return [(handle.task_index, handle.epoch) for handle in handles]
