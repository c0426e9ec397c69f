"""A run's task executions as a timeline, and its export for Perfetto."""

import collections
import heapq
from collections.abc import Sequence
from typing import Any, NamedTuple

from caravel.client.critical_path import CriticalPath
from caravel.protocol.client_messages import RunInfo, TaskInfo

_CRITICAL_PATH_PROCESS_ID = 1


class Execution(NamedTuple):
    worker: str
    slot_index: int  # Executions in one slot of a worker do not overlap.
    started_at: float
    finished_at: float
    task: TaskInfo


def assign_slots(tasks: Sequence[TaskInfo]) -> list[Execution]:
    """Return the committed executions in start order, in as few slots per worker as possible."""
    intervals = sorted(
        (task.started_at, task.finished_at, task.index, task.worker)
        for task in tasks
        if task.started_at is not None and task.finished_at is not None and task.worker
        if not task.is_reused  # A retry has the original's times.
    )
    slot_heaps: dict[str, list[tuple[float, int]]] = collections.defaultdict(list)
    executions = []
    for started_at, finished_at, task_index, worker in intervals:
        slots = slot_heaps[worker]
        is_slot_free = slots and slots[0][0] <= started_at
        slot_index = heapq.heappop(slots)[1] if is_slot_free else len(slots)
        heapq.heappush(slots, (finished_at, slot_index))
        executions.append(Execution(worker, slot_index, started_at, finished_at, tasks[task_index]))
    return executions


def build_trace(info: RunInfo, tasks: Sequence[TaskInfo], path: CriticalPath) -> dict[str, Any]:
    """Return Trace Event Format JSON: one process for the critical path and one per worker."""

    def build_slice(name: str, started_at: float, finished_at: float) -> dict[str, Any]:
        # Rounding both ends, not the duration, keeps adjacent slices from overlapping.
        start_us = round((started_at - info.submitted_at) * 1e6)
        end_us = round((finished_at - info.submitted_at) * 1e6)
        return {"ph": "X", "name": name, "ts": start_us, "dur": end_us - start_us}

    names: dict[int | None, str] = {index: tasks[index].name for index in path.task_indices}
    process_ids = {"critical path": _CRITICAL_PATH_PROCESS_ID}
    events = [
        build_slice(segment.phase, segment.started_at, segment.started_at + segment.duration_s)
        | {
            "pid": _CRITICAL_PATH_PROCESS_ID,
            "tid": 0,
            "args": {"task": names.get(segment.task_index), "task_index": segment.task_index},
        }
        for segment in path.segments
    ]
    for worker, slot_index, started_at, finished_at, task in assign_slots(tasks):
        events.append(
            build_slice(task.name, started_at, finished_at)
            | {
                "pid": process_ids.setdefault(worker, len(process_ids) + 1),
                "tid": slot_index,
                "args": {"task_index": task.index, "attempts": task.attempts, "size": task.size},
            }
        )
    events += [
        {"ph": "M", "name": "process_name", "pid": process_id, "args": {"name": name}}
        for name, process_id in process_ids.items()
    ]
    return {"traceEvents": events, "displayTimeUnit": "ms"}
