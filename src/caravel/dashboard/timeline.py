"""The parts of a run's page that are computed from all its tasks."""

import heapq
from typing import Any

from caravel.client.critical_path import get_execution_time
from caravel.client.formatting import convert_to_builtins
from caravel.client.reuse_summary import summarize_reuse
from caravel.client.run_analysis import RunAnalysis
from caravel.client.trace import assign_slots
from caravel.protocol.client_messages import TaskInfo
from caravel.protocol.identifiers import get_worker_address

MAX_TIMELINE_TASK_COUNT = 250_000
SLOWEST_TASK_COUNT = 10
RETRIED_TASK_COUNT = 20
MAX_REUSED_RANGE_COUNT = 20


def build_timeline(analysis: RunAnalysis) -> dict[str, Any]:
    info, tasks = analysis.info, analysis.tasks

    def describe_task(task: TaskInfo) -> dict[str, Any]:
        worker = task.worker and (
            analysis.worker_names.get(task.worker) or get_worker_address(task.worker)
        )
        return {"index": task.index, "name": task.name, "worker": worker}

    committed_tasks = (task for task in tasks if task.digest and get_execution_time(task))
    slowest_tasks = heapq.nlargest(
        SLOWEST_TASK_COUNT, committed_tasks, key=lambda task: get_execution_time(task) or 0.0
    )
    retried_tasks = [task for task in tasks if task.last_error and not task.is_reused]
    retried_tasks.sort(key=lambda task: task.digest is not None)
    return {
        "critical_task_indices": analysis.path.task_indices,
        "missing_shard_count": analysis.missing_shard_count,
        **convert_to_builtins(analysis.report),
        "reuse": _build_reuse_rows(analysis) if info.reused_count or info.reuse_of else [],
        "slowest_tasks": [
            describe_task(task) | {"duration": get_execution_time(task)} for task in slowest_tasks
        ],
        "retried_task_count": len(retried_tasks),
        "retried_tasks": [
            describe_task(task)
            | {"attempt": task.attempts, "last_error": task.last_error, "state": _get_state(task)}
            for task in retried_tasks[:RETRIED_TASK_COUNT]
        ],
        "executions": [
            describe_task(task)
            | {
                "slot": slot_index,
                "start": round(started_at - info.submitted_at, 6),
                "end": round(finished_at - info.submitted_at, 6),
                "is_running": task.commit_index is None,
            }
            for _, slot_index, started_at, finished_at, task in assign_slots(tasks)
        ],
    }


def build_omitted_timeline(task_count: int) -> dict[str, Any]:
    """Each refresh would list every task, which takes the leader and the dashboard many seconds."""
    finding = (
        f"The run has {task_count:,} tasks, and the dashboard analyzes up to "
        f"{MAX_TIMELINE_TASK_COUNT:,}. Use run.explain_time() or `caravel trace`."
    )
    names = "critical_task_indices", "reuse", "slowest_tasks", "retried_tasks", "executions"
    return {
        **{name: [] for name in names},
        **{name: {} for name in ("phase_durations_s", "function_durations_s")},
        **dict.fromkeys(("duration_s", "missing_shard_count", "retried_task_count"), 0),
        "findings": [finding],
    }


def _get_state(task: TaskInfo) -> str:
    if task.digest is not None:
        return "failed" if task.has_allowed_failure else "completed"
    return "failed" if task.started_at is None else "running"


def _build_reuse_rows(analysis: RunAnalysis) -> list[dict[str, Any]]:
    reused_tasks: dict[str, list[TaskInfo]] = {}
    for task in analysis.tasks:
        if task.is_reused:
            reused_tasks.setdefault(task.name, []).append(task)
    return [
        {
            "name": function.name,
            "task_count": function.task_count,
            "reused_count": function.reused_count,
            "reused_indices": _format_ranges([task.index for task in tasks]),
            "source_run_ids": sorted({task.reused_from for task in tasks if task.reused_from}),
            "reasons": [f"{x.task_count}: {x.describe_difference()}" for x in function.reasons],
        }
        for function in summarize_reuse(analysis.info, analysis.tasks)
        for tasks in [reused_tasks.get(function.name, [])]
    ]


def _format_ranges(indices: list[int]) -> str:
    """Return ascending `indices` as in `#0-3, #7`."""
    index_set = set(indices)
    starts = [index for index in indices if index - 1 not in index_set]
    ends = [index for index in indices if index + 1 not in index_set]
    texts = [f"#{x}" if x == y else f"#{x}-{y}" for x, y in zip(starts, ends, strict=True)]
    if len(texts) > MAX_REUSED_RANGE_COUNT:
        texts[MAX_REUSED_RANGE_COUNT:] = ["..."]
    return ", ".join(texts)
