"""Transitions of a run that recompute, move or replace a committed output."""

from msgspec.structs import replace

from caravel.protocol.identifiers import WorkerId, get_cpu_type
from caravel.protocol.tasks import AttemptFailure, OutputReference
from caravel.protocol.worker_messages import AdoptOutputs, CommitTask, OutputsMoved, RestoreOutputs
from caravel.store.runs.holders import (
    find_untried_reader,
    is_holder_lost,
    is_holder_released,
    may_holder_return,
    move_output,
    redirect_to_copy,
)
from caravel.store.runs.lineage import (
    list_blocked_readers,
    mark_chained_restores,
    request_plan,
    restore_lineage,
    start_restore,
    unblock_readers,
)
from caravel.store.runs.record import Assignment, Commit
from caravel.store.runs.remainders import has_same_value, replace_value
from caravel.store.runs.run import ActiveRun


def restore_outputs(run: ActiveRun, command: RestoreOutputs) -> list[int]:
    """Tell the sender where each output is, now or later, and return the restores that it owns."""
    record, reporter = run.record, command.worker_id
    moved_outputs, owned_indices = [], []
    for task_index, generation in command.outputs:
        if (output := record.outputs[task_index]) is None:
            continue
        is_needed = record.pending_reader_counts[task_index] or run.context.rules.version == 1
        if output.generation != generation or output.is_durable or not is_needed:
            moved_outputs.append(output)
            continue
        assignment = record.assignments.get(task_index)
        if assignment is None and (copy := redirect_to_copy(run, output, [reporter])):
            moved_outputs.append(copy)
            continue
        if assignment is None and run.context.rules.version >= 5:
            assignment = start_restore(run, task_index, None)
            request_plan(run, task_index)
        elif assignment is None:
            assignment = _start_reported_restore(run, output, reporter)
            if assignment.owner == reporter:
                owned_indices.append(task_index)
        if assignment.waiters is None:
            assignment.waiters = []
        if reporter not in assignment.waiters:
            assignment.waiters.append(reporter)
    if moved_outputs:
        run.context.outbox.append((reporter, OutputsMoved(run.run_id, moved_outputs)))
    return owned_indices


def _start_reported_restore(
    run: ActiveRun, output: OutputReference, reporter: WorkerId
) -> Assignment:
    """Only entries before version 5 start a restore without a plan."""
    task_index, is_local = output.task_index, should_restore_on_reporter(run, output, reporter)
    assignment = start_restore(run, task_index, reporter if is_local else None)
    if not is_local:
        run.request_directed_offer(task_index)
    # With a live holder the cause may be a partition, which hides other workers' restores too.
    output = run.record.outputs[task_index] or output
    if run.context.rules.version >= 3 and is_holder_released(run, output):
        restore_lineage(run, [task_index])
    return assignment


def should_restore_on_reporter(run: ActiveRun, output: OutputReference, reporter: WorkerId) -> bool:
    if get_cpu_type(reporter) == run.get_producer_cpu_type(output.task_index):
        return True
    # A partition may hide every result but the reporter's own.
    was_restored = run.get_fault_counts(output.task_index).restore_count > 0
    return was_restored and output.holder in run.context.live_worker_ids


def restore_awaited_output(run: ActiveRun, task_index: int) -> None:
    """Recompute an output of a suspected holder before a waiting join would miss it.

    If no successor has ever been ready, no task has read the output. Its successors then wait for
    the restore as for one more input, which keeps that true, so the restore may give other bytes.
    """
    record, successors = run.record, run.get_successors(task_index)
    pending_counts = record.pending_input_counts
    if all(pending_counts[index] <= 0 for index in successors):
        return
    version = run.context.rules.version
    is_unread = version > 1 and all(record.ready_indices[index] is None for index in successors)
    if (assignment := record.assignments.get(task_index)) is None:
        assignment = start_restore(run, task_index, None)
        if version >= 5:
            request_plan(run, task_index)
        elif not is_unread:
            run.request_directed_offer(task_index)
    elif version < 3:
        return
    if is_unread and not assignment.is_replaceable:
        assignment.is_replaceable = True
        for index in successors:
            pending_counts[index] += 1


