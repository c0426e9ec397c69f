"""A worker's counted resources, and the tasks that hold them or wait for them.

These tasks are not in the `TaskQueue`, so a backlog for one GPU keeps no other task from a slot.
"""

import math
from collections import defaultdict, deque
from collections.abc import Iterator

from caravel.protocol.limits import MAX_REPORTED_BACKLOG_COUNT
from caravel.protocol.placement import URGENCY_MARGIN, Backlog
from caravel.protocol.resources import DEFAULT_POOL, Resources
from caravel.worker.scheduling.queue import get_task_order, insert_sorted, remove_sorted
from caravel.worker.scheduling.tasks import SLOT_STATES, UPLOADING, LocalRun, LocalTask, TaskState


class ResourceQueue:
    def __init__(self, pool: str = DEFAULT_POOL, available: Resources = ()) -> None:
        self.pool = pool
        self.available = available
        self.free_counts = dict(available)
        self.holders: dict[LocalTask, None] = {}
        self.task_count = 0  # Of the queued tasks.
        self._queues: dict[tuple[LocalRun, Resources], deque[LocalTask]] = {}
        self._last_run_id = ""  # Of the task that started last.

    def add_task(self, task: LocalTask) -> None:
        self.task_count += 1
        tasks = self._queues.setdefault((task.run, task.spec.template.resources), deque())
        insert_sorted(tasks, task, get_task_order)

    def remove_task(self, task: LocalTask) -> None:
        self.task_count -= 1
        key = task.run, task.spec.template.resources
        remove_sorted(self._queues[key], task, get_task_order)
        if not self._queues[key]:
            del self._queues[key]

    def update_holder(self, task: LocalTask, state: TaskState) -> None:
        """A function that gives up its slots to wait for a run still uses its resources."""
        was_holder = task in self.holders
        is_waiting = was_holder and state is UPLOADING and task.run_wait_at > -math.inf
        if (state in SLOT_STATES or is_waiting) == was_holder:
            return
        if was_holder:
            del self.holders[task]
        else:
            self.holders[task] = None
            self._last_run_id = task.run.run_id
        for name, count in task.spec.template.resources:
            self.free_counts[name] += count if was_holder else -count

    def list_queues(self) -> list[deque[LocalTask]]:
        """Return one queue for each run and set of resources, in the order of a `TaskQueue`.

        A change of run may load another model, so only a clearly more urgent run causes one.
        """

        def get_order(tasks: deque[LocalTask]) -> tuple[float, int, tuple[bool, float, int]]:
            run = tasks[0].run
            lead = URGENCY_MARGIN if run.run_id == self._last_run_id else 0.0
            return run.urgency_key - lead, run.sequence_number, tasks[0].order

        queues = [tasks for (run, _), tasks in self._queues.items() if not run.is_suspended]
        if len(queues) < 2:
            return queues
        queues.sort(key=get_order)
        queues_by_user = defaultdict[str, deque[deque[LocalTask]]](deque)
        for tasks in sorted(queues, key=lambda tasks: -tasks[0].run.priority):
            queues_by_user[tasks[0].run.user].append(tasks)
        return [queues_by_user[tasks[0].run.user].popleft() for tasks in queues]

    def iterate_first_tasks(self) -> Iterator[LocalTask]:
        return (tasks[0] for tasks in self.list_queues())

    def list_busy_resources(self) -> Resources:
        counts = ((name, count - self.free_counts[name]) for name, count in self.available)
        return tuple(item for item in counts if item[1])

    def measure_backlogs(self, now: float) -> dict[str, list[Backlog]]:
        """Return `Load.resource_backlogs`."""
        backlogs = defaultdict[str, list[Backlog]](list)

        def add_backlog(
            task: LocalTask, urgency_key: float, task_count: int, work_s: float
        ) -> None:
            for name, count in task.spec.template.resources:
                items = backlogs[name]
                if not items or (
                    items[-1].urgency_key != urgency_key and len(items) < MAX_REPORTED_BACKLOG_COUNT
                ):
                    items.append(Backlog(urgency_key, 0, 0.0))
                items[-1].slot_count += count * task_count
                items[-1].work_s += count * work_s

        for task in self.holders:
            # A late task probably runs as long again.
            remaining_s = abs(task.estimate.duration_s - (now - task.started_at))
            add_backlog(task, -math.inf, 1, remaining_s + task.spec.group.later_s)
        for tasks in self.list_queues():
            work_s = len(tasks) * (estimate_chain_s(tasks[0]) + estimate_chain_s(tasks[-1])) / 2
            add_backlog(tasks[0], tasks[0].run.urgency_key, len(tasks), work_s)
        return dict(backlogs)

    def validate_invariants(self, queued_tasks: set[LocalTask]) -> None:
        assert self.task_count == len(queued_tasks)
        assert {task for tasks in self._queues.values() for task in tasks} == queued_tasks
        for name, count in self.available:
            held_counts = [dict(x.spec.template.resources).get(name, 0) for x in self.holders]
            assert 0 <= self.free_counts[name] == count - sum(held_counts)


def estimate_chain_s(task: LocalTask) -> float:
    return task.estimate.duration_s + task.spec.group.later_s
