"""One unfinished run: its counters, first commits, claims and final status."""

from collections.abc import Callable, Sequence

from caravel.protocol import limits
from caravel.protocol.client_messages import RunFailure, RunStatus, TaskLog
from caravel.protocol.identifiers import WorkerId, build_output_blob_id
from caravel.protocol.plan import TaskTemplate, unpack_indices
from caravel.protocol.tasks import OutputReference, TaskFailure, TaskSpec
from caravel.protocol.worker_messages import ClaimTasks, CommandResult, CommitTask, OutputsConsumed
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.inline_sizes import compute_inline_sizes
from caravel.store.runs.ownership import TaskOwnership
from caravel.store.runs.record import Commit, FaultCounts, RunRecord


class ActiveRun:
    def __init__(self, record: RunRecord, context: ApplyContext) -> None:
        self.record = record
        self.context = context
        self.run_id = record.header.run_id
        self.ownership = TaskOwnership(record)
        plan = record.plan
        self.output_indices = frozenset(unpack_indices(plan.output_indices))
        self._inline_sizes = compute_inline_sizes(record)
        self._template_indices = unpack_indices(plan.template_indices)
        self._input_offsets = unpack_indices(plan.input_offsets)
        self._input_indices = unpack_indices(plan.input_indices)
        self._successor_offsets = unpack_indices(plan.successor_offsets)
        self._successor_indices = unpack_indices(plan.successor_indices)
        self._argument_offsets = unpack_indices(plan.argument_offsets)
        self._literal_offsets = unpack_indices(plan.literal_offsets)
        self._literal_indices = unpack_indices(plan.literal_indices)
        self.templates = plan.templates
        self.get_template_index: Callable[[int], int] = self._template_indices.__getitem__
        self.remaining_task_count = plan.task_count - sum(record.template_commit_counts)

    def list_excluded_workers(self, task_index: int) -> tuple[WorkerId, ...]:
        return ()

    def get_template(self, task_index: int) -> TaskTemplate:
        return self.record.plan.templates[self._template_indices[task_index]]

    def get_inputs(self, task_index: int) -> Sequence[int]:
        offsets = self._input_offsets
        return self._input_indices[offsets[task_index] : offsets[task_index + 1]]

    def get_successors(self, task_index: int) -> Sequence[int]:
        offsets = self._successor_offsets
        return self._successor_indices[offsets[task_index] : offsets[task_index + 1]]

    def get_fault_counts(self, task_index: int) -> FaultCounts:
        return self.record.fault_counts.setdefault(task_index, FaultCounts())

    def build_spec(self, task_index: int) -> TaskSpec:
        record = self.record
        plan = record.plan
        outputs = record.outputs
        template = plan.templates[self._template_indices[task_index]]
        literal_blob_ids = []
        if plan.literal_blob_ids:
            start, stop = self._literal_offsets[task_index : task_index + 2]
            literal_blob_ids = [plan.literal_blob_ids[i] for i in self._literal_indices[start:stop]]
        output = outputs[task_index]
        faults = record.fault_counts.get(task_index)
        offsets = self._argument_offsets
        is_durable = template.is_checkpoint or task_index in self.output_indices
        return TaskSpec(
            self.run_id,
            task_index,
            record.epochs[task_index],
            0.0,
            template,
            plan.arguments[offsets[task_index] : offsets[task_index + 1]],
            literal_blob_ids,
            # An assigned task has no uncommitted input.
            [outputs[index] for index in self.get_inputs(task_index)],  # type: ignore[misc]
            is_durable,
            None if output is None else output.digest,
            faults is not None and faults.loss_count >= limits.ISOLATION_LOSS_COUNT,
            self._inline_sizes[is_durable],
        )

    def start_roots(self) -> None:
        record = self.record
        for task_index, pending_count in enumerate(record.pending_input_counts):
            if not pending_count:
                self._mark_ready(task_index, None)
        self.finish_if_done()

    def claim_tasks(self, command: ClaimTasks) -> CommandResult:
        self.record.status = RunStatus.RUNNING
        task_indices = self.ownership.claim_tasks(command)
        return self._build_result(command.request_id, task_indices, len(task_indices))

    def _build_result(
        self, request_id: int, task_indices: list[int], spec_count: int
    ) -> CommandResult:
        """Describe the first `spec_count` tasks in full, as far as one frame allows."""
        result = CommandResult(request_id, [], [])
        if not self.context.sends_results:
            return result
        input_count = 0
        for task_index in task_indices:
            if len(result.specs) < spec_count and input_count < limits.MAX_RESULT_INPUT_COUNT:
                spec = self.build_spec(task_index)
                input_count += len(spec.inputs)
                result.specs.append(spec)
            else:
                result.tickets.append(self.ownership.get_ticket(task_index))
        return result

    def commit_first_output(self, command: CommitTask) -> CommandResult:
        """Fix the output of an uncommitted task, and give its ready successors to the sender."""
        record, context = self.record, self.context
        task_index, output, worker_id = command.task_index, command.output, command.worker_id
        if task_index not in record.assignments:
            return CommandResult(command.request_id, [], [], is_output_rejected=True)
        template_index = self._template_indices[task_index]
        is_run_output = task_index in self.output_indices
        is_inline = output.inline_data is not None
        is_stored = not is_inline and (
            is_run_output or record.plan.templates[template_index].is_checkpoint
        )
        if is_stored:
            blob_id = build_output_blob_id(self.run_id, output.digest)
            if not context.are_receipts_current(output.receipts or [], [blob_id]):
                return CommandResult(command.request_id, [], [], are_receipts_stale=True)
            context.new_blob_ids.append(blob_id)

        holder = None if is_inline else worker_id
        successors = self.get_successors(task_index)
        record.outputs[task_index] = OutputReference(
            task_index,
            output.digest,
            output.size,
            holder,
            0,
            output.inline_data,
            is_stored,
            len(successors) or 1,
        )
        record.commits[task_index] = Commit(
            worker_id,
            context.log_index,
            context.now,
            output.started_at,
            output.duration_s,
            output.fetch_s,
        )
        record.template_commit_counts[template_index] += 1
        self.remaining_task_count -= 1
        self.ownership.unassign_task(task_index)
        if output.log_text:
            self.append_log(task_index, output.log_text)
        self._release_inputs(task_index)

        ready_indices = []
        pending_counts = record.pending_input_counts
        for successor in successors:
            pending_counts[successor] -= 1
            if not pending_counts[successor]:
                self._mark_ready(successor, worker_id)
                ready_indices.append(successor)
        record.pending_output_count -= is_run_output
        if is_run_output or record.failure is not None:
            self.finish_if_done()
        result = self._build_result(command.request_id, ready_indices, command.spec_count)
        result.committed_index = task_index
        return result

    def _mark_ready(self, task_index: int, owner: WorkerId | None) -> None:
        self.record.ready_indices[task_index] = self.context.log_index
        self.ownership.assign_task(task_index, owner)

    def _release_inputs(self, task_index: int) -> None:
        reader_counts = self.record.pending_reader_counts
        for input_index in self.get_inputs(task_index):
            reader_counts[input_index] -= 1
            if not reader_counts[input_index]:
                output = self.record.outputs[input_index]
                if output and output.holder and output.size > limits.MAX_HEAP_OBJECT_SIZE:
                    message = OutputsConsumed(self.run_id, [input_index])
                    self.context.outbox.append((output.holder, message))

    def append_log(self, task_index: int, text: str) -> None:
        record = self.record
        max_run_log_size = self.context.rules.max_run_log_size
        if record.log_size >= max_run_log_size:
            return
        record.log_size += len(text)
        if record.log_size >= max_run_log_size:
            text += f"\n[later output exceeds {max_run_log_size=}]\n"
        record.logs.append(TaskLog(task_index, self.get_template(task_index).name, text))

    def fail_task(self, task_index: int, failure: TaskFailure) -> None:
        """Fail the run: now or, with `finish_branches`, once no other task can run."""
        record = self.record
        self.ownership.unassign_task(task_index)
        if record.failure is None:
            faults = self.get_fault_counts(task_index)
            attempt_count = faults.failure_count + faults.crash_count + faults.isolated_loss_count
            name = self.get_template(task_index).name
            record.failure = RunFailure(task_index, name, max(attempt_count, 1), failure)
        if record.header.finish_branches and record.outputs[task_index] is None:
            self.finish_if_done()
        else:
            self.finish(RunStatus.FAILED)

    def finish_if_done(self) -> None:
        if not self.record.pending_output_count:
            self.finish(RunStatus.COMPLETED)
        elif self.record.failure is not None and not self.record.assignments:
            self.finish(RunStatus.FAILED)

    def finish(self, status: RunStatus) -> None:
        self.record.status = status
        self.record.finished_at = self.context.now
