"""Takes queued tasks through fetch and execution to their commit."""

import math
from collections.abc import Callable

from caravel.protocol.client_messages import DEADLOCK_REASON, SLOT_WAIT_REASON
from caravel.protocol.identifiers import RunId, get_shard_index
from caravel.protocol.limits import MIB
from caravel.protocol.quotas import QUOTA_WAIT_TEXT
from caravel.protocol.tasks import AttemptFailure, OutputReference, TaskOutput, TaskSpec
from caravel.protocol.worker_messages import ClaimTasks, CommandResult, CommitTask, FailAttempt
from caravel.worker.scheduling.commands import CommandSender
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.inputs import InputRequests
from caravel.worker.scheduling.placement import Placer
from caravel.worker.scheduling.quotas import QuotaThrottle
from caravel.worker.scheduling.reservations import list_reservation_ends
from caravel.worker.scheduling.resource_starts import ResourceStarter
from caravel.worker.scheduling.restores import RestoreTracker
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.short_tasks import ShortTaskBatcher
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.suspensions import Suspender
from caravel.worker.scheduling.tasks import (
    ABSENT,
    BATCHED,
    DEFERRED,
    FETCHING,
    QUEUED,
    REPORTING,
    RESERVING,
    RUNNABLE,
    RUNNING,
    STALLED,
    STARTING,
    SUSPENDED,
    UPLOADING,
    LocalTask,
)

# Beyond those that a slot is free for, this many tasks per slot fetch their inputs.
PREFETCHED_TASKS_PER_SLOT = 0.25
# While those fetch, a free slot goes to one of this many later tasks whose inputs are local.
MAX_SCANNED_TASK_COUNT = 16
MAX_BACKPRESSURE_S = 0.1
MIN_BACKPRESSURE_SIZE = 4 * MIB  # Of the outputs that wait for their commits.
MAX_ISOLATED_COMMIT_S = 10.0  # After this time, a stalled shard holds up no other shard's tasks.
RUN_WAIT_LIFETIME_S = 3.0  # A task counts as waiting for this long after it has reported a wait.
TIMER_MARGIN_S = 0.001  # The event loop rounds delays to milliseconds.


