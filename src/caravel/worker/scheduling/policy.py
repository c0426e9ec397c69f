"""The placement policy: tasks go to the worker where their cost in seconds is lowest.

Everything here is a pure function of its arguments. See journal/planned-placement.md.
"""

from bisect import insort
from collections.abc import Container, Sequence
from typing import NamedTuple

from caravel.protocol.limits import GIB, MAX_GROUP_WIDTH, MAX_HEAP_OBJECT_SIZE, MIB
from caravel.protocol.placement import (
    LINK_WEIGHT,
    Backlog,
    InputSummary,
    Load,
    TaskHandle,
    TaskProfile,
)
from caravel.protocol.read_sizes import get_read_inputs
from caravel.protocol.slot_times import add_tasks, estimate_slot_times
from caravel.protocol.tasks import TaskSpec

# A move takes a log round, and relies on a load that is already old.
MOVE_COST_FACTOR = 1.5
# A task that moves usually needs a new executor, so it is delayed more than the average task. On
# machines that are short of CPU, that cost stops the moves that would use yet more.
START_DELAY_FACTOR = 3
USUAL_START_DELAY_S = 0.02  # A machine with idle cores stays below it.
MAX_PRICED_SLOT_COUNT = 16  # The later tasks of a group wait about as long on any worker.
# A join's first inputs are often its smallest, so the choice of a collector assumes these sizes.
MIN_JOIN_INPUT_SIZE = MIB
MAX_ASSUMED_JOIN_SIZE = GIB
# The arena of a recent collector has resident pages, which fill faster than fresh ones.
RESIDENT_TRANSFER_SHARE = 0.75
# A task that leaves its home costs this many transfers of the output that its chain returns.
RETURN_WEIGHT = 32
# A worker that is not slow measures a lower share of the usual rate only behind busy sources.
MIN_LINK_RATE_SHARE = 0.4
SPILL_BYTES_PER_S = 1e8
# A task that reads or writes the arena joins no batch, so it wakes an executor and its worker.
MIN_UNBATCHED_SLOT_TIME_S = 0.001
# Even in a batch, a task takes this time of the worker's event loop and of its executor.
MIN_SLOT_TIME_S = 0.0001


class CostModel(NamedTuple):
    link_rate: float  # Bytes per second, for a candidate that has not measured its own.
    move_s: float
    # Scales the costs of splitting a group, so that a worker too small for one shares it sooner.
    split_factor: float


def compute_split_factor(slot_count: int) -> float:
    return min(slot_count / MAX_GROUP_WIDTH, 1.0)


def build_cost_model(
    link_rate: float,
    commit_latency_s: float,
    start_delay_s: float = 0.0,
    slot_count: int = MAX_GROUP_WIDTH,
) -> CostModel:
    start_s = START_DELAY_FACTOR * max(start_delay_s - USUAL_START_DELAY_S, 0)
    move_s = MOVE_COST_FACTOR * commit_latency_s + start_s
    return CostModel(link_rate, move_s, compute_split_factor(slot_count))


