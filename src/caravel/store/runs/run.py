"""One unfinished run: its counters, first commits, claims and final status."""

import functools
import itertools
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from caravel.protocol import limits
from caravel.protocol.client_messages import RunFailure, RunStatus, TaskLog
from caravel.protocol.identifiers import BlobId, WorkerId, get_cpu_type
from caravel.protocol.output_forms import Remainder
from caravel.protocol.plan import TaskTemplate, list_seed_streams
from caravel.protocol.run_data_messages import list_stored_imports
from caravel.protocol.task_graph import TaskGraph
from caravel.protocol.tasks import AttemptFailure, OutputReference, TaskOutput, TaskSpec
from caravel.protocol.usage_messages import Attempt
from caravel.protocol.worker_messages import ClaimTasks, CommandResult, CommitTask, OutputsConsumed
from caravel.store.runs.concurrency import ConcurrencyLimiter
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.inline_sizes import InlineSizes
from caravel.store.runs.ownership import TaskOwnership
from caravel.store.runs.record import Commit, DeferredTasks, FaultCounts, ReuseState, RunRecord
from caravel.store.runs.remainders import RemainderTable
from caravel.store.runs.stored_sizes import REMAINDER_REASON, add_stored_size, get_storage_reason
from caravel.store.runs.taints import TaintTracker

MAX_RECORDED_ATTEMPT_COUNT = 65_536  # Part of version 5 of the transitions.


