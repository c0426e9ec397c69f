"""Where a run's time went, along the chain of tasks that determined its end."""

from collections.abc import Sequence
from typing import Literal, get_args

import msgspec

from caravel.protocol.client_messages import RunInfo, RunningTask, TaskInfo

Phase = Literal["submit", "queue", "fetch", "execute", "commit", "recovery"]


class PathSegment(msgspec.Struct, frozen=True):
    task_index: int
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

    The path ends at the longest-running of `running_tasks`, or else at the last commit.
    """
    last_indices = [task.index for task in _select_uncommitted(tasks, running_tasks)[:1]]
    tasks = merge_running_tasks(tasks, running_tasks)
    path = _follow_last_inputs(tasks, [tasks[index] for index in last_indices] or tasks)
    segments = []
    phase_durations_s: dict[Phase, float] = dict.fromkeys(get_args(Phase), 0.0)
    cursor = info.submitted_at
    for task in path:
        for phase, end_time in _list_phase_ends(task, tasks):
            # Worker and store clocks may differ; clamping keeps every phase between two commits.
            end_time = min(end_time, _get_commit_time(task))
            if end_time > cursor:
                segments.append(PathSegment(task.index, phase, cursor, end_time - cursor))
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
        )
    return merged_tasks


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


def _follow_last_inputs(
    tasks: Sequence[TaskInfo], candidates: Sequence[TaskInfo]
) -> list[TaskInfo]:
    path = []
    # A task without `started_at` did not commit, or a retry reused its output.
    while executed_tasks := [task for task in candidates if task.started_at is not None]:
        last_task = max(executed_tasks, key=lambda task: (task.commit_index or 0, task.finished_at))
        path.append(last_task)
        candidates = [tasks[input_index] for input_index in last_task.inputs]
    return path[::-1]


def _list_phase_ends(task: TaskInfo, tasks: Sequence[TaskInfo]) -> list[tuple[Phase, float]]:
    assert task.started_at is not None and task.finished_at is not None
    phase_ends: list[tuple[Phase, float]] = []
    if not task.inputs:
        # The submission ends when any task starts; a root that waits longer waits for a slot.
        first_start = min(_get_fetch_start(other) for other in tasks if other.started_at)
        phase_ends.append(("recovery" if _was_repeated(task) else "submit", first_start))
    has_restored_input = any(tasks[input_index].restore_count for input_index in task.inputs)
    wait_phase: Phase = "recovery" if _was_repeated(task) or has_restored_input else "queue"
    return [
        *phase_ends,
        (wait_phase, _get_fetch_start(task)),
        ("fetch", task.started_at),
        ("execute", task.finished_at),
        ("commit", _get_commit_time(task)),
    ]


def _get_commit_time(task: TaskInfo) -> float:
    assert task.committed_at is not None
    return task.committed_at


def _get_fetch_start(task: TaskInfo) -> float:
    assert task.started_at is not None
    return task.started_at - (task.fetch_s or 0.0)


def _was_repeated(task: TaskInfo) -> bool:
    return task.loss_count > 0 or task.attempts > 1
