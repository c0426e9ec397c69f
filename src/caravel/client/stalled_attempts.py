"""The finding of a run's report about an attempt that was far slower than its function's others."""

import statistics
from collections.abc import Sequence

from caravel.client.critical_path import CriticalPath, get_execution_time
from caravel.client.formatting import format_duration
from caravel.protocol.client_messages import TaskInfo
from caravel.protocol.late_attempt_messages import compute_late_duration_s

MIN_COMPARED_TASK_COUNT = 3


def describe_stalled_attempts(
    tasks: Sequence[TaskInfo], path: CriticalPath, min_delay_s: float
) -> str | None:
    """Describe the attempt that has delayed `path` most, unless by less than `min_delay_s`."""
    times_s = dict.fromkeys(path.task_indices, 0.0)
    for segment in path.segments:
        if segment.task_index is not None and (
            segment.phase == "execute"
            or (segment.phase == "recovery" and _has_stalled(tasks[segment.task_index]))
        ):
            times_s[segment.task_index] += segment.duration_s
    for index in sorted(times_s, key=times_s.__getitem__, reverse=True):
        if times_s[index] < min_delay_s:
            break
        if text := _describe_task(tasks, tasks[index], times_s[index], min_delay_s):
            return text
    return None


def _has_stalled(task: TaskInfo) -> bool:
    return bool(task.stalled_s) or (task.last_error or "").startswith(TimeoutError.__name__)


def _describe_task(
    tasks: Sequence[TaskInfo], task: TaskInfo, time_s: float, min_delay_s: float
) -> str | None:
    subject = f"Task {task.index} ({task.name})"
    if task.stalled_s:
        return f"{subject} stalled for {format_duration(task.stalled_s)}; its second attempt won."
    others = [x for x in tasks if x.name == task.name and x.digest and x.index != task.index]
    durations_s = sorted(filter(None, map(get_execution_time, others)))
    if len(durations_s) < MIN_COMPARED_TASK_COUNT:
        return None
    late_s, median_s = compute_late_duration_s(durations_s), statistics.median(durations_s)
    if time_s - late_s < min_delay_s:
        return None
    text = f"{subject} took {format_duration(time_s)}, and the function's others about "
    text += f"{format_duration(median_s)}."
    if task.second_attempt_count:
        return f"{text} A second attempt was no faster."
    if task.speculative is None:
        text += " If it stalled, speculative=True would repeat it on another machine."
    return text
