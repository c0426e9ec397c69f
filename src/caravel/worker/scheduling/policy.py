"""The placement policy: a task goes to the worker where its cost in seconds is lowest.

Everything here is a pure function of its arguments. See journal/placement-in-seconds.md.
"""

from collections.abc import Container, Sequence
from typing import NamedTuple

from caravel.protocol.limits import MAX_HEAP_OBJECT_SIZE
from caravel.protocol.placement import Backlog, Load, TaskHandle, TaskProfile
from caravel.protocol.slot_times import add_tasks, estimate_slot_times
from caravel.protocol.tasks import TaskSpec

# A move takes a log round, and relies on a load that is already old.
MOVE_COST_FACTOR = 1.5
# A task that moves usually needs a new executor, so it is delayed more than the average task. On
# machines that are short of CPU, that cost stops the moves that would use yet more.
START_DELAY_FACTOR = 3
USUAL_START_DELAY_S = 0.02  # A machine with idle cores stays below it.
# A transfer also delays other transfers, and costs CPU time at both ends. Against that, one task's
# wait matters less the more tasks per slot of the pool its run has left.
MIN_LINK_WEIGHT = 2.0
MAX_LINK_WEIGHT = 15.0
LINK_WEIGHT_SLOPE = 5.0
# Times the slot count and `tasks_per_slot`: the readers that share one copy of an input. A busy
# worker gets few tasks of a fan-out.
READERS_PER_SLOT = 0.25
SPILL_BYTES_PER_S = 1e8
# A task that reads or writes the arena joins no batch, so it wakes an executor and its worker.
MIN_UNBATCHED_SLOT_TIME_S = 0.001
# Even in a batch, a task takes this time of the worker's event loop and of its executor.
MIN_SLOT_TIME_S = 0.0001


class CostModel(NamedTuple):
    link_rate: float  # Bytes per second.
    link_weight: float
    move_s: float
    readers_per_slot: float


def compute_link_weight(tasks_per_slot: float) -> float:
    return min(MIN_LINK_WEIGHT + LINK_WEIGHT_SLOPE * tasks_per_slot, MAX_LINK_WEIGHT)


def build_cost_model(
    link_rate: float, commit_latency_s: float, tasks_per_slot: float, start_delay_s: float = 0.0
) -> CostModel:
    return CostModel(
        link_rate,
        compute_link_weight(tasks_per_slot),
        MOVE_COST_FACTOR * commit_latency_s
        + START_DELAY_FACTOR * max(start_delay_s - USUAL_START_DELAY_S, 0),
        READERS_PER_SLOT * max(tasks_per_slot, 1),
    )


def count_slots(cpu_count: int, memory_size: int, slot_count: int, memory_limit: int) -> int:
    """Return the share of a worker that a task takes, in slots."""
    return max(cpu_count, memory_size * slot_count // memory_limit) if memory_size else cpu_count


def is_expedited(spec: TaskSpec) -> bool:
    """Lost work is already late, and a merge frees memory, so they go first in their run."""
    if len(spec.inputs) < 2 or spec.is_recovery:
        return spec.is_recovery
    sizes = [output.size for output in spec.inputs if output.reader_count == 1]
    return len(sizes) > 1 and sum(sizes) > spec.estimate.output_size


def _estimate_slot_time_s(profile: TaskProfile) -> float:
    if profile.duration_s < MIN_UNBATCHED_SLOT_TIME_S and (
        profile.output_size > MAX_HEAP_OBJECT_SIZE
        or any(item.size > MAX_HEAP_OBJECT_SIZE for item in profile.inputs)
    ):
        return MIN_UNBATCHED_SLOT_TIME_S
    return max(profile.duration_s, MIN_SLOT_TIME_S)


class Candidate:
    """A worker as a run with `urgency_key` sees it, and the handles that it has been assigned."""

    __slots__ = (
        "backlog",
        "handles",
        "input_indices",
        "is_owner",
        "load",
        "slot_times_s",
        "stored_indices",
        "transfer_s",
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
        self.input_indices: set[int] = set()  # Those that it must fetch for `handles`.
        self.backlog = Backlog(urgency_key, 0, 0.0)  # Of `handles`.
        self.slot_times_s = estimate_slot_times(load, urgency_key, is_owner)
        self.transfer_s = max(load.transfer_s - load.age_s, 0.0)
        self.upload_s = 0.0  # To send one copy of the output of each fan-out in `handles`.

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

    def estimate_wait_s(self, task_slot_count: int = 1) -> float:
        return self.slot_times_s[task_slot_count - 1]

    def estimate_cost_s(self, profile: TaskProfile, epoch: int, cost_model: CostModel) -> float:
        """Return the time until the task starts, plus the link and disk time that it uses."""
        missing_size, charged_size = 0, 0.0
        load = self.load
        if load.worker_id != profile.collector:
            for item in profile.inputs:
                if (
                    item.holder != load.worker_id
                    and item.task_index not in self.stored_indices
                    and item.task_index not in self.input_indices
                ):
                    missing_size += item.size
                    charged_size += item.size / min(
                        item.reader_count, max(load.slot_count * cost_model.readers_per_slot, 1)
                    )
        cost_s = self.estimate_wait_s(self.count_task_slots(profile))
        if missing_size:
            cost_s = max(cost_s, self.transfer_s + missing_size / cost_model.link_rate)
            cost_s += cost_model.link_weight * charged_size / cost_model.link_rate
        if profile.is_fan_out:
            cost_s += self.upload_s
        new_size = missing_size + profile.output_size
        if (excess_size := load.stored_size + new_size - load.memory_limit) > 0:
            cost_s += min(excess_size, new_size) / SPILL_BYTES_PER_S
        if not self.is_owner:
            # The epoch counts earlier moves, whose estimates were too low.
            cost_s += cost_model.move_s * max(epoch, 1)
        return cost_s

    def add_handles(
        self, handles: Sequence[TaskHandle], profile: TaskProfile, cost_model: CostModel
    ) -> None:
        self.handles += handles
        slot_count = len(handles) * self.count_task_slots(profile)
        self.backlog.slot_count += slot_count
        work_s = slot_count * _estimate_slot_time_s(profile)
        self.backlog.work_s += work_s
        add_tasks(self.slot_times_s, slot_count, work_s)
        if profile.is_fan_out:  # An unknown `output_size` is 0, and must still justify a move.
            self.upload_s += max(profile.output_size / cost_model.link_rate, 2 * cost_model.move_s)
        for item in profile.inputs:
            if (
                item.holder != self.load.worker_id
                and item.task_index not in self.stored_indices
                and item.task_index not in self.input_indices
            ):
                self.input_indices.add(item.task_index)
                self.transfer_s += item.size / cost_model.link_rate