class ActiveRun:
    def __init__(self, record: RunRecord, context: ApplyContext) -> None:
        self.record = record
        self.context = context
        self.run_id = record.header.run_id
        self.ownership = TaskOwnership(record)
        self.graph = TaskGraph(record.plan, record.expansions)
        self.get_inputs, self.get_successors = self.graph.get_inputs, self.graph.get_successors
        self.get_template = self.graph.get_template
        self.get_template_index = self.graph.get_template_index
        self.templates = record.plan.templates
        self.inline_sizes = InlineSizes(record)
        self.taints = TaintTracker(record, self.graph, context)
        self.unneeded_restore_indices: list[int] = []  # Empty between commands.
        self.remaining_task_count = len(record.outputs) - sum(record.template_commit_counts)
        # The consumption of a larger output is announced. The leader lowers it, outside the log.
        self.max_unannounced_size = limits.MAX_HEAP_OBJECT_SIZE
        self.limiter: ConcurrencyLimiter | None = None
        self.prepare_limiter(self.templates)

    def replace_context(self, context: ApplyContext) -> None:
        self.context, self.taints = context, TaintTracker(self.record, self.graph, context)

    def prepare_limiter(self, templates: Iterable[TaskTemplate]) -> None:
        """Call this before a task of `templates` becomes ready."""
        if self.limiter is None and any(template.concurrency_limit for template in templates):
            self.limiter = ConcurrencyLimiter(self.record, self.graph, self.ownership)

    @functools.cached_property
    def template_indices(self) -> dict[TaskTemplate, int]:
        return {template: index for index, template in enumerate(self.templates)}

    @functools.cached_property
    def stored_blob_ids(self) -> set[BlobId]:
        return set(self.record.plan.stored_blob_ids)

    @functools.cached_property
    def reuse_table_streams(self) -> set[tuple[int, bytes]]:
        table = self.record.reuse.table if self.record.reuse else {}
        seeds = (output.random_seed for outputs in table.values() for output in outputs)
        return set(itertools.chain.from_iterable(map(list_seed_streams, seeds)))

    def get_declining_workers(self, task_index: int) -> Collection[WorkerId]:
        decline = self.record.declines.get(self.get_template_index(task_index))
        return decline.worker_ids if decline else ()

    def list_excluded_workers(self, task_index: int) -> tuple[WorkerId, ...]:
        faults = self.record.fault_counts.get(task_index)
        if faults is None and not self.record.declines:
            return ()
        failed_ids = faults.worker_errors if faults else ()
        first = self.ownership.first_attempts.get(task_index)
        first_ids = [first.worker_id] if first else []
        worker_ids = itertools.chain(first_ids, failed_ids, self.get_declining_workers(task_index))
        return tuple(dict.fromkeys(itertools.islice(worker_ids, limits.MAX_EXCLUDED_WORKER_COUNT)))

    def get_producer_cpu_type(self, task_index: int) -> str:
        commit = self.record.commits[task_index]
        return get_cpu_type(commit.worker_id) if commit else ""

    def get_fault_counts(self, task_index: int) -> FaultCounts:
        return self.record.fault_counts.setdefault(task_index, FaultCounts())

    def build_spec(self, task_index: int) -> TaskSpec:
        record, graph = self.record, self.graph
        outputs, template = record.outputs, graph.get_template(task_index)
        arguments, literal_blob_ids = graph.get_arguments(task_index)
        output, inputs = outputs[task_index], []
        for index in graph.get_inputs(task_index):  # Before Python 3.12, a comprehension is a call.
            inputs.append(outputs[index])
        is_durable = template.is_checkpoint or task_index in graph.durable_indices
        faults = record.fault_counts.get(task_index)
        if output and faults and faults.restore_count:
            # A reader could not get the previous restore from a live worker, nor may it this one.
            is_durable |= output.holder in self.context.live_worker_ids and bool(
                record.assignments[task_index].waiters
            )
        spec = TaskSpec(
            self.run_id,
            task_index,
            record.epochs[task_index],
            0.0,
            template,
            arguments,
            literal_blob_ids,
            # An assigned task has no uncommitted input.
            inputs,  # type: ignore[arg-type]
            is_durable,
            None if output is None else output.digest,
            False,
            self.inline_sizes.max_sizes[is_durable],
            random_seed=graph.get_random_seed(task_index),
        )
        if task_index in graph.durable_indices:
            spec.durable_task_count = len(graph.durable_indices)
        elif template.is_checkpoint:
            spec.durable_task_count = record.template_task_counts[
                graph.get_template_index(task_index)
            ]
        record.remainders.complete_spec(
            spec, output, graph.get_template_index(task_index), self.remaining_task_count
        )
        if faults or record.declines:
            spec.excluded_worker_ids = self.list_excluded_workers(task_index)
        if output is not None:  # Until it starts, a restore can be cancelled.
            spec.must_claim_start = not record.assignments[task_index].is_started
            spec.is_recovery = True
        if faults:
            spec.repeated_upload_fault_count = faults.repeated_upload_fault_count
            spec.is_recovery |= faults.loss_count > 0
            spec.must_claim_start |= faults.loss_count >= limits.START_CLAIM_LOSS_COUNT
            loss_count = limits.START_CLAIM_LOSS_COUNT + faults.started_loss_count
            spec.is_isolated = loss_count >= limits.ISOLATION_LOSS_COUNT
            if first := self.ownership.first_attempts.get(task_index):
                spec.second_attempt_limit_s, spec.is_recovery = first.limit_s, True
            if faults.allowed_failure:
                spec.allowed_failure, spec.is_isolated = faults.allowed_failure, False
                spec.inputs, spec.literal_blob_ids, spec.arguments = [], [], b""
                spec.max_inline_size = self.inline_sizes.max_sizes[True]
        return spec

    def start_roots(self, root_indices: list[int], log_index: int) -> None:
        record = self.record
        for task_index in root_indices:
            record.ready_indices[task_index] = log_index
            self.ownership.assign_task(task_index, None)
        if self.limiter:
            self.limiter.admit_tasks(None, root_indices, None)

    def claim_tasks(self, command: ClaimTasks) -> CommandResult:
        self.record.status = RunStatus.RUNNING
        if self.record.declines:
            command = self._remove_declined_tasks(command)
        task_indices = self.ownership.claim_tasks(command)
        return self.build_result(command.request_id, task_indices, len(task_indices))

    def _remove_declined_tasks(self, command: ClaimTasks) -> ClaimTasks:
        tasks = []
        for task_index, epoch in command.tasks:
            if command.worker_id not in self.get_declining_workers(task_index):
                tasks.append((task_index, epoch))
            elif task_index in self.record.assignments and self.record.epochs[task_index] == epoch:
                self.request_directed_offer(task_index)
        return replace(command, tasks=tasks)

    def request_directed_offer(self, task_index: int, delay_s: float = 0.0) -> None:
        """Make the task unowned. After `delay_s` the leader offers it to a suitable worker."""
        if task_index not in self.ownership.directed_indices:
            self.ownership.set_owner(task_index, None, float(delay_s))
            self.record.assignments[task_index].delayed_at = self.context.now
            self.context.directed_tasks.append((self.run_id, task_index))

    def build_result(
        self, request_id: int, task_indices: list[int], spec_count: int
    ) -> CommandResult:
        result = CommandResult(request_id, [], [])
        if self.context.sends_results:
            self._add_tasks(result, task_indices, spec_count)
        return result

    def _add_tasks(self, result: CommandResult, task_indices: list[int], spec_count: int) -> None:
        """Describe the first `spec_count` tasks in full, as far as one frame allows."""
        input_count = size = 0
        for task_index in task_indices:
            if (
                len(result.specs) >= spec_count
                or input_count >= limits.MAX_RESULT_INPUT_COUNT
                or size >= limits.MAX_RESULT_SIZE
            ):
                result.handles = self.ownership.build_handles(task_indices[len(result.specs) :])
                return
            spec = self.build_spec(task_index)
            input_count += len(spec.inputs)
            size += len(spec.arguments) + len(spec.template.package_versions)
            size += len(spec.remainder_base) + len(spec.template.package_lock)
            if requirements := spec.template.package_requirements:
                size += sum(map(len, requirements))
            if spec.committed_form and spec.committed_form.remainder:
                size += len(spec.committed_form.remainder.data)
            if spec.literal_blob_ids:
                size += len(spec.literal_blob_ids) * len(spec.literal_blob_ids[0])
            for output in spec.inputs:
                if output.inline_data:
                    size += output.size
            result.specs.append(spec)

    def commit_first_output(self, command: CommitTask) -> CommandResult:
        """Fix the output of an assigned task, and give its ready successors to the sender."""
        record, context, graph = self.record, self.context, self.graph
        task_index, output, worker_id = command.task_index, command.output, command.worker_id
        is_inline = output.inline_data is not None
        is_stored = not is_inline and (
            task_index in graph.durable_indices
            or graph.get_template(task_index).is_checkpoint
            or (output.receipts is not None and context.rules.version >= 4)
        )
        reference = OutputReference(
            task_index,
            output.digest,
            output.size,
            None if is_inline else worker_id,
            0,
            output.inline_data,
            is_stored,
            record.pending_reader_counts[task_index] or 1,
            has_globals=output.has_globals,
            is_unverified=output.is_unverified,
            format_version=output.format_version,
            value_digest=output.value_digest,
            parts=None if is_inline else output.parts,
        )
        if (is_stored and not self.add_output_blob(reference, output)) or (
            not (is_stored or is_inline) and self.must_refuse_remainder(output)
        ):
            return CommandResult(command.request_id, [], [], are_receipts_stale=True)
        if output.remainder:
            self.add_remainder(reference, output.remainder)
        self.record_commit(command, reference)
        ready_indices = self.decrement_successors(task_index, worker_id)
        if is_run_output := task_index in graph.output_indices:
            self.count_run_output(task_index)
        if is_run_output or record.failure is not None:
            self.finish_if_done()
        result = CommandResult(command.request_id, [], [], False, False, self.run_id, task_index)
        if ready_indices and context.sends_results:
            self._add_tasks(result, ready_indices, command.spec_count)
        return result

    def add_output_blob(self, reference: OutputReference, output: TaskOutput) -> bool:
        """Point `reference` to the uploaded `output`, or return False if its receipts are stale."""
        # No pin ends before its run is final.
        is_pinned = output.blob_shard_index is not None or bool(output.stripes)
        reference.is_stored, reference.blob_shard_index = True, output.blob_shard_index
        reference.source_run_id = self.run_id if is_pinned else None
        reference.stripes = output.stripes
        blob_ids = reference.list_blob_ids(self.run_id)
        if not (is_pinned or self.context.are_receipts_current(output.receipts or [], blob_ids)):
            return False
        self.context.new_blob_ids += blob_ids
        is_optional: bool | None = output.is_unverified and not output.needs_checkpoint
        if not (is_optional or output.needs_checkpoint) and self.context.rules.version >= 5:
            is_optional = None  # It was saved for a retry, or for a reader that cannot fetch it.
        self.mark_if_temporary(reference.task_index, output.size, is_optional)
        if self.context.rules.version >= 5:
            is_run_output = reference.task_index in self.graph.output_indices
            is_checkpoint = self.get_template(reference.task_index).is_checkpoint
            is_checkpoint |= reference.task_index in self.graph.durable_indices
            is_for_retry = reference.task_index in self.record.unsaved_indices
            reason = get_storage_reason(output, is_run_output, is_checkpoint, is_for_retry)
            add_stored_size(self.record.stored_sizes, reason, output.size)
        return True

    def must_refuse_remainder(self, output: TaskOutput) -> bool:
        """Its worker then uploads the whole output, and commits again."""
        remainder, max_size = output.remainder, self.context.rules.max_total_remainder_size
        return remainder is not None and not self.record.remainders.can_add(remainder, max_size)

    def add_remainder(self, reference: OutputReference, remainder: Remainder) -> None:
        index = self.get_template_index(reference.task_index)
        max_size = self.context.rules.max_total_remainder_size
        if size := self.record.remainders.add_remainder(reference, remainder, index, max_size):
            add_stored_size(self.record.stored_sizes, REMAINDER_REASON, size)
            self.context.run_growths.append((self.run_id, 0, size))

    def mark_if_temporary(self, task_index: int, size: int, is_optional: bool | None) -> None:
        """The run's completion releases a stored output that need not be durable."""
        is_checkpoint = self.get_template(task_index).is_checkpoint
        if not (is_checkpoint or task_index in self.graph.durable_indices):
            self.record.temporary_indices[task_index] = is_optional
            self.record.temporary_size += size

    def count_run_output(self, task_index: int) -> None:
        self.record.pending_output_count -= 1
        self.record.committed_output_indices.append(task_index)

    def record_commit(self, command: CommitTask, reference: OutputReference) -> None:
        record, context = self.record, self.context
        task_index, output = command.task_index, command.output
        record.outputs[task_index] = reference
        if reference.holder:
            self.ownership.held_indices[reference.holder].append(task_index)
        record.commits[task_index] = Commit(
            command.worker_id,
            context.log_index,
            context.now,
            output.started_at,
            output.duration_s,
            output.fetch_s,
            output.drawn_mask,
            output.load_s,
            output.executor_wait_s,
            output.suspended_s,
        )
        record.template_commit_counts[self.get_template_index(task_index)] += 1
        self.remaining_task_count -= 1
        self.ownership.unassign_task(task_index)
        if output.log_text:
            self.append_log(task_index, output.log_text)
        if record.tainted_indices and task_index not in record.tainted_indices:
            self.taints.taint_readers([task_index])  # The end of a restore may have made it ready.
        self.release_inputs(task_index)
        faults = record.fault_counts.get(task_index)
        if faults and command.worker_id not in faults.worker_errors:
            declined_ids = self.get_declining_workers(task_index)
            errors = faults.worker_errors.items()
            context.worker_errors += [item for item in errors if item[0] not in declined_ids]

    def decrement_successors(self, task_index: int, owner: WorkerId | None) -> list[int]:
        """Return the successors that wait for no other input. They are ready and `owner`'s."""
        successors = self.graph.get_successors(task_index)
        if len(successors) > self.context.rules.segment_task_count > 0:
            max_count = self.context.rules.step_task_count
            tasks = DeferredTasks(task_index, max_count, len(successors), self.context.log_index)
            self.record.deferred_tasks.append(tasks)
            self.context.deferring_run_ids.append(self.run_id)
            successors = successors[:max_count]
        return self.decrement_counters(successors, task_index, owner)

    def decrement_counters(
        self, successors: Iterable[int], ended_index: int | None, owner: WorkerId | None
    ) -> list[int]:
        ready_indices = []
        record, pending_counts = self.record, self.record.pending_input_counts
        for successor in successors:
            pending_count = pending_counts[successor] = pending_counts[successor] - 1
            if not pending_count:
                record.ready_indices[successor] = self.context.log_index
                self.ownership.assign_task(successor, owner)
                ready_indices.append(successor)
        if record.tainted_indices:
            self.taints.taint_readers(ready_indices)
        if self.limiter:
            return self.limiter.admit_tasks(ended_index, ready_indices, owner)
        return ready_indices

    def mark_ready(self, task_index: int, owner: WorkerId | None) -> None:
        self.record.ready_indices[task_index] = self.context.log_index
        self.ownership.assign_task(task_index, owner)

    def release_inputs(self, task_index: int) -> None:
        reader_counts = self.record.pending_reader_counts
        for input_index in self.graph.get_inputs(task_index):
            reader_counts[input_index] -= 1
            if reader_counts[input_index]:
                continue
            if input_index in self.record.assignments:
                self.unneeded_restore_indices.append(input_index)
            if self.context.sends_results:
                self.announce_consumed_output(input_index)

    def announce_consumed_output(self, task_index: int) -> None:
        output = self.record.outputs[task_index]
        if output and output.holder and output.size > self.max_unannounced_size:
            self.context.outbox.append((output.holder, OutputsConsumed(self.run_id, [task_index])))

    def record_uncommitted_attempt(self, attempt: Attempt) -> None:
        record, cpu_count = self.record, self.get_template(attempt.task_index).cpu_count
        record.uncommitted_slot_s += attempt.duration_s * cpu_count
        has_room = len(record.failed_attempts) < MAX_RECORDED_ATTEMPT_COUNT
        if attempt.duration_s and has_room and self.context.rules.version >= 5:
            record.failed_attempts.append(attempt)

    def append_log(self, task_index: int, text: str) -> None:
        record = self.record
        max_run_log_size = self.context.rules.max_run_log_size
        if record.log_size >= max_run_log_size:
            return
        record.log_size += self._measure_text(text)
        if record.log_size >= max_run_log_size:
            text += f"\n[later output exceeds {max_run_log_size=}]\n"
        record.logs.append(TaskLog(task_index, self.get_template(task_index).name, text))

    def _measure_text(self, text: str) -> int:
        return len(text.encode() if self.context.rules.version >= 4 else text)

    def fail_task(self, task_index: int, failure: AttemptFailure) -> None:
        """Fail the run: now or, with `finish_branches`, once no other task can run."""
        record = self.record
        self.ownership.unassign_task(task_index)
        self.record_failure(task_index, failure)
        if record.header.finish_branches and record.outputs[task_index] is None:
            for index in self.limiter.admit_tasks(task_index, [], None) if self.limiter else ():
                self.request_directed_offer(index)
            self.finish_if_done()
        else:
            self.finish(RunStatus.FAILED)

    def record_failure(
        self, task_index: int, failure: AttemptFailure, is_allowed: bool = False
    ) -> AttemptFailure:
        """Return `failure` as it is kept: shortened if the run has many."""
        record, rules, faults = self.record, self.context.rules, self.get_fault_counts(task_index)
        attempt_count = faults.failure_count + faults.crash_count + faults.isolated_loss_count
        name = "getitem" if failure.is_of_item else self.get_template(task_index).name
        run_failure = RunFailure(task_index, name, max(attempt_count, 1), failure, [], is_allowed)
        if not is_allowed:
            record.failure = record.failure or run_failure
        failure = replace(run_failure.failure, log_text="")
        if record.task_failures and record.failure_size >= rules.max_total_failure_size:
            failure.message = failure.message[: rules.min_failure_text_length]
            failure.arguments_text = failure.arguments_text[: rules.min_failure_text_length]
            failure.traceback_text, failure.pickled_exception = "", None
        texts = failure.message, failure.traceback_text, failure.arguments_text
        record.failure_size += sum(map(self._measure_text, texts))
        record.failure_size += len(failure.pickled_exception or b"")
        record.task_failures.append(replace(run_failure, failure=failure))
        return failure

    def finish_if_done(self) -> None:
        # The end of the run would kill a restore, and leave the function's side effects half done.
        record = self.record
        if record.unsaved_indices:
            return
        if not record.pending_output_count:
            if not record.assignments or self.context.rules.version == 1:
                self.finish(RunStatus.COMPLETED)
        elif record.failure is not None and not (record.assignments or record.deferred_tasks):
            self.finish(RunStatus.FAILED)

    def finish(self, status: RunStatus) -> None:
        self.record.status = status
        self.record.finished_at = self.context.now
        if status is RunStatus.COMPLETED and not self.record.task_failures:  # It has no retry.
            self.release_temporary_outputs(list(self.record.temporary_indices))
            self.record.temporary_size = 0
            self.record.remainders = RemainderTable()

    def list_consumed_temporary_indices(self) -> list[int]:
        """No valid spec refers to their blobs."""
        record = self.record
        return [
            index
            for index, is_optional in record.temporary_indices.items()
            if is_optional
            and not record.pending_reader_counts[index]
            and index not in record.assignments
            and record.outputs[index]
        ]

    def release_temporary_outputs(self, task_indices: list[int]) -> None:
        record = self.record
        for task_index in task_indices:
            del record.temporary_indices[task_index]
            if (output := record.outputs[task_index]) and output.is_stored:
                self.context.dropped_blob_ids += output.list_blob_ids(self.run_id)
                record.outputs[task_index] = replace(output, is_stored=False)
                record.temporary_size -= output.size
        if record.reuse is not None:
            self._release_temporary_candidates(record.reuse)

    def _release_temporary_candidates(self, reuse: ReuseState) -> None:
        """Release the temporary outputs in `reuse.table` that no further task can match."""
        is_final = self.record.status.is_final
        previous_outputs = list_stored_imports(itertools.chain(*reuse.table.values()))
        for signature, outputs in reuse.table.items():
            matched_outputs = (
                outputs if is_final else outputs[: reuse.match_counts.get(signature, 0)]
            )
            for index, output in enumerate(matched_outputs):
                if output.is_temporary:
                    reference = replace(output.reference, is_stored=False)
                    outputs[index] = replace(output, reference=reference)
        kept_outputs = list_stored_imports(itertools.chain(*reuse.table.values()))
        self.context.dropped_blob_ids += [x for x in previous_outputs if x not in kept_outputs]