def commit_restore(
    run: ActiveRun, command: CommitTask, output: OutputReference
) -> list[int] | None:
    """Apply the result of the current restore of `output`, and return the successors now ready.

    Return None, and change nothing, if the result has stale receipts or a refused remainder.
    """
    task_index, worker_id, result = command.task_index, command.worker_id, command.output
    faults = run.get_fault_counts(task_index)
    assignment = run.record.assignments[task_index]
    is_replaceable = assignment.is_replaceable and not result.returned_graph
    is_equal = has_same_value(output, result)
    if is_equal or is_replaceable:
        output = (
            replace(output, digest=result.digest, parts=result.parts)
            if is_equal
            else replace_value(output, result)
        )
        is_uploaded = result.receipts is not None and not result.returned_graph
        if is_uploaded and run.context.rules.version >= 4:
            if not run.add_output_blob(output, result):
                return None
        elif not is_equal and run.must_refuse_remainder(result):
            return None
        elif result.remainder:
            run.add_remainder(output, result.remainder)
        faults.restore_count += 1
        if not is_equal:
            run.record.commits[task_index] = Commit(
                worker_id,
                0,
                0.0,
                result.started_at,
                result.duration_s,
                result.fetch_s,
                result.drawn_mask,
                result.load_s,
                result.executor_wait_s,
                result.suspended_s,
            )
        ready_indices = _end_restore(run, move_output(run, output, worker_id), worker_id)
        mark_chained_restores(run, ready_indices)
        return ready_indices
    if not command.is_restore:
        return []
    if not faults.has_cpu_mismatch and get_cpu_type(worker_id) != run.get_producer_cpu_type(
        task_index
    ):
        faults.has_cpu_mismatch = True
        run.ownership.renew_assignment(task_index, None)
        run.request_directed_offer(task_index)
    elif (
        is_holder_lost(run, output)
        and len(faults.tried_reader_ids) < run.context.rules.max_mismatched_restore_count
        and (reader := find_untried_reader(run, output, assignment.waiters or []))
    ):
        faults.tried_reader_ids.append(reader)
        _end_restore(run, move_output(run, output, reader), None)
    else:
        message = (
            f"the output of {run.get_template(task_index).name} is on no reachable worker, a task "
            "may have read it, and recomputing it gave different bytes; retry the run, which sets "
            "checkpoint=True for this function, or make the function deterministic"
        )
        failure = AttemptFailure("digest_mismatch", "DigestMismatch", message)
        abandon_restore(run, output, failure, command.mismatch_timeout_s)
    return []


def adopt_outputs(run: ActiveRun, command: AdoptOutputs) -> list[int]:
    """Make the sender the holder of its copies, and return the successors now ready."""
    record, worker_id, version = run.record, command.worker_id, run.context.rules.version
    ready_indices = []
    if version >= 3:
        record.released_holders.pop(worker_id, None)
    for task_index, generation in command.outputs:
        output = record.outputs[task_index]
        if output is None or output.generation != generation:
            continue
        output = move_output(run, output, worker_id)
        if faults := record.fault_counts.get(task_index):
            faults.lost_holder = None
            if version >= 4:  # A later absence of the holder gets the whole timeout again.
                faults.failed_restore_count = 0
                faults.tried_reader_ids = [x for x in faults.tried_reader_ids if x != worker_id]
        if (assignment := record.assignments.get(task_index)) is None:
            continue
        if version == 1 or (version >= 3 and not assignment.was_started):
            ready_indices += _end_restore(run, output, worker_id if version >= 3 else None)
            continue
        # The restore may have started, so the run waits for its end, but no reader does.
        _notify_waiters(run, assignment, output)
        if version >= 3:
            ready_indices += _release_successors(run, task_index, assignment, worker_id)
    return [index for index in ready_indices if index in record.assignments]


def cancel_unneeded_restores(run: ActiveRun) -> None:
    """End the restores that have no reader left and have not started, and in turn their inputs'."""
    record, task_indices = run.record, run.unneeded_restore_indices
    while task_indices and record.finished_at is None and run.context.rules.version >= 3:
        task_index = task_indices.pop()
        assignment, output = record.assignments.get(task_index), record.outputs[task_index]
        is_cancellable = assignment is not None and not assignment.was_started
        if output and is_cancellable and not record.pending_reader_counts[task_index]:
            _end_restore(run, output, None)
    task_indices.clear()


