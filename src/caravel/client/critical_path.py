"""Where a run's time went, along the chain of tasks that determined its end."""

import math
import time
from collections.abc import Iterator, Sequence
from typing import Literal, get_args

import msgspec

from caravel.protocol.client_messages import RunInfo, RunningTask, TaskInfo

Phase = Literal[
    "execute", "suspended", "queue", "fetch", "load", "save", "commit", "recovery", "uncommitted"
]


class PathSegment(msgspec.Struct, frozen=True):
    task_index: int | None  # None for the end of a cancelled run.
    phase: Phase
    started_at: float
    duration_s: float


class CriticalPath(msgspec.Struct, frozen=True):
    """`segments` are contiguous from the submission on, so the phases add up to `duration_s`."""

    task_indices: list[int]
    segments: list[PathSegment]
    phase_durations_s: dict[Phase, float]
    duration_s: float


def find_critical_path(
    info: RunInfo, tasks: Sequence[TaskInfo], running_tasks: Sequence[RunningTask] = ()
) -> CriticalPath:
    """Analyze the result of `Run.list_tasks`.

    The path ends at the task that has run longest, or failed the run, or waited longest. Without
    any of those, it ends at the last commit.
    """
    last_task = _find_last_task(info, tasks, running_tasks)
    tasks = merge_running_tasks(tasks, running_tasks)
    path = _follow_last_inputs(tasks, last_task and tasks[last_task.index])
    segments = []
    phase_durations_s: dict[Phase, float] = dict.fromkeys(get_args(Phase), 0.0)
    cursor = info.submitted_at
    for task_index, phase, end_time in _list_phase_ends(info, tasks, path):
        if end_time > cursor:
            segments.append(PathSegment(task_index, phase, cursor, end_time - cursor))
            phase_durations_s[phase] += end_time - cursor
            cursor = end_time
    task_indices = [task.index for task in path]
    return CriticalPath(task_indices, segments, phase_durations_s, cursor - info.submitted_at)


def merge_running_tasks(
    tasks: Sequence[TaskInfo], running_tasks: Sequence[RunningTask]
) -> list[TaskInfo]:
    """Return `tasks` as if each of `running_tasks` had committed when it was reported."""
    merged_tasks = list(tasks)
    for task in _select_uncommitted(tasks, running_tasks):
        reported_at = task.started_at + task.elapsed_s
        merged_tasks[task.index] = msgspec.structs.replace(
            tasks[task.index],
            worker=task.worker,
            attempts=tasks[task.index].attempts + 1,
            started_at=task.started_at,
            finished_at=reported_at,
            committed_at=reported_at,
            suspended_s=task.suspended_s,
        )
    return merged_tasks


def get_execution_time(task: TaskInfo) -> float | None:
    """Return None unless the task executed in its own run. A retry has the original's times."""
    if task.is_reused or task.started_at is None or task.finished_at is None:
        return None
    return task.finished_at - task.started_at - task.suspended_s


def _select_uncommitted(
    tasks: Sequence[TaskInfo], running_tasks: Sequence[RunningTask]
) -> list[RunningTask]:
    """The two lists are read at different times, so keep only what `tasks` has as ready."""
    return [
        task
        for task in running_tasks
        if task.index < len(tasks)
        and tasks[task.index].digest is None
        and all(tasks[index].digest is not None for index in tasks[task.index].inputs)
    ]


def _is_cancelled(info: RunInfo) -> bool:
    return info.failure is not None and info.failure.task_index is None


def _find_last_task(
    info: RunInfo, tasks: Sequence[TaskInfo], running_tasks: Sequence[RunningTask]
) -> TaskInfo | None:
    if running_tasks := _select_uncommitted(tasks, running_tasks):
        return tasks[running_tasks[0].index]
    if _is_cancelled(info) and (
        stopped_tasks := [task for task in tasks if task.stopped_attempt_at]
    ):
        return min(stopped_tasks, key=lambda task: task.stopped_attempt_at or 0.0)
    if info.finished_at is None or _is_cancelled(info):
        ready_tasks = [task for task in tasks if task.ready_at is not None and task.digest is None]
        if ready_tasks:
            return min(ready_tasks, key=lambda task: task.ready_at or 0.0)
    last_task = _find_last_execution(tasks, tasks)
    if info.failure and (index := info.failure.task_index) is not None:
        # With `finish_branches`, the run can end with a commit instead.
        ends_with_commit = last_task is not None and last_task.committed_at == info.finished_at
        if info.finished_at is not None and not ends_with_commit:
            return tasks[index]
    return last_task


def _find_last_execution(
    tasks: Sequence[TaskInfo], candidates: Sequence[TaskInfo]
) -> TaskInfo | None:
    # A reused task of a returned graph commits with the task that returned the graph.
    parents = [
        tasks[x.parent_index] for x in candidates if x.is_reused and x.parent_index is not None
    ]
    executed_tasks = [x for x in (*candidates, *parents) if get_execution_time(x) is not None]
    return max(executed_tasks, key=lambda x: (x.commit_index or 0, x.finished_at), default=None)


def _follow_last_inputs(tasks: Sequence[TaskInfo], task: TaskInfo | None) -> list[TaskInfo]:
    path = []
    while task is not None:
        path.append(task)
        task = _find_last_execution(tasks, [tasks[index] for index in task.inputs])
    return path[::-1]


def _list_phase_ends(
    info: RunInfo, tasks: Sequence[TaskInfo], path: Sequence[TaskInfo]
) -> Iterator[tuple[int | None, Phase, float]]:
    for task in path:
        is_repeated = task.loss_count > 0 or task.attempts > (task.started_at is not None)
        is_repeated |= bool(task.stalled_s)
        has_restored_input = any(tasks[index].restore_count for index in task.inputs)
        wait_phase: Phase = "recovery" if is_repeated or has_restored_input else "queue"
        if task.first_attempt_at is not None and not has_restored_input:
            # Nothing records when a lost attempt started, but it ran no longer than a whole one.
            max_lost_s = (get_execution_time(task) or math.inf) if task.loss_count else 0.0
            yield task.index, "queue", task.first_attempt_at - max_lost_s
        if task.started_at is None or task.finished_at is None or task.committed_at is None:
            if info.finished_at is None:
                yield task.index, wait_phase, time.time()
            else:
                if _is_cancelled(info):
                    start_time = task.stopped_attempt_at or math.inf
                    yield task.index, wait_phase, min(start_time, info.finished_at)
                yield task.index, "uncommitted", info.finished_at
            return
        load_start_time = task.started_at - (task.load_s or 0.0)
        phase_ends: dict[Phase, float] = {
            wait_phase: load_start_time - (task.fetch_s or 0.0),
            "fetch": load_start_time,
            "load": task.started_at,
            "execute": task.finished_at - task.suspended_s,
            "suspended": task.finished_at,  # Only the total is recorded, so it is placed last.
            "save" if task.is_stored else "commit": task.committed_at,
        }
        for phase, end_time in phase_ends.items():
            # Worker and store clocks may differ; clamping keeps every phase between two commits.
            yield task.index, phase, min(end_time, task.committed_at)
    if info.finished_at is not None:
        # A completed run may have waited for a restore.
        yield None, "uncommitted" if info.failure else "recovery", info.finished_at
