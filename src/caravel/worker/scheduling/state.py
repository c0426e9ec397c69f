"""A worker's tasks and capacity. `set_task_state` is the only code that changes a task's state."""

import itertools
from collections import Counter, OrderedDict, defaultdict, deque

from caravel.protocol.identifiers import RunId, WorkerId, get_shard_index
from caravel.protocol.placement import RunSummary
from caravel.protocol.resources import Need
from caravel.protocol.speeds import WorkerSpeed
from caravel.protocol.tasks import TaskSpec
from caravel.worker.scheduling.collections import Collections
from caravel.worker.scheduling.memory import OutputBudget
from caravel.worker.scheduling.policy import count_slots, is_expedited
from caravel.worker.scheduling.queue import TaskQueue, get_task_order, insert_sorted, remove_sorted
from caravel.worker.scheduling.resource_queue import ResourceQueue
from caravel.worker.scheduling.tasks import (
    ABSENT,
    DEFERRED,
    FETCHING,
    QUEUE_STATES,
    QUEUED,
    REPORTING,
    RESERVING,
    RUNNING,
    SLOT_STATES,
    SUSPENDED,
    TRANSITIONS,
    LocalRun,
    LocalTask,
    TaskState,
)

INITIAL_COMMIT_LATENCY_S = 0.005
LATENCY_SMOOTHING = 0.2
MAX_LATENCY_GROWTH = 4  # Per sample, so that an election or an import is not the usual latency.


def _get_position(task: LocalTask) -> tuple[float, int]:
    return task.run.get_position(task.spec.task_index)


def _add_latency_sample(latency_s: float, sample_s: float) -> float:
    sample_s = min(sample_s, MAX_LATENCY_GROWTH * max(latency_s, INITIAL_COMMIT_LATENCY_S))
    return latency_s + LATENCY_SMOOTHING * (sample_s - latency_s)


