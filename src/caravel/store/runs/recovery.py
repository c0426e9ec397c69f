"""Transitions of a run after a fault: retries, lost owners and lost outputs."""

from msgspec.structs import replace

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.tasks import OutputReference, TaskFailure, TaskSpec
from caravel.protocol.worker_messages import (
    AdoptOutputs,
    CommandResult,
    CommitTask,
    FailAttempt,
    HoldersSuspected,
    OutputsMoved,
    RestoreOutputs,
)
from caravel.store.runs.run import ActiveRun

FIRST_RETRY_DELAY_S = 0.1
MAX_RETRY_DELAY_S = 30.0


def commit_later_output(
    run: ActiveRun, command: CommitTask, output: OutputReference
) -> CommandResult:
    """Handle a repeat, a duplicate execution or a restore of the committed `output`.

    None of them decrements a counter, so a join cannot fire twice.
    """
    task_index = command.task_index
    is_match = command.output.digest == output.digest
    if task_index in run.record.assignments:
        if is_match:
            run.get_fault_counts(task_index).restore_count += 1
            _move_output(run, output, command.worker_id)
        elif command.is_restore:
            message = (
                f"the output of {run.get_template(task_index).name} is on no reachable worker, and "
                "recomputing it gave different bytes; make the function deterministic or set "
                "checkpoint=True, then submit the graph again"
            )
            failure = TaskFailure("digest_mismatch", "DigestMismatch", message)
            _fail_task(run, task_index, failure, command.mismatch_timeout_s)
    assignments = run.record.assignments
    # Tickets, not specs: the sender may already have delegated these successors.
    tickets = [
        run.ownership.get_ticket(successor)
        for successor in (() if command.is_restore else run.get_successors(task_index))
        if successor in assignments and assignments[successor].owner == command.worker_id
    ]
    return CommandResult(command.request_id, [], tickets, is_output_rejected=not is_match)


def fail_attempt(run: ActiveRun, command: FailAttempt) -> CommandResult:
    record, task_index, failure = run.record, command.task_index, command.failure
    result = CommandResult(command.request_id, [], [])
    if task_index not in record.assignments or record.epochs[task_index] != command.epoch:
        return result
    if failure.log_text:
        run.append_log(task_index, failure.log_text)
    faults = run.get_fault_counts(task_index)
    retries = run.get_template(task_index).retries
    if failure.kind == "crash":
        faults.crash_count += 1
        can_retry = faults.crash_count < max(run.context.rules.max_crash_count, retries + 1)
    else:
        faults.failure_count += 1
        can_retry = failure.kind in ("exception", "timeout") and faults.failure_count <= retries
    if can_retry:
        waiters = run.ownership.unassign_task(task_index).waiters
        run.ownership.assign_task(task_index, command.worker_id).waiters = waiters
        result.specs.append(run.build_spec(task_index))
        exponent = min(faults.failure_count + faults.crash_count - 1, 16)
        result.retry_delay_s = min(FIRST_RETRY_DELAY_S * 2**exponent, MAX_RETRY_DELAY_S)
    else:
        _fail_task(run, task_index, failure)
    return result


def restore_outputs(run: ActiveRun, command: RestoreOutputs) -> CommandResult:
    """Give the sender the re-execution of each output, its new location, or a wait for it."""
    result = CommandResult(command.request_id, [], [])
    moved_outputs = []
    for task_index, generation in command.outputs:
        output = run.record.outputs[task_index]
        if output is None:
            continue
        if output.generation != generation or output.is_durable:
            moved_outputs.append(output)
            continue
        assignment = run.record.assignments.get(task_index)
        if assignment is None:
            assignment = run.ownership.assign_task(task_index, command.worker_id)
            result.tickets.append(run.ownership.get_ticket(task_index))
        if assignment.waiters is None:
            assignment.waiters = []
        if command.worker_id not in assignment.waiters:
            assignment.waiters.append(command.worker_id)
    if moved_outputs:
        run.context.outbox.append((command.worker_id, OutputsMoved(run.run_id, moved_outputs)))
    return result


def adopt_outputs(run: ActiveRun, command: AdoptOutputs) -> CommandResult:
    for task_index, generation in command.outputs:
        output = run.record.outputs[task_index]
        if output is not None and output.generation == generation:
            _move_output(run, output, command.worker_id)
    return CommandResult(command.request_id, [], [])


