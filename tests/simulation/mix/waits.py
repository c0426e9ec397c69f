"""Divides a run's critical path by what its tasks waited for."""

from collections import Counter, defaultdict
from dataclasses import dataclass

from caravel.protocol.placement import URGENCY_MARGIN


@dataclass(slots=True)
class TaskTimes:
    """Of the worker that executed the task, except for `first_queued_at`."""

    run: object = None
    worker_id: str = ""
    group_index: int = 0
    urgency_key: float = 0.0  # At `queued_at`, and `started_key` is the one at `started_at`.
    started_key: float = 0.0
    first_queued_at: float = 0.0
    queued_at: float = 0.0
    fetched_at: float = 0.0  # The start of the fetch, which ends at `runnable_at`.
    runnable_at: float = 0.0
    started_at: float = 0.0
    executor_s: float = 0.0
    finished_at: float = 0.0


def group_tasks_by_worker(runs):
    tasks = defaultdict(list)
    for run in runs:
        for times in run.times:
            tasks[times.worker_id].append(times)
    return tasks


def classify_slot_holder(task, holder):
    if holder.run is task.run:
        return "own_group" if holder.group_index == task.group_index else "own_run"
    if holder.started_key > task.urgency_key + URGENCY_MARGIN:
        return "less_urgent"
    return "urgent_running" if holder.started_at < task.queued_at else "urgent_queued"


def divide_slot_wait(task, worker_tasks, slot_count):
    """Charge each second of the wait to the worker's slots in equal parts."""
    times_s = Counter()
    for start, end in [(task.queued_at, task.fetched_at), (task.runnable_at, task.started_at)]:
        times_s["free_slot"] += end - start
        for holder in worker_tasks:
            if holder.started_at < end and holder.finished_at > start:
                overlap_s = min(holder.finished_at, end) - max(holder.started_at, start)
                times_s[classify_slot_holder(task, holder)] += overlap_s / slot_count
                times_s["free_slot"] -= overlap_s / slot_count
    return times_s


def measure_critical_path(run, tasks_by_worker, slot_count):
    """Return the seconds outside functions by cause. `moved` is the wait on earlier owners."""

    def find_last_task(indices):
        return max(indices, key=lambda item: run.times[item].finished_at, default=None)

    index = find_last_task(range(len(run.shape)))
    times_s = Counter(save=run.finished_at - run.times[index].finished_at)
    while index is not None:
        task, index = run.times[index], find_last_task(run.shape[index])
        ready_at = run.submitted_at if index is None else run.times[index].finished_at
        times_s.update(
            fetch=task.runnable_at - task.fetched_at,
            executor=task.executor_s,
            messages=task.first_queued_at - ready_at,
            moved=task.queued_at - task.first_queued_at,
        )
        times_s.update(divide_slot_wait(task, tasks_by_worker[task.worker_id], slot_count))
    return times_s
