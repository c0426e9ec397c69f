"""The data of a run's timeline and critical path."""

from typing import Any

from caravel.client.critical_path import find_critical_path, merge_running_tasks
from caravel.client.trace import assign_lanes
from caravel.protocol.client_messages import RunInfo, RunningTask, TaskInfo
from caravel.protocol.identifiers import get_worker_address


def build_timeline(
    info: RunInfo,
    tasks: list[TaskInfo],
    running_tasks: list[RunningTask],
    worker_names: dict[str, str],
) -> dict[str, Any]:
    path = find_critical_path(info, tasks, running_tasks)
    phase_durations_s = {str(phase): value for phase, value in path.phase_durations_s.items()}
    if info.failure is not None and info.finished_at is not None:
        # The store has no times of attempts that failed or were stopped.
        phase_durations_s["uncommitted"] = max(
            info.finished_at - info.submitted_at - path.duration_s, 0.0
        )
    return {
        "critical_task_indices": path.task_indices,
        "phase_durations_s": phase_durations_s,
        "executions": [
            {
                "index": task.index,
                "name": task.name,
                "worker": worker_names.get(worker) or get_worker_address(worker),
                "lane": lane_index,
                "start": round(started_at - info.submitted_at, 6),
                "end": round(finished_at - info.submitted_at, 6),
                "is_running": task.commit_index is None,
            }
            for worker, lane_index, started_at, finished_at, task in assign_lanes(
                merge_running_tasks(tasks, running_tasks)
            )
        ],
    }