class Dispatcher:
    """Implements `RunnerListener`. It calls `on_change` after each event of the runner."""

    check_ownership: Callable[[TaskSpec, Callable[[bool], None]], None]  # The scheduler sets it.
    confirm_attempt: Callable[[TaskSpec, Callable[[bool], None]], None]  # Likewise.

    def __init__(
        self,
        state: WorkerState,
        host: SchedulerHost,
        runner: Runner,
        commands: CommandSender,
        placer: Placer,
        on_change: Callable[[], None],
    ) -> None:
        self.inputs = InputRequests(state, host, runner)
        self.restores = RestoreTracker(state, host, runner, commands, on_change)
        self.short_tasks = ShortTaskBatcher(state, host, runner, on_change)
        self.executed_task_count = 0
        quotas = self.quotas = QuotaThrottle(state, host, self.inputs)
        self._suspender = Suspender(state, host, runner, self.inputs, quotas, self._start_task)
        self._resource_starter = ResourceStarter(
            state, self.inputs, quotas, self._start_task, self._suspender.has_slots_for
        )
        self._state = state
        self._host = host
        self._runner = runner
        self._commands = commands
        self._placer = placer
        self._on_change = on_change
        self._wake_time = math.inf
        self._prefetch_count = math.ceil(PREFETCHED_TASKS_PER_SLOT * state.slot_count)

    def start_tasks(self) -> None:
        if self._state.deferred_tasks:
            self._queue_deferred_tasks()
        state = self._state
        blocked_task = self._resource_starter.start_tasks() if state.resources.task_count else None
        has_dequeued = blocked_task is None or state.free_slot_count <= 0
        while has_dequeued:
            if state.changed_quota_runs:
                self.quotas.update_throttles()
            has_dequeued = bool(state.queue.first_runs) and self._dequeue_task()
        self._suspender.reassign_slots(blocked_task)
        if state.changed_quota_runs:
            self.quotas.report_demands()

    def expire_states(self) -> None:
        """Keep a stalled shard or transfer from holding up the tasks of other runs."""
        state, now = self._state, self._host.get_time()
        self._suspender.schedule_check(self._on_change)
        # More fetches would slow each other further, until their inputs fill the memory.
        can_fetch_more = not state.slot_holders or not self._runner.is_memory_scarce()
        for task, expiry_time in list(state.expiry_times.items()):
            if expiry_time <= now and task.state is RESERVING:
                state.set_task_state(task, REPORTING)
            elif expiry_time <= now and can_fetch_more:
                state.set_task_state(task, STALLED)

    def _queue_deferred_tasks(self) -> None:
        state = self._state
        for run, tasks in list(state.deferred_tasks.items()):
            if (task := run.tasks.get(run.frontier_index)) and task.state is DEFERRED:
                state.set_task_state(task, QUEUED)
                for next_task in state.outputs.admit_frontier_window(task, tasks):
                    state.set_task_state(next_task, QUEUED)
            for _ in range(state.slot_count):
                if not tasks or not state.outputs.admit_task(tasks[0]):
                    break
                state.set_task_state(tasks[0], QUEUED)

    def _dequeue_task(self) -> bool:
        """Fetch for the first queued tasks, and return True as soon as one leaves the queue."""
        state = self._state
        free_count = max(state.free_slot_count, 0)
        if (
            free_count
            and self.short_tasks.function_ids
            and not (state.suspended_tasks and self._is_first_task_blocked())
            and self.short_tasks.start_batch()
        ):
            return True
        fetch_count = free_count + self._prefetch_count
        fetching_tasks: list[LocalTask] = []
        for rank, task in enumerate(state.queue.iterate_tasks()):
            if rank >= fetch_count + (MAX_SCANNED_TASK_COUNT if free_count else 0):
                break
            if task.state is QUEUED:
                if rank >= free_count and not self.inputs.can_prefetch(task, rank < fetch_count):
                    continue
                if not state.admit_task_in_order(task):
                    state.set_task_state(task, DEFERRED)
                    return True
                self.inputs.fetch_inputs(task)
            if free_count and task.state is RUNNABLE:
                if (
                    task.cpu_count <= free_count
                    and task.spec.template.memory_size <= state.unreserved_memory_size
                    and (not state.suspended_tasks or self._suspender.has_slots_for(task))
                    and (not task.run.max_slots or self.quotas.can_start(task))
                    and not self._is_slot_reserved(task, fetching_tasks)
                ):
                    self._start_task(task)
                    return True
                free_count = 0  # Smaller tasks that passed this one could starve it.
            elif free_count and task.state is FETCHING:
                fetching_tasks.append(task)
        return False

    def _is_first_task_blocked(self) -> bool:
        task = self._state.queue.get_first_task()
        return task is None or not self._suspender.has_slots_for(task)

    def _is_slot_reserved(self, task: LocalTask, fetching_tasks: list[LocalTask]) -> bool:
        state = self._state
        if not (fetching_tasks or state.finished_tasks) or task in state.queue.recovery_tasks:
            return False
        now = self._host.get_time()
        end_times = list_reservation_ends(state, task, fetching_tasks, now)
        if len(end_times) + task.cpu_count <= state.free_slot_count:
            return False
        if min(end_times) < self._wake_time:
            self._wake_time = min(end_times)
            self._host.call_later(
                self._wake_time - now + TIMER_MARGIN_S, self._handle_reservation_end
            )
        return True

    def _handle_reservation_end(self) -> None:
        self._wake_time = math.inf
        self._on_change()

    def _start_task(self, task: LocalTask) -> None:
        spec, state = task.spec, self._state
        if not state.outputs.admit_task(task):  # Its size was unknown when it was fetched.
            self._runner.release_inputs(spec)
            state.set_task_state(task, DEFERRED)
        elif spec.must_claim_start or spec.is_isolated:
            task.started_at = self._host.get_time()
            state.set_task_state(task, STARTING)
            claim = ClaimTasks(
                state.worker_id,
                self._commands.generate_request_id(),
                spec.run_id,
                [(spec.task_index, spec.epoch)],
                spec.is_isolated,
                is_starting=True,
            )
            self._commands.send_command(claim, self._handle_start_result, task)
        else:
            self._execute_task(task)

    def _handle_start_result(self, task: LocalTask, result: CommandResult) -> None:
        if task.state is STARTING and result.specs:
            task.spec.epoch = result.specs[0].epoch
            self._execute_task(task)
        elif task.state is STARTING:
            self._state.set_task_state(task, ABSENT)

    def _execute_task(self, task: LocalTask) -> None:
        task.started_at, task.expected_s = self._host.get_time(), task.estimate.duration_s
        self._state.set_task_state(task, RUNNING)
        self._runner.execute_task(task.spec)
        if task.spec.sibling_outputs:
            self.inputs.collect_siblings(task)

    def _find_task(self, spec: TaskSpec) -> LocalTask | None:
        run = self._state.runs.get(spec.run_id)
        task = run.tasks.get(spec.task_index) if run else None
        return task if task is not None and task.spec is spec else None

    def handle_inputs_fetched(self, spec: TaskSpec, missing: list[OutputReference]) -> None:
        if task := self._find_task(spec):
            if missing:
                self.restores.block_task(task, missing)
            else:
                self.inputs.mark_runnable(task)
            self._on_change()

    def get_shard_period(self, run_id: RunId) -> int | None:
        state, shard_index = self._state, get_shard_index(run_id)
        is_suspended = shard_index in state.suspended_shard_indices
        return None if is_suspended else state.suspension_counts[shard_index]

    def has_peers(self) -> bool:
        return self._state.has_peers

    def reserve_upload(self, run_id: RunId, size: int, queued_size: int) -> bool:
        allowances, shard_index = self._state.upload_allowances, get_shard_index(run_id)
        if has_room := size + queued_size <= allowances[shard_index]:
            allowances[shard_index] -= size
        return has_room

    def request_upload(self, spec: TaskSpec, size: int, on_answer: Callable[[], None]) -> bool:
        max_size = self._state.max_upload_request_sizes[get_shard_index(spec.run_id)]
        if size > max_size or not (task := self._find_task(spec)):
            return False
        task.requested_upload_size = size
        self.check_ownership(spec, lambda _: on_answer())
        return True

    def confirm_run(self, spec: TaskSpec, on_answer: Callable[[bool], None]) -> None:
        def handle_answer(is_owner: bool) -> None:
            task = self._find_task(spec)
            # An execution that has timed out or crashed meanwhile is already being reported.
            if not is_owner and task is not None and task.state in (RUNNING, SUSPENDED, UPLOADING):
                self._state.set_task_state(task, ABSENT)
            on_answer(is_owner)

        if spec.template.is_speculative:
            self.confirm_attempt(spec, handle_answer)
        else:
            self.check_ownership(spec, handle_answer)

    def handle_link_idle(self) -> None:
        self._state.link_idle_at = 0.0

    def handle_slot_released(self, spec: TaskSpec) -> None:
        # The loss of this worker counts against an isolated task until its commit.
        if (task := self._find_task(spec)) and not spec.is_isolated and task.state is not UPLOADING:
            self._state.set_task_state(task, UPLOADING)
            self._on_change()

    def handle_run_wait(self, spec: TaskSpec, stall_reason: str | None, pool: str) -> None:
        if task := self._find_task(spec):
            task.run_wait_at = self._host.get_time()
            if task.run.max_slots and (stall_reason or "").startswith(QUOTA_WAIT_TEXT):
                self.handle_slot_released(spec)
        if (pool == self._state.resources.pool or self._has_queued_nested_run(spec.run_id)) and (
            stall_reason == DEADLOCK_REASON
            or (stall_reason == SLOT_WAIT_REASON and self._is_blocked_by_run_waits())
        ):
            self.handle_slot_released(spec)

    def _has_queued_nested_run(self, waiting_run_id: RunId) -> bool:
        """A run of another pool can depend on this worker only through a run that it submits."""
        tasks = [run.queued_tasks[0] for run in self._state.queue.iterate_runs()]
        tasks += self._state.resources.iterate_first_tasks()
        return any(task.spec.is_nested and task.spec.run_id != waiting_run_id for task in tasks)

    def _is_blocked_by_run_waits(self) -> bool:
        """Return whether the next task does not fit, and every slot holder waits for a run."""
        state, min_time = self._state, self._host.get_time() - RUN_WAIT_LIFETIME_S
        task = state.queue.get_first_task() or next(state.resources.iterate_first_tasks(), None)
        if task is None or any(item.run_wait_at < min_time for item in state.slot_holders):
            return False
        needs_memory = task.spec.template.memory_size > state.unreserved_memory_size
        return needs_memory or task.cpu_count > state.free_slot_count

    def handle_slot_transferred(self, spec: TaskSpec) -> None:
        if (task := self._find_task(spec)) and task.state is BATCHED:
            task.started_at = self._host.get_time()
            self._state.set_task_state(task, RUNNING)

    def handle_suspension(self, spec: TaskSpec, is_suspended: bool) -> None:
        if task := self._find_task(spec):
            self._suspender.handle_result(task, is_suspended)
            self._on_change()
        elif is_suspended:
            self._runner.resume_task(spec)

    def handle_task_interrupted(self, spec: TaskSpec) -> None:
        self.short_tasks.function_ids.discard(spec.template.function_blob_id)
        if task := self._find_task(spec):
            self._state.set_task_state(task, QUEUED)
            self._on_change()

    def handle_task_success(self, spec: TaskSpec, output: TaskOutput) -> None:
        if not (task := self._find_task(spec)):
            return
        state = self._state
        self.executed_task_count += 1
        task.output = output
        is_batched = task.state is BATCHED
        if not is_batched:  # The first and the last task of a batch stand for the rest.
            task.estimate.add_sample(output.duration_s, output.size)
            self.short_tasks.record_output(spec, output)
        is_restore = spec.expected_digest is not None
        if output.inline_data is None or task.run.output_sizes:
            stored_size = 0 if spec.is_durable else output.size
            state.outputs.set_output_size(task.run, spec.task_index, stored_size)
        if not is_batched:
            task.finished_at = self._host.get_time()
        if task.state is RUNNING:
            state.record_start_delay(task.finished_at - task.started_at - output.duration_s)
        if task.state is RUNNING and spec.is_isolated:
            state.set_task_state(task, RESERVING, task.finished_at + MAX_ISOLATED_COMMIT_S)
        elif task.state is RUNNING and self._needs_backpressure(task, output.size):
            state.set_task_state(task, RESERVING, task.finished_at + MAX_BACKPRESSURE_S)
        else:
            if task.state is RUNNING and spec.successor_probability:
                state.finished_tasks.append(task)
            state.set_task_state(task, REPORTING)
        command = CommitTask(
            state.worker_id,
            self._commands.generate_request_id(),
            spec.run_id,
            spec.task_index,
            spec.epoch,
            output,
            is_restore,
            state.slot_count,
        )
        self._commands.send_command(command, self._handle_report_result, task)
        if not is_batched:
            self._on_change()

    def _needs_backpressure(self, task: LocalTask, output_size: int) -> bool:
        """Return whether outputs would pile up faster than commits release them."""
        min_count = max(self._state.slot_count, MIN_BACKPRESSURE_SIZE // max(output_size, 1))
        is_store_behind = len(self._commands.pending) >= min_count
        return is_store_behind and task.spec.task_index in task.run.output_sizes

    def handle_task_failure(self, spec: TaskSpec, failure: AttemptFailure) -> None:
        if task := self._find_task(spec):
            task.output = None
            self._state.set_task_state(task, REPORTING)
            request_id = self._commands.generate_request_id()
            command = FailAttempt(
                self._state.worker_id, request_id, spec.run_id, spec.task_index, spec.epoch, failure
            )
            self._commands.send_command(command, self._handle_report_result, task)
            self._on_change()

    def _handle_report_result(self, task: LocalTask, result: CommandResult) -> None:
        if task.state is ABSENT:
            return
        run, task_index = task.run, task.spec.task_index
        if task.finished_at and task.output:
            latency_s = self._host.get_time() - task.finished_at
            self._state.record_commit_latency(run.shard_index, latency_s)
        if result.are_receipts_stale and task.output:
            self._state.set_task_state(task, UPLOADING)
            self._runner.upload_output(task.spec, task.output)
            return
        if result.is_output_rejected and task.output:
            self._runner.discard_output(run.run_id, task_index, task.output.digest)
            task.output = None
        self._state.set_task_state(task, ABSENT)
        self._placer.place_result(result)
