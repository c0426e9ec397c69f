"""The order in which a worker starts its tasks."""

import heapq
from bisect import bisect_left, insort
from collections import deque
from collections.abc import Callable, Iterator
from operator import attrgetter
from typing import Any, TypeVar

from caravel.worker.scheduling.tasks import LocalRun, LocalTask

T = TypeVar("T")

# Lost work is rare and already late, so it precedes runs whose key is lower by up to this much.
RECOVERY_LEAD = 4.0
MAX_LEADING_TASK_COUNT = 8  # The rest of a lost queue would have waited anyway.

get_task_order = attrgetter("order")
_get_urgency_order = attrgetter("urgency_key", "sequence_number")


def _get_priority_order(run: LocalRun) -> tuple[int, float, int]:
    return -run.priority, run.own_urgency_key, run.sequence_number


def insert_sorted(items: deque[T] | list[T], item: T, key: Callable[[T], Any]) -> None:
    if not items or key(items[-1]) < key(item):
        items.append(item)
    else:
        insort(items, item, key=key)


def remove_sorted(items: deque[T] | list[T], item: T, key: Callable[[T], Any]) -> None:
    del items[0 if items[0] is item else bisect_left(items, key(item), key=key)]


class TaskQueue:
    """Runs in order of urgency, except that a user's own runs follow their priorities first."""

    def __init__(self) -> None:
        self.task_count = 0  # Without those of throttled runs.
        self.first_runs: list[LocalRun] = []  # Of each user, in order of urgency.
        self.recovery_tasks: dict[LocalTask, None] = {}  # Those that may precede other runs.
        self._runs_by_user: dict[str, list[LocalRun]] = {}

    def add_task(self, task: LocalTask) -> None:
        run = task.run
        self.task_count += not run.is_throttled
        if task.spec.is_recovery and len(self.recovery_tasks) < MAX_LEADING_TASK_COUNT:
            self.recovery_tasks[task] = None
        run.queued_slot_count += task.slot_count
        insert_sorted(run.queued_tasks, task, get_task_order)
        if len(run.queued_tasks) == 1:
            self.attach_run(run)

    def remove_task(self, task: LocalTask) -> None:
        run = task.run
        self.task_count -= not run.is_throttled
        if self.recovery_tasks:
            self.recovery_tasks.pop(task, None)
        run.queued_slot_count -= task.slot_count
        if len(run.queued_tasks) == 1:
            self.detach_run(run)
        if run.queued_tasks[0] is task:
            run.queued_tasks.popleft()
        else:
            remove_sorted(run.queued_tasks, task, get_task_order)

    def set_throttled(self, run: LocalRun, is_throttled: bool) -> None:
        if is_throttled != run.is_throttled:
            self.detach_run(run)
            run.is_throttled = is_throttled
            self.task_count += -len(run.queued_tasks) if is_throttled else len(run.queued_tasks)
            self.attach_run(run)

    def attach_run(self, run: LocalRun) -> None:
        if run.is_suspended or run.is_throttled or not run.queued_tasks:
            return
        runs = self._runs_by_user.setdefault(run.user, [])
        insert_sorted(runs, run, _get_priority_order)
        if runs[0] is run:
            if len(runs) > 1:
                remove_sorted(self.first_runs, runs[1], _get_urgency_order)
            insert_sorted(self.first_runs, run, _get_urgency_order)

    def detach_run(self, run: LocalRun) -> None:
        """Take `run` out of the order, so that the fields that order it can change."""
        if run.is_suspended or run.is_throttled or not run.queued_tasks:
            return
        runs = self._runs_by_user[run.user]
        if runs[0] is run:
            remove_sorted(self.first_runs, run, _get_urgency_order)
            if len(runs) > 1:
                insert_sorted(self.first_runs, runs[1], _get_urgency_order)
        remove_sorted(runs, run, _get_priority_order)
        if not runs:
            del self._runs_by_user[run.user]

    def get_first_task(self) -> LocalTask | None:
        if self.recovery_tasks and (tasks := self.list_leading_tasks()):
            return tasks[0]
        return self.first_runs[0].queued_tasks[0] if self.first_runs else None

    def list_leading_tasks(self) -> list[LocalTask]:
        tasks = [x for x in self.recovery_tasks if not (x.run.is_suspended or x.run.is_throttled)]
        return [
            task
            for task in tasks
            if task.run.urgency_key - RECOVERY_LEAD <= self.first_runs[0].urgency_key
        ]

    def iterate_runs(self) -> Iterator[LocalRun]:
        """Merge the users' runs, in time proportional to the number that the caller reads."""
        next_runs: list[tuple[tuple[float, int], int, LocalRun]] = []
        first_runs, first_index = self.first_runs, 0
        while next_runs or first_index < len(first_runs):
            if first_index < len(first_runs) and not (
                next_runs and next_runs[0] < (_get_urgency_order(first_runs[first_index]),)
            ):
                position, run = 0, first_runs[first_index]
                first_index += 1
            else:
                _, position, run = heapq.heappop(next_runs)
            yield run
            for next_run in self._runs_by_user[run.user][position + 1 : position + 2]:
                heapq.heappush(next_runs, (_get_urgency_order(next_run), position + 1, next_run))

    def iterate_tasks(self) -> Iterator[LocalTask]:
        leading_tasks = self.list_leading_tasks() if self.recovery_tasks else ()
        yield from leading_tasks
        for run in self.iterate_runs():
            if leading_tasks:
                yield from (task for task in run.queued_tasks if task not in leading_tasks)
            else:
                yield from run.queued_tasks
