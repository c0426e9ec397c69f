"""The demand of a run's tasks for the slots and the counted resources of each pool."""

import bisect
import collections
import dataclasses
import itertools
from collections.abc import Iterable, Sequence

from caravel.client.critical_path import CriticalPath, get_execution_time
from caravel.protocol.client_messages import TaskInfo, WorkerInfo


@dataclasses.dataclass(frozen=True, slots=True)
class Unit:
    pool: str
    resource_name: str | None  # None for slots.

    def format_count(self, count: int) -> str:
        return f"{count} {self.resource_name or 'slots'}"


class Demand:
    """How many of one unit the executions of some tasks held."""

    def __init__(self, task_counts: Iterable[tuple[TaskInfo, int]], capacity: int) -> None:
        changes: list[tuple[float, int]] = []
        self.total_s = 0.0
        for task, count in task_counts:
            if (duration_s := get_execution_time(task)) and task.started_at is not None:
                changes += (task.started_at, count), (task.started_at + duration_s, -count)
                self.total_s += count * duration_s
        changes.sort()
        self._change_times = [change_time for change_time, _ in changes]
        self._counts = list(itertools.accumulate((count for _, count in changes), initial=0))
        self.capacity = max(capacity, *self._counts, 1)  # Workers may have joined or left.

    def compute_mean_count(self, times: Sequence[float]) -> float:
        counts = [self._counts[bisect.bisect(self._change_times, time)] for time in times]
        return sum(counts) / max(len(counts), 1)


def list_units(task: TaskInfo, run_pool: str) -> list[tuple[Unit, int]]:
    """Return what `task` holds, with its resources first, which are usually the scarcest."""
    pool = task.pool or run_pool
    return [(Unit(pool, name), count) for name, count in (*task.resources, (None, task.cpus))]


def measure_demands(
    tasks: Sequence[TaskInfo], run_pool: str, slot_count: int, workers: Sequence[WorkerInfo]
) -> dict[Unit, Demand]:
    """`slot_count` is that of `run_pool` at the submission. Other capacities are the present."""
    own_unit = Unit(run_pool, None)
    task_counts = collections.defaultdict[Unit, list[tuple[TaskInfo, int]]](list)
    own_counts = task_counts[own_unit]
    for task in tasks:
        if task.pool or task.resources:
            for unit, count in list_units(task, run_pool):
                task_counts[unit].append((task, count))
        else:
            own_counts.append((task, task.cpus))
    capacities = collections.Counter[Unit]()
    for worker in workers:
        for name, count in (*worker.resources, (None, worker.slot_count)):
            capacities[Unit(worker.pool, name)] += count
    capacities[own_unit] = slot_count
    return {unit: Demand(items, capacities[unit]) for unit, items in task_counts.items()}


def find_awaited_unit(tasks: Sequence[TaskInfo], path: CriticalPath, run_pool: str) -> Unit:
    """Return the unit for which the tasks of `path` waited longest."""
    waits_s = collections.defaultdict[Unit, float](float, {Unit(run_pool, None): 0.0})
    for segment in path.segments:
        if segment.phase == "queue" and segment.task_index is not None:
            waits_s[list_units(tasks[segment.task_index], run_pool)[0][0]] += segment.duration_s
    return max(waits_s, key=waits_s.__getitem__)
