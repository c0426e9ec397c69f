"""Fetches the inputs of tasks with `resources`, and starts them once their resources are free."""

from collections.abc import Callable

from caravel.worker.scheduling.inputs import InputRequests
from caravel.worker.scheduling.quotas import QuotaThrottle
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.tasks import DEFERRED, QUEUED, RUNNABLE, LocalTask

# Beyond the tasks that can start, this many per unit of a resource fetch their inputs.
PREFETCHED_TASKS_PER_UNIT = 2


class ResourceStarter:
    """A resource is scarcer than a slot, so a task whose resources are free gets the next slot."""

    def __init__(
        self,
        state: WorkerState,
        inputs: InputRequests,
        quotas: QuotaThrottle,
        start_task: Callable[[LocalTask], None],
        has_slots_for: Callable[[LocalTask], bool],
    ) -> None:
        self._state = state
        self._inputs = inputs
        self._quotas = quotas
        self._start_task = start_task
        self._has_slots_for = has_slots_for

    def start_tasks(self) -> LocalTask | None:
        """Return the task that waits for slots or memory, which no other task may then take."""
        state = self._state
        while task := self._find_startable_task():
            if self._would_starve_queue(task):
                return None
            if (
                not self._has_slots_for(task)
                or task.spec.template.memory_size > state.unreserved_memory_size
            ):
                return task
            self._start_task(task)
        return None

    def _find_startable_task(self) -> LocalTask | None:
        """Fetch for the first tasks. A later queue gets only the units that they would leave."""
        state, resources = self._state, self._state.resources
        totals, remaining_counts = dict(resources.available), resources.free_counts.copy()
        max_task_count = (1 + PREFETCHED_TASKS_PER_UNIT) * state.slot_count
        startable_task = None
        for tasks in resources.list_queues():
            if not self._quotas.can_start(tasks[0]):
                continue
            required = tasks[0].spec.template.resources
            is_free = all(count <= remaining_counts[name] for name, count in required)
            index = 0
            while index < min(len(tasks), max_task_count):
                task = tasks[index]
                shortage = max([(n - remaining_counts[x]) / totals[x] for x, n in required])
                if shortage > PREFETCHED_TASKS_PER_UNIT:
                    break
                if task.state is QUEUED and (
                    (shortage <= 0 and not index) or self._inputs.can_prefetch(task, True)
                ):
                    if not state.admit_task_in_order(task):
                        state.set_task_state(task, DEFERRED)
                        continue
                    self._inputs.fetch_inputs(task)
                if is_free and task.state is RUNNABLE and self._quotas.can_start(task):
                    startable_task = startable_task or task
                for name, count in required:
                    remaining_counts[name] -= count
                index += 1
        return startable_task

    def _would_starve_queue(self, task: LocalTask) -> bool:
        """Return whether tasks with resources would leave too few slots for a more urgent run."""
        state = self._state
        first_task = state.queue.get_first_task()
        if first_task is None or not first_task.run.is_more_urgent_than(task.run):
            return False
        held_count = sum([item.slot_count for item in state.resources.holders])
        return held_count + task.slot_count + first_task.slot_count > state.slot_count