def release_worker(run: ActiveRun, worker_id: WorkerId, live_ids: set[WorkerId]) -> None:
    """Make the tasks of a suspected worker unowned. Tickets in flight stay valid."""
    record = run.record
    run.ownership.released_ids.add(worker_id)
    for ticket in run.ownership.list_tickets(worker_id):
        task_index = ticket.task_index
        assignment = record.assignments.get(task_index)
        if assignment is None:  # A restore that ended with one earlier in this loop.
            continue
        faults = run.get_fault_counts(task_index)
        faults.loss_count += 1
        if assignment.is_isolated:
            assignment.is_isolated = False
            faults.isolated_loss_count += 1
            # The task did not kill a worker that has sent a command since its release.
            absent_ids = {*faults.absent_worker_ids, worker_id} - live_ids
            faults.absent_worker_ids = tuple(sorted(absent_ids))
        run.ownership.set_owner(task_index, None)
        if len(faults.absent_worker_ids) >= run.context.rules.max_isolated_loss_count:
            message = (
                f"{faults.loss_count} workers were lost while they held the task, "
                f"{faults.isolated_loss_count} of them while it ran alone"
            )
            _fail_task(run, task_index, TaskFailure("worker_loss", "WorkerLost", message))
    # A join would notice these losses only when it fires, which is on the critical path. The
    # holder stays on record, because the suspicion may be wrong.
    for output in list_needed_outputs(run, worker_id):
        if output.task_index not in record.assignments and any(
            record.pending_input_counts[successor] > 0
            for successor in run.get_successors(output.task_index)
        ):
            run.ownership.assign_task(output.task_index, None)


def announce_suspected_holders(
    run: ActiveRun, reader: WorkerId, specs: list[TaskSpec], live_ids: set[WorkerId]
) -> None:
    """Spare `reader` the silence timeout that the shard has already waited for."""
    holders = [output.holder for spec in specs for output in spec.inputs]
    if suspected_ids := run.ownership.released_ids.intersection(holders) - live_ids:
        run.context.outbox.append((reader, HoldersSuspected(sorted(suspected_ids))))


def list_needed_outputs(run: ActiveRun, holder: WorkerId) -> list[OutputReference]:
    """Return the outputs that only `holder` is known to have and that a task has yet to read."""
    reader_counts = run.record.pending_reader_counts
    return [
        output
        for output in run.record.outputs
        if output is not None
        and output.holder == holder
        and reader_counts[output.task_index]
        and not output.is_durable
    ]


def _move_output(run: ActiveRun, output: OutputReference, holder: WorkerId) -> None:
    moved_output = replace(output, holder=holder, generation=output.generation + 1)
    run.record.outputs[output.task_index] = moved_output
    if output.task_index in run.record.assignments:
        _end_restore(run, moved_output)


def _end_restore(run: ActiveRun, output: OutputReference) -> None:
    for waiter in run.ownership.unassign_task(output.task_index).waiters or ():
        run.context.outbox.append((waiter, OutputsMoved(run.run_id, [output])))
    run.finish_if_done()


def _fail_task(run: ActiveRun, task_index: int, failure: TaskFailure, timeout_s: int = 0) -> None:
    if (failed_output := run.record.outputs[task_index]) is None:
        run.fail_task(task_index, failure)
        return
    max_count = (
        run.context.rules.max_mismatched_restore_count if failure.kind == "digest_mismatch" else 1
    )
    outputs = _list_dependent_restores(run, failed_output)
    for output in outputs:
        if any(run.record.outputs[index] is None for index in _list_waiting_tasks(run, output)):
            faults = run.get_fault_counts(output.task_index)
            faults.failed_restore_count += 1
            if faults.failed_restore_count == 1:
                faults.first_failed_restore_at = run.context.now
            # Another leader's clock may be behind that of the first failure.
            elapsed_s = abs(run.context.now - faults.first_failed_restore_at)
            if faults.failed_restore_count >= max_count and elapsed_s >= timeout_s:
                run.fail_task(task_index, failure)
                return
    # The run may finish without these restores. A reader that needs one of the outputs, and still
    # cannot reach its holder, reports it again.
    for output in outputs:
        _end_restore(run, output)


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
    """Return the assigned readers of `output`, if a reader has reported it as unreachable."""
    assignments = run.record.assignments
    if not assignments[output.task_index].waiters:
        return []
    return [index for index in run.get_successors(output.task_index) if index in assignments]
