"""Suspends long tasks so that urgent ones get their slots, and resumes them."""

import itertools
from collections.abc import Callable, Iterable

from caravel.protocol.placement import SuspensionRequest
from caravel.protocol.suspensions import is_offer_usable
from caravel.worker.scheduling.heartbeats import HEARTBEAT_INTERVAL_S
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.inputs import InputRequests
from caravel.worker.scheduling.quotas import QuotaThrottle
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.suspension_policy import (
    CREDIT_MARGIN_S,
    MAX_SUSPENSION_S,
    MIN_REMAINING_S,
    build_offer,
    build_request,
    compute_credit_s,
    is_suspendable,
    list_long_tasks,
    must_return_slots,
)
from caravel.worker.scheduling.tasks import (
    DEFERRED,
    QUEUED,
    RUNNABLE,
    RUNNING,
    SUSPENDED,
    LocalTask,
)

MAX_SCANNED_RUN_COUNT = 8
MAX_SUSPENDED_SLOT_FACTOR = 2  # Displaced tasks may have as many slots as the worker.
# After the runner has refused to suspend a task, it is asked again with exponential backoff.
MIN_RETRY_DELAY_S = 0.25
MAX_RETRY_DELAY_S = 16.0
START_SPREAD_S = 0.02  # One check covers the tasks that started within this time.


def _count_cpus(tasks: Iterable[LocalTask]) -> int:
    return sum([task.cpu_count for task in tasks])


def _select_tasks(candidates: list[LocalTask], cpu_count: int) -> list[LocalTask] | None:
    """Return the shortest prefix of `candidates` that has `cpu_count` slots, if there is one."""
    tasks = []
    for task in candidates:
        if cpu_count <= 0:
            break
        tasks.append(task)
        cpu_count -= task.cpu_count
    return tasks if cpu_count <= 0 else None


