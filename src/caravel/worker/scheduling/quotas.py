"""Keeps each run with a quota within the slots that its shard has granted to this worker."""

import itertools
import math
from collections.abc import Iterator

from caravel.protocol.quotas import SlotDemand, SlotGrant
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.inputs import InputRequests
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.tasks import QUEUED, LocalRun, LocalTask

# Other runs change `startable_count` with each of their tasks, so it is reported this often.
REFRESH_INTERVAL_S = 0.1
PREFETCHED_TASKS_PER_GRANTED_SLOT = 0.5


def _count_quota_slots(task: LocalTask) -> int:
    """A task that is wider than a lowered quota takes all of it."""
    return min(task.spec.template.cpu_count, task.run.max_slots)


class QuotaThrottle:
    """A throttled run is outside the queue's order, so it delays no other run and does not move."""

    def __init__(self, state: WorkerState, host: SchedulerHost, inputs: InputRequests) -> None:
        self._state = state
        self._host = host
        self._inputs = inputs
        self._demands: dict[LocalRun, SlotDemand] = {}  # The last reports, unless they are empty.
        self._has_timer = False

    def can_start(self, task: LocalTask) -> bool:
        if not task.run.max_slots:
            return True
        running_count = sum(map(_count_quota_slots, self._list_running_tasks(task.run)))
        return running_count + _count_quota_slots(task) <= task.run.granted_slot_count

    def handle_grant(self, grant: SlotGrant) -> None:
        if run := self._state.runs.get(grant.run_id):
            run.granted_slot_count, run.grant_number = grant.slot_count, grant.sequence_number
            self._demands.setdefault(run, SlotDemand(run.run_id))  # So even 0 is confirmed.
            self._state.changed_quota_runs[run] = None

    def handle_connect(self, shard_index: int) -> None:
        """The leader may have given the slots of the previous connection to other workers."""
        for run in self._state.runs_by_shard[shard_index].values():
            run.granted_slot_count = run.grant_number = 0
            if self._demands.pop(run, None):
                self._state.changed_quota_runs[run] = None
                self._report_demand(run)

    def update_throttles(self) -> None:
        """Call this before a task is taken from a queue."""
        state = self._state
        for run in state.changed_quota_runs:
            state.queue.set_throttled(run, bool(run.max_slots) and self._must_throttle(run))

    def report_demands(self) -> None:
        """Call this once the tasks that can start have started."""
        state = self._state
        self.update_throttles()
        for run in list(state.changed_quota_runs):
            self._report_demand(run)
            if run.is_throttled and not run.is_suspended:
                self._prefetch_inputs(run)
        state.changed_quota_runs.clear()

    def _list_running_tasks(self, run: LocalRun) -> list[LocalTask]:
        """A suspended task keeps its part of the grant, so that it can resume at any time."""
        tasks = *self._state.slot_holders, *self._state.suspended_tasks
        return [task for task in tasks if task.run is run]

    def _must_throttle(self, run: LocalRun) -> bool:
        """A task that would not fit the worker either waits for a slot, and so may move."""
        if not run.queued_tasks:
            return run.is_throttled
        task, running_tasks = run.queued_tasks[0], self._list_running_tasks(run)
        slot_count = task.slot_count + sum([item.slot_count for item in running_tasks])
        return slot_count <= self._state.slot_count and not self.can_start(task)

    def _prefetch_inputs(self, run: LocalRun) -> None:
        count = math.ceil(PREFETCHED_TASKS_PER_GRANTED_SLOT * run.granted_slot_count)
        for task in list(itertools.islice(run.queued_tasks, count)):
            if (
                task.state is QUEUED
                and self._inputs.can_prefetch(task, True)
                and self._state.admit_task_in_order(task)
            ):
                self._inputs.fetch_inputs(task)

    def _iterate_next_tasks(self, run: LocalRun) -> Iterator[tuple[LocalTask, bool]]:
        """Yield the queued tasks in the order of their starts, and if their resources are free."""
        resources, blocked_tasks = self._state.resources, []
        free_counts = resources.free_counts.copy()
        for tasks in resources.list_queues() if resources.task_count else ():
            for task in tasks if tasks[0].run is run else ():
                required = task.spec.template.resources
                if any(count > free_counts[name] for name, count in required):
                    blocked_tasks.append(task)
                    break
                free_counts.update([(name, free_counts[name] - count) for name, count in required])
                yield task, True
        yield from zip(run.queued_tasks, itertools.repeat(True))
        yield from zip(blocked_tasks[:1], itertools.repeat(False))

    def _measure_demand(self, run: LocalRun) -> SlotDemand:
        state, running_tasks = self._state, self._list_running_tasks(run)
        slot_counts = list(map(_count_quota_slots, running_tasks))
        running_count = startable_count = sum(slot_counts)
        capacity = state.slot_count - sum([task.slot_count for task in running_tasks])
        # The team's other runs would free their slots if this one got their grants.
        free_count = state.free_slot_count + sum(
            [x.cpu_count for x in state.slot_holders if x.run.team == run.team and x.run is not run]
        )
        for task, has_resources in self._iterate_next_tasks(run):
            if (capacity := capacity - task.slot_count) < 0:
                break
            slot_counts.append(_count_quota_slots(task))
            if (free_count := free_count - task.cpu_count) >= 0 and has_resources:
                startable_count += slot_counts[-1]
        totals = itertools.accumulate(slot_counts, initial=0)
        usable_count = max([total for total in totals if total <= run.granted_slot_count])
        return SlotDemand(
            run.run_id, run.grant_number, usable_count, slot_counts, running_count, startable_count
        )

    def _report_demand(self, run: LocalRun) -> None:
        """The report returns the granted slots that no task can use."""
        empty_demand = SlotDemand(run.run_id, run.grant_number)
        demand = self._measure_demand(run) if run.max_slots else empty_demand
        previous_demand = self._demands.pop(run, empty_demand)
        if demand != previous_demand or demand.granted_count != run.granted_slot_count:
            self._host.send_to_store(run.shard_index, demand)
        run.granted_slot_count = demand.granted_count
        if demand.slot_counts:
            self._demands[run] = demand
            self._schedule_refresh()

    def _schedule_refresh(self) -> None:
        if not self._has_timer:
            self._has_timer = True
            self._host.call_later(REFRESH_INTERVAL_S, self._refresh_demands)

    def _refresh_demands(self) -> None:
        self._has_timer = False
        for run in list(self._demands):
            if self._state.runs.get(run.run_id) is run:
                self._report_demand(run)
            else:
                del self._demands[run]
