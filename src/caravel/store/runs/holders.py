"""Which worker is the holder of a committed output, and which others may have a copy."""

from msgspec.structs import replace

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.tasks import OutputReference
from caravel.store.runs.run import ActiveRun


def move_output(run: ActiveRun, output: OutputReference, holder: WorkerId) -> OutputReference:
    # A replica that loaded a snapshot may not know a reader that becomes the holder.
    run.ownership.add_participant(holder)
    moved_output = replace(output, holder=holder, generation=output.generation + 1)
    run.record.outputs[output.task_index] = moved_output
    run.ownership.held_indices[holder].append(output.task_index)
    if output.task_index in run.record.unsaved_indices:
        run.taints.request_saves([output.task_index])
    return moved_output


def is_holder_released(run: ActiveRun, output: OutputReference) -> bool:
    """Return whether `output` is only on a worker that the shard has released."""
    if output.holder is None or output.is_durable:
        return False
    return output.holder not in run.context.live_worker_ids


def is_output_lost(run: ActiveRun, output: OutputReference) -> bool:
    """Like `is_holder_released`, but also for an output that no worker stores any more."""
    if output.holder is None and run.context.rules.version >= 5:
        return not output.is_durable
    return is_holder_released(run, output)


def has_holder_exited(run: ActiveRun, holder: WorkerId) -> bool:
    is_live = holder in run.context.live_worker_ids
    return not is_live and run.record.released_holders.get(holder, False)


def is_holder_lost(run: ActiveRun, output: OutputReference) -> bool:
    """Return False if the holder may only be slow, paused or cut off."""
    holder = output.holder
    if holder is None:
        return run.context.rules.version > 1
    if has_holder_exited(run, holder):
        return True
    return holder in run.get_fault_counts(output.task_index).tried_reader_ids


def may_holder_return(run: ActiveRun, output: OutputReference) -> bool:
    """Unlike `is_holder_lost`, allow for a reader with a copy that was released for its silence."""
    is_silent = run.record.released_holders.get(output.holder or "") is False
    if is_silent and is_holder_released(run, output) and run.context.rules.version >= 4:
        return True
    return not is_holder_lost(run, output)


def redirect_to_copy(
    run: ActiveRun, output: OutputReference, reporters: list[WorkerId]
) -> OutputReference | None:
    """Replace a released holder by a reader, which may have a copy. Version 5 asks instead."""
    if not run.context.rules.max_tried_copy_count:
        return None
    faults = run.get_fault_counts(output.task_index)
    if faults.lost_holder in run.context.live_worker_ids and run.context.rules.version >= 3:
        returned_holder, faults.lost_holder = faults.lost_holder, None
        return move_output(run, output, returned_holder)
    lost_holder = faults.lost_holder or output.holder
    if (
        lost_holder is None
        or lost_holder in run.context.live_worker_ids
        or len(faults.tried_reader_ids) >= run.context.rules.max_tried_copy_count
        or (reader := find_untried_reader(run, output, reporters)) is None
    ):
        return None
    faults.lost_holder = lost_holder
    faults.tried_reader_ids.append(reader)
    return move_output(run, output, reader)


def find_untried_reader(
    run: ActiveRun, output: OutputReference, reporters: list[WorkerId]
) -> WorkerId | None:
    """Return a live worker that has read the lost `output`, and so may have a cached copy."""
    excluded_ids = {*run.get_fault_counts(output.task_index).tried_reader_ids, *reporters}
    for successor in run.get_successors(output.task_index):
        commit, assignment = run.record.commits[successor], run.record.assignments.get(successor)
        reader = commit.worker_id if commit else assignment.owner if assignment else None
        may_have_copy = run.context.rules.version < 5 or reader in run.record.unsurveyed_ids
        if may_have_copy and reader in run.context.live_worker_ids and reader not in excluded_ids:
            return reader
    return None