class Suspender:
    """A task keeps its slots until the runner reports that all its processes have stopped."""

    def __init__(
        self,
        state: WorkerState,
        host: SchedulerHost,
        runner: Runner,
        inputs: InputRequests,
        quotas: QuotaThrottle,
        start_task: Callable[[LocalTask], None],
    ) -> None:
        self._state = state
        self._host = host
        self._runner = runner
        self._inputs = inputs
        self._quotas = quotas
        self._start_task = start_task
        self._claimant: LocalTask | None = None  # The suspended task for which others stop.

    def has_slots_for(self, task: LocalTask) -> bool:
        owed_count = self._count_owed_slots(task) if self._state.suspended_tasks else 0
        return task.cpu_count + owed_count <= self._state.free_slot_count

    def _count_owed_slots(self, task: LocalTask, is_suspending: bool = False) -> int:
        """Return the slots that suspended tasks get before the queued `task` gets any."""
        now, request = self._host.get_time(), build_request(task)
        tasks = self._state.suspended_tasks
        owed_tasks = [
            x for x in tasks if x is self._claimant or not self._may_suspend(request, x, now)
        ]
        if is_suspending or len(owed_tasks) < len(tasks):
            # The slots that `task` has by a suspension would otherwise not be free at all.
            owed_tasks = [x for x in owed_tasks if not x.is_displaced or x is self._claimant]
        return _count_cpus(owed_tasks)

    def reassign_slots(self, blocked_task: LocalTask | None) -> None:
        """Call this once no queued task can take a free slot. `blocked_task` has `resources`."""
        state = self._state
        if state.queue.first_runs or blocked_task:
            now = self._host.get_time()
            if (long_tasks := list_long_tasks(state, now)) or state.suspended_tasks:
                runs = itertools.islice(state.queue.iterate_runs(), MAX_SCANNED_RUN_COUNT)
                queues = [list(itertools.islice(x.queued_tasks, state.slot_count)) for x in runs]
                if blocked_task:
                    queues.insert(0, [blocked_task])
                self._serve_urgent_tasks(queues, long_tasks, now)
        if state.suspended_tasks:
            self._resume_tasks()

    def schedule_check(self, on_change: Callable[[], None]) -> None:
        """Call this at each tick. No event marks the time at which a running task becomes long."""
        state, now = self._state, self._host.get_time()

        def check_tasks() -> None:
            if state.queue.first_runs and list_long_tasks(state, self._host.get_time()):
                on_change()

        delays_s = [task.started_at + MIN_REMAINING_S - now for task in state.slot_holders]
        if delays_s := [delay_s for delay_s in delays_s if 0 < delay_s < HEARTBEAT_INTERVAL_S]:
            self._host.call_later(min(delays_s) + START_SPREAD_S, check_tasks)

    def handle_result(self, task: LocalTask, is_suspended: bool) -> None:
        state, now = self._state, self._host.get_time()
        credit_s = state.stopping_tasks.pop(task, 0.0)
        if is_suspended and task.state is RUNNING:
            task.suspended_at, task.resume_due_at = now, now + credit_s
            task.retry_delay_s = 0.0
            state.set_task_state(task, SUSPENDED)
        elif is_suspended:
            self._runner.resume_task(task.spec)
        else:
            delay_s = max(2 * task.retry_delay_s, MIN_RETRY_DELAY_S)
            task.retry_delay_s = min(delay_s, MAX_RETRY_DELAY_S)
            task.suspendable_at = now + task.retry_delay_s
            if task.state is SUSPENDED:
                self._mark_running(task, now)

    def _may_suspend(self, request: SuspensionRequest, task: LocalTask, now: float) -> bool:
        return is_offer_usable(build_offer(self._state, task, now), request)

    def _sort_candidates(self, tasks: list[LocalTask], now: float) -> list[LocalTask]:
        """The least urgent run goes first, and within it the task with the most credit."""
        return sorted(
            [task for task in tasks if task not in self._state.stopping_tasks],
            key=lambda x: (-x.run.urgency_key, x.run.priority, -compute_credit_s(x, now)),
        )

    def _serve_urgent_tasks(
        self, queues: list[list[LocalTask]], long_tasks: list[LocalTask], now: float
    ) -> None:
        state = self._state
        candidates = self._sort_candidates(long_tasks, now)
        # What remains once the earlier tasks of this scan have started.
        spare_count = state.free_slot_count + _count_cpus(state.stopping_tasks)
        spare_size = state.unreserved_memory_size
        for queue in queues:
            for task in queue:
                request = build_request(task)
                usable_tasks = [x for x in candidates if self._may_suspend(request, x, now)]
                suspended_count = _count_cpus(state.suspended_tasks)
                may_borrow = self._count_owed_slots(task) < suspended_count
                owed_count = self._count_owed_slots(task, is_suspending=True)
                victims = _select_tasks(usable_tasks, task.cpu_count + owed_count - spare_count)
                if (
                    victims is None
                    or request.memory_size > spare_size
                    or not (usable_tasks or may_borrow)
                    or suspended_count + _count_cpus([*state.stopping_tasks, *victims])
                    > MAX_SUSPENDED_SLOT_FACTOR * state.slot_count
                ):
                    break
                if not (self._quotas.can_start(task) and self._admit_task(task)):
                    break
                candidates = [item for item in candidates if item not in victims]
                spare_count += _count_cpus(victims) - task.cpu_count
                spare_size -= request.memory_size
                if task.state is not RUNNABLE:
                    continue
                for victim in victims:
                    self._stop_task(victim, is_displaced=False)
                if may_borrow and task.cpu_count + owed_count <= state.free_slot_count:
                    self._start_task(task)

    def _admit_task(self, task: LocalTask) -> bool:
        """Fetch the inputs of `task`, or return False if its output must wait for memory."""
        if task.state is QUEUED:
            if not self._state.admit_task_in_order(task):
                self._state.set_task_state(task, DEFERRED)
                return False
            self._inputs.fetch_inputs(task)
        return True

    def _resume_tasks(self) -> None:
        state, now = self._state, self._host.get_time()
        claimant = self._claimant
        if not state.stopping_tasks:
            self._claimant = None
        for task in sorted(
            state.suspended_tasks,
            key=lambda x: (x is not claimant, x.is_displaced, x.resume_due_at),
        ):
            is_due, fits = now >= task.resume_due_at, task.cpu_count <= state.free_slot_count
            # A task with several `cpus` needs the free slots until its other victims have stopped.
            if state.stopping_tasks and not (is_due and fits):
                continue
            # If no task can be stopped for a due one, it shares the cores until a task ends.
            if fits or (not self._reclaim_slots(task, now) and is_due):
                self._runner.resume_task(task.spec)
                self._mark_running(task, now)

    def _reclaim_slots(self, task: LocalTask, now: float) -> bool:
        """Stop running tasks for the suspended `task`, or return False if too few qualify."""
        state = self._state
        candidates = borrowers = [
            holder
            for holder in state.slot_holders
            if must_return_slots(holder, task, now) and is_suspendable(holder, now)
        ]
        if now >= task.resume_due_at:
            candidates = borrowers + [
                holder
                for holder in self._sort_candidates(list_long_tasks(state, now), now)
                if holder not in borrowers and compute_credit_s(holder, now) > CREDIT_MARGIN_S
            ]
        if victims := _select_tasks(candidates, task.cpu_count - state.free_slot_count):
            self._claimant = task
            for victim in victims:
                self._stop_task(victim, is_displaced=victim in borrowers)
        return bool(victims)

    def _stop_task(self, task: LocalTask, is_displaced: bool) -> None:
        credit_s = compute_credit_s(task, self._host.get_time())
        self._state.stopping_tasks[task] = MAX_SUSPENSION_S if is_displaced else credit_s
        task.is_displaced = is_displaced
        self._runner.suspend_task(task.spec)

    def _mark_running(self, task: LocalTask, now: float) -> None:
        duration_s = now - task.suspended_at
        task.suspended_s += duration_s
        task.started_at += duration_s
        self._state.set_task_state(task, RUNNING)