def count_slots(cpu_count: int, memory_size: int, slot_count: int, memory_limit: int) -> int:
    """Return the share of a worker that a task takes, in slots."""
    return max(cpu_count, memory_size * slot_count // memory_limit) if memory_size else cpu_count


def is_expedited(spec: TaskSpec) -> bool:
    """Lost work is already late, and a merge frees memory, so they go first in their run."""
    if len(spec.inputs) < 2 or spec.is_recovery:
        return spec.is_recovery
    sizes = [output.size for output in get_read_inputs(spec) if output.reader_count == 1]
    return len(sizes) > 1 and sum(sizes) > spec.estimate.output_size


def _estimate_lane_s(profile: TaskProfile) -> float:
    """Return the slot time of a task and of its share of the later tasks of its group."""
    if profile.duration_s < MIN_UNBATCHED_SLOT_TIME_S and (
        profile.output_size > MAX_HEAP_OBJECT_SIZE
        or any(item.size > MAX_HEAP_OBJECT_SIZE for item in profile.inputs)
    ):
        return MIN_UNBATCHED_SLOT_TIME_S + profile.group.later_s
    return max(profile.duration_s, MIN_SLOT_TIME_S) + profile.group.later_s


class Candidate:
    """A worker as a run with `urgency_key` sees it, and the handles that it has been assigned."""

    __slots__ = (
        "backlog",
        "group_indices",
        "handles",
        "input_indices",
        "is_owner",
        "load",
        "missing_size",
        "slot_times_s",
        "stored_indices",
        "upload_s",
    )

    def __init__(
        self,
        load: Load,
        urgency_key: float,
        stored_indices: Container[int] = (),
        is_owner: bool = False,
    ) -> None:
        self.load = load
        self.is_owner = is_owner
        self.stored_indices = stored_indices  # Outputs of the run of which it has a copy.
        self.handles: list[TaskHandle] = []
        self.group_indices: list[int] = []  # The groups whose home it has become.
        self.input_indices: set[int] = set()  # Those that it must fetch for `handles`.
        self.backlog = Backlog(urgency_key, 0, 0.0)  # Of `handles`.
        self.slot_times_s = estimate_slot_times(load, urgency_key, is_owner)
        self.missing_size = 0  # Of `input_indices`.
        self.upload_s = 0.0  # To send the saved outputs of `handles`, and each fan-out's once.

    def can_hold(self, profile: TaskProfile) -> bool:
        load = self.load
        return profile.cpu_count <= load.slot_count and profile.memory_size <= load.memory_limit

    def can_run(self, profile: TaskProfile) -> bool:
        return self.can_hold(profile) and self.load.worker_id not in profile.excluded_worker_ids

    def count_task_slots(self, profile: TaskProfile) -> int:
        load = self.load
        return count_slots(
            profile.cpu_count, profile.memory_size, load.slot_count, load.memory_limit
        )

    def estimate_wait_s(self) -> float:
        return self.slot_times_s[0]

    def get_link_rate(self, default_rate: float) -> float:
        load = self.load
        if load.is_slow or not load.receive_rate:
            return load.receive_rate or default_rate
        return max(load.receive_rate, MIN_LINK_RATE_SHARE * default_rate)

    def estimate_backlog_s(self, rate: float) -> float:
        """Return the time that its link needs for other inputs."""
        load = self.load
        size = load.expected_size + self.missing_size
        return max(load.transfer_s - load.age_s, 0.0) + size / rate

    def estimate_cost_s(
        self,
        profile: TaskProfile,
        task_count: int,
        home: "Candidate | None",
        epoch: int,
        cost_model: CostModel,
    ) -> float:
        """Return the mean cost of `task_count` tasks of one group, which read `profile.inputs`."""
        load, is_home = self.load, self is home
        rate = self.get_link_rate(cost_model.link_rate)
        missing_size, charged_size, backlog_s = 0, 0.0, self.estimate_backlog_s(rate)
        for item in profile.inputs:
            if self._lacks_input(item):
                missing_size += item.size
                factor = cost_model.split_factor if home and item.reader_count > 1 else 1.0
                charged_size += factor * item.size / task_count
        if is_home and profile.group.collected_size:
            missing_size, backlog_s = max(missing_size - profile.group.collected_size, 0), 0.0
        cost_s = self._estimate_mean_wait_s(profile, task_count)
        if missing_size:
            cost_s = max(cost_s, backlog_s + missing_size / rate)
            cost_s += (missing_size if is_home else LINK_WEIGHT * charged_size) / rate
        if home and not is_home:
            cost_s += cost_model.split_factor * RETURN_WEIGHT * profile.group.joined_size / rate
        if profile.is_fan_out or profile.group.saved_size:
            cost_s += self.upload_s
        if load.is_slow:
            cost_s += load.estimate_slowness_cost_s(_estimate_lane_s(profile))
        if not self.is_owner:
            # The epoch counts earlier moves, whose estimates were too low.
            cost_s += cost_model.move_s * max(epoch, 1)
        return cost_s + self._estimate_spill_s(missing_size + profile.output_size)

    def estimate_collection_s(
        self,
        profile: TaskProfile,
        input_count: int,
        is_recent_collector: bool,
        cost_model: CostModel,
    ) -> float:
        """Return when it would have the inputs of a join, if they all existed now."""
        size = missing_size = sum([x.size for x in profile.inputs if self._lacks_input(x)])
        total_size = sum([item.size for item in profile.inputs])
        size += max(min(input_count * MIN_JOIN_INPUT_SIZE, MAX_ASSUMED_JOIN_SIZE) - total_size, 0)
        rate = self.get_link_rate(cost_model.link_rate)
        transfer_s = size / rate * (RESIDENT_TRANSFER_SHARE if is_recent_collector else 1)
        cost_s = self.estimate_backlog_s(rate) + transfer_s
        cost_s += self.load.estimate_slowness_cost_s(_estimate_lane_s(profile))
        return cost_s + self._estimate_spill_s(missing_size + profile.output_size)

    def add_handles(
        self, handles: Sequence[TaskHandle], profile: TaskProfile, cost_model: CostModel
    ) -> None:
        self.handles += handles
        self.add_lanes(len(handles), profile)
        rate = self.get_link_rate(cost_model.link_rate)
        if profile.is_fan_out:  # An unknown `output_size` is 0, and must still justify a move.
            self.upload_s += max(profile.output_size / rate, 2 * cost_model.move_s)
        self.upload_s += len(handles) * profile.group.saved_size / rate
        for item in profile.inputs:
            if self._lacks_input(item):
                self.input_indices.add(item.task_index)
                self.missing_size += item.size

    def add_lanes(self, task_count: int, profile: TaskProfile) -> None:
        slot_count = task_count * self.count_task_slots(profile)
        work_s = slot_count * _estimate_lane_s(profile)
        self.backlog.slot_count += slot_count
        self.backlog.work_s += work_s
        add_tasks(self.slot_times_s, slot_count, work_s)

    def _lacks_input(self, item: InputSummary) -> bool:
        return (
            item.holder != self.load.worker_id
            and item.task_index not in self.stored_indices
            and item.task_index not in self.input_indices
        )

    def _estimate_mean_wait_s(self, profile: TaskProfile, task_count: int) -> float:
        slot_count = self.count_task_slots(profile)
        if task_count == 1:
            return self.slot_times_s[slot_count - 1]
        times_s, lane_s, total_s = self.slot_times_s.copy(), _estimate_lane_s(profile), 0.0
        slot_count = min(task_count * slot_count, MAX_PRICED_SLOT_COUNT)
        for _ in range(slot_count):
            total_s += times_s[0]
            insort(times_s, times_s.pop(0) + lane_s)
        return total_s / slot_count

    def _estimate_spill_s(self, new_size: float) -> float:
        excess_size = self.load.stored_size + new_size - self.load.memory_limit
        return min(excess_size, new_size) / SPILL_BYTES_PER_S if excess_size > 0 else 0.0