class WorkerState:
    def __init__(self, worker_id: WorkerId, slot_count: int, memory_limit: int) -> None:
        self.worker_id = worker_id
        self.slot_count = self.free_slot_count = slot_count
        self.memory_limit = self.unreserved_memory_size = memory_limit
        self.runs: dict[RunId, LocalRun] = {}
        # Per shard, starting with the run that a heartbeat listed longest ago.
        self.runs_by_shard: defaultdict[int, OrderedDict[RunId, LocalRun]] = defaultdict(
            OrderedDict
        )
        self.task_counts: Counter[int] = Counter()  # By shard index.
        self.queue = TaskQueue()
        self.resources = ResourceQueue()
        self.outputs = OutputBudget(slot_count, memory_limit)
        self.collections = Collections()
        self.reporting_slot_count = 0  # Those that the tasks in state `REPORTING` have held.
        self.slot_holders: dict[LocalTask, None] = {}
        self.suspended_tasks: dict[LocalTask, None] = {}
        # The running tasks that the runner is suspending, each with the suspension's time limit.
        self.stopping_tasks: dict[LocalTask, float] = {}
        # Each has left a slot that is still free, and has a successor. Oldest first.
        self.finished_tasks: list[LocalTask] = []
        self.commit_latencies_s = defaultdict[int, float](lambda: INITIAL_COMMIT_LATENCY_S)
        self.start_delay_s = 0.0  # The usual slot time of a task outside its function.
        self.speed = WorkerSpeed()
        self.deferred_tasks: dict[LocalRun, deque[LocalTask]] = {}  # By position.
        self.expiry_times: dict[LocalTask, float] = {}  # Of the states FETCHING and RESERVING.
        self.installing_runs: dict[LocalRun, float] = {}  # When the build of each began.
        self.changed_quota_runs: dict[LocalRun, None] = {}  # Since `QuotaThrottle` last reported.
        self.link_idle_at = 0.0  # When the requested inputs should have arrived.
        self.is_draining = False
        self.suspended_shard_indices: set[int] = set()
        self.suspension_counts: Counter[int] = Counter()  # By shard index.
        self.upload_allowances: Counter[int] = Counter()  # Likewise. See `Ownership`.
        self.max_upload_request_sizes: Counter[int] = Counter()  # Likewise.
        self.has_peers = False  # By the latest `Ownership`.
        self._sequence_numbers = itertools.count()

    def track_run(self, run_id: RunId) -> LocalRun:
        """Return the run's local state, which is kept until its shard reports it as finished."""
        run = self.runs.get(run_id)
        if run is None:
            run = LocalRun(run_id, get_shard_index(run_id), next(self._sequence_numbers))
            run.is_suspended = run.shard_index in self.suspended_shard_indices
            self.runs[run_id] = run
            self.runs_by_shard[run.shard_index][run_id] = run
        return run

    def update_run(self, summary: RunSummary) -> LocalRun:
        run = self.track_run(summary.run_id)
        keys = summary.urgency_key, summary.own_urgency_key
        if (
            keys != (run.urgency_key, run.own_urgency_key)
            or run.user != summary.user
            or run.priority != summary.priority
        ):
            self.queue.detach_run(run)
            run.user, run.priority = summary.user, summary.priority
            run.urgency_key, run.own_urgency_key = keys
            run.tasks_per_slot = summary.tasks_per_slot
            self.queue.attach_run(run)
        if run.max_slots != summary.max_slots or run.team != summary.team:
            run.max_slots, run.team = summary.max_slots, summary.team
            self.changed_quota_runs[run] = None
        return run

    def set_shard_suspended(self, shard_index: int, is_suspended: bool) -> None:
        if is_suspended == (shard_index in self.suspended_shard_indices):
            return
        self.suspended_shard_indices ^= {shard_index}
        self.suspension_counts[shard_index] += is_suspended
        for run in self.runs_by_shard[shard_index].values():
            self.queue.detach_run(run)
            run.is_suspended = is_suspended
            self.queue.attach_run(run)
            if run.max_slots:  # A suspended run requests no slots for tasks with resources.
                self.changed_quota_runs[run] = None

    def remove_run(self, run: LocalRun) -> None:
        for task in list(run.tasks.values()):
            self.set_task_state(task, ABSENT)
        self.outputs.remove_run(run)
        self.installing_runs.pop(run, None)
        self.changed_quota_runs.pop(run, None)
        self.collections.remove_run(run.run_id)
        run.blocked_tasks.clear()
        self.finished_tasks = [task for task in self.finished_tasks if task.run is not run]
        del self.runs[run.run_id], self.runs_by_shard[run.shard_index][run.run_id]

    def record_commit_latency(self, shard_index: int, sample_s: float) -> None:
        latencies_s = self.commit_latencies_s
        latencies_s[shard_index] = _add_latency_sample(latencies_s[shard_index], sample_s)

    def record_start_delay(self, sample_s: float) -> None:
        self.start_delay_s = _add_latency_sample(self.start_delay_s, max(sample_s, 0.0))

    def admit_task_in_order(self, task: LocalTask) -> bool:
        """Like `OutputBudget.admit_task`, but `task` passes no earlier task that is deferred."""
        deferred_tasks = self.deferred_tasks.get(task.run)
        return self.outputs.admit_task(task, deferred_tasks[0] if deferred_tasks else None)

    def can_run(self, spec: TaskSpec) -> bool:
        template = spec.template
        return template.cpu_count <= self.slot_count and template.memory_size <= self.memory_limit

    def meets_need(self, need: Need) -> bool:
        return need.pool == self.resources.pool and need.fits_capacity(
            self.slot_count, self.memory_limit, self.resources.available
        )

    def add_task(self, run: LocalRun, spec: TaskSpec, is_pinned: bool = False) -> None:
        template, reported = spec.template, spec.estimate
        if spec.position is not None:
            run.positions[spec.task_index] = spec.position
        estimate = run.estimates.setdefault(reported.template_index, reported)
        if reported.sample_count > estimate.sample_count:
            estimate.duration_s, estimate.output_size = reported.duration_s, reported.output_size
            estimate.sample_count, estimate.deviation_s = (
                reported.sample_count,
                reported.deviation_s,
            )
        cpu_count = self.slot_count if spec.is_isolated else template.cpu_count
        task = run.tasks[spec.task_index] = LocalTask(
            run,
            spec,
            estimate,
            (not is_expedited(spec), spec.stage, spec.task_index),
            cpu_count,
            count_slots(cpu_count, template.memory_size, self.slot_count, self.memory_limit),
            is_pinned,
        )
        self.task_counts[run.shard_index] += 1
        if self.collections.reserved_size:
            self.collections.remove_join(run.run_id, spec.task_index)
        for finished_task in self.finished_tasks:
            if finished_task.run is run:  # From now on, `task` reserves that slot.
                self.finished_tasks.remove(finished_task)
                break
        self.set_task_state(task, QUEUED)

    def set_task_state(self, task: LocalTask, state: TaskState, expiry_time: float = 0.0) -> None:
        previous_state, run = task.state, task.run
        assert state in TRANSITIONS[previous_state], f"{previous_state=} cannot become {state=}"
        task.state = state
        if run.max_slots:
            self.changed_quota_runs[run] = None
        queue: TaskQueue | ResourceQueue = self.queue
        if task.spec.template.resources:
            queue = self.resources
            queue.update_holder(task, state)
        if previous_state in QUEUE_STATES:
            if state not in QUEUE_STATES:
                queue.remove_task(task)
        elif state in QUEUE_STATES:
            queue.add_task(task)
        if previous_state in SLOT_STATES:
            if state not in SLOT_STATES:
                del self.slot_holders[task]
                self.free_slot_count += task.cpu_count
                self.unreserved_memory_size += task.spec.template.memory_size
        elif state in SLOT_STATES:
            self.slot_holders[task] = None
            run.started_group_indices.add(task.spec.group_index)
            self.free_slot_count -= task.cpu_count
            if len(self.finished_tasks) > self.free_slot_count:
                self._trim_finished_tasks(run)
            self.unreserved_memory_size -= task.spec.template.memory_size
        if self.stopping_tasks:
            self.stopping_tasks.pop(task, None)
        if state is SUSPENDED:
            self.suspended_tasks[task] = None
            self.unreserved_memory_size -= task.spec.template.memory_size
        elif previous_state is SUSPENDED:
            del self.suspended_tasks[task]
            self.unreserved_memory_size += task.spec.template.memory_size
        if previous_state is FETCHING or previous_state is RESERVING:
            del self.expiry_times[task]
        elif previous_state is DEFERRED:
            remove_sorted(self.deferred_tasks[run], task, _get_position)
            if not self.deferred_tasks[run]:
                del self.deferred_tasks[run]
        if previous_state is REPORTING or state is REPORTING:
            self.reporting_slot_count += task.cpu_count if state is REPORTING else -task.cpu_count
        if state is ABSENT:
            del run.tasks[task.spec.task_index]
            self.task_counts[run.shard_index] -= 1
            if task.output is None:
                self.outputs.release_outputs(run, [task.spec.task_index])
        elif state is FETCHING or state is RESERVING:
            self.expiry_times[task] = expiry_time
        elif state is DEFERRED:
            insert_sorted(self.deferred_tasks.setdefault(run, deque()), task, _get_position)

    def _trim_finished_tasks(self, run: LocalRun) -> None:
        """A task of `run` takes a slot that is not reserved against it, or else the oldest."""
        tasks = self.finished_tasks
        while len(tasks) > max(self.free_slot_count, 0):
            tasks.remove(next((x for x in tasks if not x.run.is_more_urgent_than(run)), tasks[0]))

    def validate_invariants(self) -> None:
        """Compare every index and counter with the tasks' states. The simulator calls this."""
        tasks = [task for run in self.runs.values() for task in run.tasks.values()]

        def select_tasks(*states: TaskState) -> set[LocalTask]:
            return {task for task in tasks if task.state in states}

        assert not select_tasks(ABSENT)
        assert all(self.can_run(task.spec) for task in tasks)
        assert +self.task_counts == Counter(task.run.shard_index for task in tasks)
        assert self.slot_holders.keys() == select_tasks(*SLOT_STATES)
        assert self.expiry_times.keys() == select_tasks(FETCHING, RESERVING)
        assert set(itertools.chain(*self.deferred_tasks.values())) == select_tasks(DEFERRED)
        assert self.reporting_slot_count == sum(task.cpu_count for task in select_tasks(REPORTING))
        used_count = sum(task.cpu_count for task in self.slot_holders)
        # A batch outlives the released run of its first task, so this can be negative.
        assert self.free_slot_count == self.slot_count - used_count
        assert self.suspended_tasks.keys() == select_tasks(SUSPENDED)
        assert self.stopping_tasks.keys() <= select_tasks(RUNNING)
        started_tasks = *self.slot_holders, *self.suspended_tasks
        reserved_size = sum(task.spec.template.memory_size for task in started_tasks)
        assert 0 <= self.unreserved_memory_size == self.memory_limit - reserved_size
        queued_tasks = {x for x in select_tasks(*QUEUE_STATES) if not x.spec.template.resources}
        self.resources.validate_invariants(select_tasks(*QUEUE_STATES) - queued_tasks)
        queued_tasks = {task for task in queued_tasks if not task.run.is_throttled}
        assert self.queue.task_count == len(queued_tasks)
        startable_tasks = {task for task in queued_tasks if not task.run.is_suspended}
        assert Counter(self.queue.iterate_tasks()) == Counter(startable_tasks)
        assert self.outputs.stored_size == sum(run.stored_size for run in self.runs.values())
        for run in self.runs.values():
            assert list(run.queued_tasks) == sorted(run.queued_tasks, key=get_task_order)
            assert run.queued_slot_count == sum(task.slot_count for task in run.queued_tasks)
            assert run.stored_size == sum(run.output_sizes.values())