def abandon_restore(
    run: ActiveRun, failed_output: OutputReference, failure: AttemptFailure, timeout_s: int = 0
) -> None:
    """Fail the run if a task waits for the output, and its holder has had its time to return."""
    outputs, max_count = _list_dependent_restores(run, failed_output), 1
    reported_outputs = [item for item in outputs if run.record.assignments[item.task_index].waiters]
    if all(output.holder != failed_output.holder for output in reported_outputs):
        outputs = [failed_output]  # No reader has tried its holder, so the blocked ones do.
    if not any(may_holder_return(run, output) for output in outputs):
        timeout_s = 0
    elif failure.kind == "digest_mismatch":
        max_count = run.context.rules.max_mismatched_restore_count
    for output in outputs:
        if any(run.record.outputs[index] is None for index in _list_waiting_tasks(run, output)):
            faults = run.get_fault_counts(output.task_index)
            faults.failed_restore_count += 1
            if faults.failed_restore_count == 1:
                faults.first_failed_restore_at = run.context.now
            # Another leader's clock may be behind that of the first failure.
            elapsed_s = abs(run.context.now - faults.first_failed_restore_at)
            if faults.failed_restore_count >= max_count and elapsed_s >= timeout_s:
                if not run.record.header.finish_branches or run.context.rules.version < 4:
                    run.fail_task(failed_output.task_index, failure)
                    return
                _fail_waiting_tasks(run, failed_output, outputs, failure)
                break
    # The run may finish without these restores. A reader that needs one of the outputs, and still
    # cannot reach its holder, reports it again.
    for output in outputs:
        for task_index in _end_restore(run, output, None):
            run.request_directed_offer(task_index)


def _fail_waiting_tasks(
    run: ActiveRun,
    failed_output: OutputReference,
    outputs: list[OutputReference],
    failure: AttemptFailure,
) -> None:
    """Fail only the uncommitted tasks that wait for `outputs`, so that other branches finish."""
    record, failed_index = run.record, failed_output.task_index
    if all(item.task_index != failed_index for item in record.task_failures):
        run.record_failure(failed_index, failure)
    message = (
        f"it depends on the lost output of {run.get_template(failed_index).name}, whose "
        f"recomputation failed with {failure.type_name:.80}"
    )
    for output in outputs:
        for task_index in _list_waiting_tasks(run, output):
            if record.outputs[task_index] is None:
                run.release_inputs(task_index)
                run.fail_task(task_index, AttemptFailure("worker_loss", "InputLost", message))


def _end_restore(run: ActiveRun, output: OutputReference, owner: WorkerId | None) -> list[int]:
    """Return the successors that waited only for the restore. They are now ready and `owner`'s."""
    task_index = output.task_index
    assignment = run.ownership.unassign_task(task_index)
    _notify_waiters(run, assignment, output)
    run.release_inputs(task_index)
    if not run.record.pending_reader_counts[task_index]:
        run.announce_consumed_output(task_index)
    ready_indices = _release_successors(run, task_index, assignment, owner)
    run.finish_if_done()
    return ready_indices


def _release_successors(
    run: ActiveRun, task_index: int, assignment: Assignment, owner: WorkerId | None
) -> list[int]:
    if not (assignment.is_replaceable and (commit := run.record.commits[task_index])):
        return unblock_readers(run, task_index, owner)
    assignment.is_replaceable = False
    commit.log_index, commit.committed_at = run.context.log_index, run.context.now
    return run.decrement_successors(task_index, owner)


def _notify_waiters(run: ActiveRun, assignment: Assignment, output: OutputReference) -> None:
    for waiter in assignment.waiters or ():
        run.context.outbox.append((waiter, OutputsMoved(run.run_id, [output])))
    assignment.waiters = None


def _list_dependent_restores(run: ActiveRun, output: OutputReference) -> list[OutputReference]:
    """Return `output` and the outputs whose restores wait for it, directly or not."""
    outputs, pending_outputs = {output.task_index: output}, [output]
    while pending_outputs:
        for task_index in _list_waiting_tasks(run, pending_outputs.pop()):
            if task_index not in outputs and (dependent := run.record.outputs[task_index]):
                outputs[task_index] = dependent
                pending_outputs.append(dependent)
    return list(outputs.values())


def _list_waiting_tasks(run: ActiveRun, output: OutputReference) -> list[int]:
    """Return the blocked readers of `output`, or all assigned ones if a reader has reported it."""
    assignments = run.record.assignments
    if not assignments[output.task_index].waiters:
        return list_blocked_readers(run, output.task_index)
    return [index for index in run.get_successors(output.task_index) if index in assignments]
