"""Takes owned tasks from the queue through fetch and execution to their commit."""

import math
from collections.abc import Callable

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.limits import LARGE_OUTPUT_SIZE, RESTORE_MISMATCH_TIMEOUT_S
from caravel.protocol.tasks import OutputReference, TaskFailure, TaskOutput, TaskSpec
from caravel.protocol.worker_messages import ClaimTasks, CommandResult, CommitTask, FailAttempt
from caravel.worker.scheduling.commands import CommandSender, ResultHandler
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.restores import RestoreTracker
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.short_tasks import ShortTaskBatcher
from caravel.worker.scheduling.slots import Slots
from caravel.worker.scheduling.tasks import LocalRun, LocalTask, TaskQueue, TaskState

FETCH_RESERVATION_S = 0.5
# Large inputs extend the reservation. If it ended during their transfer, the worker would accept
# and fetch for more tasks, which slows each transfer further until their inputs fill the memory.
MIN_FETCH_BYTES_PER_S = 5e6
MAX_FETCH_RESERVATION_S = 20.0
COMMIT_RESERVATION_S = 0.1
SLOTS_PER_LEAD_TASK = 8
DURATION_SMOOTHING = 0.1
NOMINAL_COMMIT_LATENCY_S = 0.001


class Dispatcher:
    """Implements `RunnerListener`."""

    on_result: ResultHandler

    def __init__(
        self,
        worker_id: WorkerId,
        slot_count: int,
        host: SchedulerHost,
        runner: Runner,
        commands: CommandSender,
        on_change: Callable[[], None],
    ) -> None:
        self.runs: dict[RunId, LocalRun] = {}
        self.queue = TaskQueue()
        self.slots = Slots(slot_count)
        self.restores = RestoreTracker(worker_id, host, commands, self.queue, on_change)
        self.short_tasks = ShortTaskBatcher(host, runner, self.queue, on_change)
        self.claiming_count = 0
        # A full worker takes this many tasks at a time: enough that no slot awaits a claim.
        self.lead_count = math.ceil(slot_count / SLOTS_PER_LEAD_TASK)
        self.is_draining = False
        self.mean_duration_s = 0.4
        self.executed_task_count = 0
        # No task has ended since the worker was idle, so a queued task would wait a whole duration.
        self.is_in_first_wave = True
        self._worker_id = worker_id
        self._host = host
        self._runner = runner
        self._commands = commands
        self._on_change = on_change
        self._isolated_task: LocalTask | None = None

    def count_spare_slots(self) -> int:
        """Return how many more tasks could start now. It is negative under a backlog."""
        if self.is_draining or self._isolated_task is not None:
            return 0
        return self.slots.count_free() - self.claiming_count - len(self.queue.entries)

    def count_lead_vacancies(self, deadline: float) -> int:
        """Return how many more tasks with `deadline` would be among the next to start."""
        count = self.lead_count - self.claiming_count
        if count <= 0 or self.is_in_first_wave or self.is_draining or self._isolated_task:
            return 0
        return count - self.queue.count_tasks_until(deadline, count)

    def start_tasks(self) -> None:
        queue, slots = self.queue, self.slots
        if self._isolated_task is not None:
            self._advance_isolation(self._isolated_task)
        while queue.entries and slots.count_free() > 0 and self._isolated_task is None:
            task = queue.pop()
            if self.short_tasks.templates and self.short_tasks.start_batch(task):
                task.state = TaskState.RUNNING
                slots.occupy(task)
            elif not self._fetch_inputs(task):
                task.state = TaskState.FETCHING
                slots.occupy(task, self._host.get_time() + _compute_fetch_reservation_s(task.spec))
            elif task.spec.is_isolated:
                task.state = TaskState.ISOLATING
                self._isolated_task = task
                self._advance_isolation(task)
            else:
                self._execute_task(task)
        # The top of the heap approximates the tasks that start next.
        for entry in queue.entries[: 2 * self.lead_count + 1]:
            if entry[3].needs_prefetch:
                self._prefetch_inputs(entry[3])

    def _prefetch_inputs(self, task: LocalTask) -> None:
        task.needs_prefetch = False
        input_size, is_local = 0, True
        for output in task.spec.inputs:
            input_size += output.size
            is_local = is_local and output.holder == self._worker_id
        if input_size >= LARGE_OUTPUT_SIZE:
            task.run.has_large_data = task.has_large_prefetch = True
            self._runner.prefetch_outputs(task.run.run_id, task.spec.inputs, task.source_hint)
        elif not is_local and not task.spec.literal_blob_ids:
            self._fetch_inputs(task)

    def release_expired_slots(self) -> None:
        if not self._runner.is_memory_scarce() or None not in self.slots.expiry_times.values():
            self.slots.release_expired(self._host.get_time())

    def end_delay(self, task: LocalTask) -> None:
        if task.state is TaskState.DELAYED:
            self.queue.push(task)
            self._on_change()

    def remove_task(self, task: LocalTask) -> None:
        """Forget a task. If it was queued, `queue.rebuild_order` must follow."""
        self.slots.release(task)
        task.remove()
        if not self.slots.expiry_times and not self.queue.entries:
            self.is_in_first_wave = True

    def release_run(self, run: LocalRun) -> None:
        run.is_released = True
        del self.runs[run.run_id]
        self._runner.release_run(run.run_id)
        run.blocked_tasks.clear()
        if run.tasks:
            for task in list(run.tasks.values()):
                self.remove_task(task)
            self.queue.rebuild_order()

    def _fetch_inputs(self, task: LocalTask) -> bool:
        if not task.has_fetch:
            if task.run.moved_outputs:
                task.update_input_locations()
            task.has_fetch = not self._runner.fetch_inputs(task.spec, task.source_hint)
        return not task.has_fetch

    def _execute_task(self, task: LocalTask) -> None:
        task.state = TaskState.RUNNING
        self.slots.occupy(task)
        self._runner.execute_task(task.spec)

    def _advance_isolation(self, task: LocalTask) -> None:
        if task.state is TaskState.ISOLATING:
            if not self.slots.expiry_times:
                self.slots.occupy(task)
                request_id = self._commands.generate_request_id()
                claim = ClaimTasks(
                    self._worker_id,
                    request_id,
                    task.run.run_id,
                    [(task.spec.task_index, task.spec.epoch)],
                    True,
                )
                self._commands.send_command(claim, self._handle_isolated_claim, task)
        elif task.state is not TaskState.RUNNING:
            self._isolated_task = None

    def _handle_isolated_claim(self, task: LocalTask, result: CommandResult) -> None:
        if task.state is not TaskState.ISOLATING:
            return
        if result.specs:
            task.spec.epoch = result.specs[0].epoch
            self._execute_task(task)
        else:
            self.remove_task(task)

    def _find_task(self, spec: TaskSpec) -> LocalTask | None:
        run = self.runs.get(spec.run_id)
        task = run.tasks.get(spec.task_index) if run else None
        return task if task is not None and task.spec is spec else None

    def handle_inputs_fetched(self, spec: TaskSpec, missing: list[OutputReference]) -> None:
        if task := self._find_task(spec):
            task.has_fetch = False
            if missing and task.state is TaskState.QUEUED:
                self.restores.block_task(task, missing)
                self.queue.rebuild_order()
            if task.state is not TaskState.FETCHING:
                return
            has_slot = task in self.slots.expiry_times
            self.slots.release(task)
            if missing:
                self.restores.block_task(task, missing)
            elif has_slot and not spec.is_isolated:
                self._execute_task(task)
            else:
                self.queue.push(task)
            self._on_change()

    def handle_slot_released(self, spec: TaskSpec) -> None:
        if task := self._find_task(spec):
            self.slots.release(task)
            self._on_change()

    def handle_slot_transferred(self, spec: TaskSpec) -> None:
        if task := self._find_task(spec):
            self.slots.occupy(task)

    def handle_task_interrupted(self, spec: TaskSpec) -> None:
        self.short_tasks.templates.discard(spec.template)
        if task := self._find_task(spec):
            self.slots.release(task)
            self.queue.push(task)
            self._on_change()

    def handle_task_success(self, spec: TaskSpec, output: TaskOutput) -> None:
        if not (task := self._find_task(spec)):
            return
        self.executed_task_count += 1
        self.is_in_first_wave = False
        self.mean_duration_s += DURATION_SMOOTHING * (output.duration_s - self.mean_duration_s)
        task.state, task.output = TaskState.REPORTING, output
        task.run.has_short_tasks = output.duration_s < NOMINAL_COMMIT_LATENCY_S
        if output.size >= LARGE_OUTPUT_SIZE:
            task.run.has_large_data = True
        self.slots.release(task)
        command = CommitTask(
            self._worker_id,
            self._commands.generate_request_id(),
            spec.run_id,
            spec.task_index,
            spec.epoch,
            output,
            spec.expected_digest is not None,
            max(self.count_spare_slots(), 1),
            RESTORE_MISMATCH_TIMEOUT_S,
        )
        self._commands.send_command(command, self._handle_report_result, task)
        is_short = self.short_tasks.record_output(spec, output)
        if not is_short and self._needs_reservation(spec, output) and self.slots.count_free():
            # Keep the slot for the successor, which would otherwise wait or leave its input.
            self.slots.occupy(task, self._host.get_time() + COMMIT_RESERVATION_S)
        self._on_change()

    def _needs_reservation(self, spec: TaskSpec, output: TaskOutput) -> bool:
        if not self.queue.entries or output.size >= LARGE_OUTPUT_SIZE:
            return True
        # Under a backlog an idle slot costs capacity, which only a narrow stage is worth.
        # A short task frees the slot again before the commit's result arrives.
        next_task = self.queue.peek()
        return (
            spec.is_in_narrow_stage
            and spec.deadline < next_task.spec.deadline
            and not next_task.run.has_short_tasks
        )

    def handle_task_failure(self, spec: TaskSpec, failure: TaskFailure) -> None:
        if task := self._find_task(spec):
            task.has_fetch = False
            if task.state is TaskState.QUEUED:  # A prefetch failed. The task fetches again.
                return
            task.state = TaskState.REPORTING
            self.slots.release(task)
            request_id = self._commands.generate_request_id()
            command = FailAttempt(
                self._worker_id, request_id, spec.run_id, spec.task_index, spec.epoch, failure
            )
            self._commands.send_command(command, self._handle_report_result, task)
            self._on_change()

    def _handle_report_result(self, task: LocalTask, result: CommandResult) -> None:
        if task.state is not TaskState.REPORTING:
            return
        if result.are_receipts_stale and task.output:
            task.state = TaskState.RUNNING
            self.slots.release(task)
            self._runner.upload_output(task.spec, task.output)
            return
        if result.is_output_rejected and task.output:
            self._runner.discard_output(task.run.run_id, task.spec.task_index, task.output.digest)
        self.remove_task(task)
        if result.specs or result.tickets:
            self.on_result(task, result)


def _compute_fetch_reservation_s(spec: TaskSpec) -> float:
    transfer_s = sum([output.size for output in spec.inputs]) / MIN_FETCH_BYTES_PER_S
    return min(FETCH_RESERVATION_S + transfer_s, MAX_FETCH_RESERVATION_S)
