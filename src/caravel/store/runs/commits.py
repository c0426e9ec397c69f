"""Decides what a commit is: a first output, an expansion, a restore, a repeat or a stale one."""

from msgspec.structs import replace

from caravel.protocol.worker_messages import CommandResult, CommitTask, FailAttempt, FinishSave
from caravel.store.runs import attempts, expansions, restores
from caravel.store.runs.run import ActiveRun
from caravel.store.runs.second_attempts import keep_attempt
from caravel.store.runs.version_pins import pin_package_versions


def commit_task(run: ActiveRun, command: CommitTask) -> CommandResult:
    """Only the latest execution or its first attempt wins, so no replaced one ends a run."""
    task_index, graph = command.task_index, command.output.returned_graph
    if not run.ownership.is_current_execution(command.worker_id, task_index, command.epoch):
        return answer_outdated_commit(run, command)
    if command.output.package_versions and (failure := pin_package_versions(run, command)):
        epoch = run.record.epochs[task_index] if command.epoch is None else command.epoch
        decline = FailAttempt(
            command.worker_id, command.request_id, run.run_id, task_index, epoch, failure
        )
        attempts.fail_attempt(run, decline)
        return CommandResult(
            command.request_id, [], [], is_output_rejected=not _has_committed_digest(run, command)
        )
    if run.ownership.first_attempts:
        keep_attempt(run, task_index, command.worker_id)
    if (output := run.record.outputs[task_index]) is None:
        if graph is None:
            return run.commit_first_output(command)
        return expansions.commit_expansion(run, command, graph)
    is_replaceable = run.record.assignments[task_index].is_replaceable
    if graph is not None and is_replaceable and run.context.rules.version >= 4:
        return expansions.commit_expansion(run, command, graph)
    if (ready_indices := restores.commit_restore(run, command, output)) is None:
        return CommandResult(command.request_id, [], [], are_receipts_stale=True)
    result = run.build_result(command.request_id, ready_indices, command.spec_count)
    result.is_output_rejected = not _has_committed_digest(run, command)
    result.restored_index = None if result.is_output_rejected else task_index
    return result


def answer_outdated_commit(run: ActiveRun, command: CommitTask) -> CommandResult:
    """Handle a repeat or a superseded execution. No counter changes, so no join fires twice."""
    task_index, assignments = command.task_index, run.record.assignments
    task_indices = [task_index]
    is_committed = run.record.outputs[task_index] is not None
    if is_committed and not command.is_restore:
        task_indices += run.get_successors(task_index)
    elif task_index in assignments:
        attempts.record_stale_commit(run, command)
    # Handles, not specs: the sender may already have delegated these tasks.
    handles = [
        run.ownership.get_handle(index)
        for index in task_indices
        if index in assignments and assignments[index].owner == command.worker_id
    ]
    is_rejected = not _has_committed_digest(run, command)
    return CommandResult(command.request_id, [], handles, is_output_rejected=is_rejected)


def finish_save(run: ActiveRun, command: FinishSave) -> None:
    """After stale receipts, as from a replica that has restarted, the holder uploads again."""
    record, task_index, upload = run.record, command.task_index, command.output
    if task_index not in record.unsaved_indices or (output := record.outputs[task_index]) is None:
        return
    if upload and upload.digest == output.digest and not output.is_durable:
        # A reader that cannot fetch it from its holder accepts only a later generation.
        output = replace(output, generation=output.generation + 1)
        if not run.add_output_blob(output, upload):
            run.taints.request_saves([task_index])
            return
        record.outputs[task_index] = output
    elif output.holder != command.worker_id:
        return  # The new holder has a request too.
    del record.unsaved_indices[task_index]
    run.finish_if_done()


def _has_committed_digest(run: ActiveRun, command: CommitTask) -> bool:
    output = run.record.outputs[command.task_index]
    return output is not None and output.digest == command.output.digest
