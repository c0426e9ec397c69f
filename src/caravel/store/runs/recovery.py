"""Transitions of a run after the loss or the suspicion of a worker."""

from collections.abc import Collection

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.tasks import WORKER_LOST_TYPE_NAME, AttemptFailure, OutputReference, TaskSpec
from caravel.protocol.worker_messages import HoldersSuspected
from caravel.store.runs.attempts import abandon_task
from caravel.store.runs.holders import has_holder_exited
from caravel.store.runs.lineage import restore_lineage
from caravel.store.runs.restores import restore_awaited_output
from caravel.store.runs.run import ActiveRun
from caravel.store.runs.second_attempts import release_attempts


def release_worker(
    run: ActiveRun, worker_id: WorkerId, has_exited: bool, returned_ids: Collection[WorkerId]
) -> None:
    """Make the tasks of a suspected worker unowned. Handles in flight stay valid."""
    run.ownership.released_ids.add(worker_id)
    release_attempts(run, worker_id)
    held_outputs = run.ownership.list_held_outputs(worker_id)
    if held_outputs:
        run.record.released_holders[worker_id] = has_exited
    if not has_exited and run.context.rules.version >= 4:
        for output in held_outputs:
            faults = run.record.fault_counts.get(output.task_index)
            if faults and faults.lost_holder and has_holder_exited(run, faults.lost_holder):
                faults.lost_holder = None  # Only the silent reader can still return with a copy.
    for handle in run.ownership.list_handles(worker_id):
        if handle.task_index in run.record.assignments:  # A restore can end with an earlier one.
            _release_task(run, handle.task_index, worker_id, has_exited, returned_ids)
    if run.record.unsaved_indices and run.record.finished_at is None:
        run.taints.cancel_saves(held_outputs)
        run.finish_if_done()
    # The holder stays on record, because the suspicion may be wrong.
    for output in held_outputs:
        if run.record.pending_reader_counts[output.task_index] and not output.is_durable:
            restore_awaited_output(run, output.task_index)
    if held_outputs and run.context.rules.version >= 3 and run.record.finished_at is None:
        rules, assignments = run.context.rules, run.record.assignments.items()
        unowned_indices = [index for index, x in assignments if not (x.owner or x.is_unplanned)]
        max_duration_s = rules.max_unreported_restore_ms / 1000
        restore_lineage(run, unowned_indices, max_duration_s, needs_plan=rules.version >= 5)


def _release_task(
    run: ActiveRun,
    task_index: int,
    worker_id: WorkerId,
    has_exited: bool,
    returned_ids: Collection[WorkerId],
) -> None:
    assignment, faults = run.record.assignments[task_index], run.get_fault_counts(task_index)
    faults.loss_count += 1
    if run.context.rules.version >= 4:
        faults.first_attempt_at = faults.first_attempt_at or run.context.now
    faults.started_loss_count += assignment.is_started
    if assignment.is_isolated:
        faults.isolated_loss_count += 1
        # The task did not kill a worker that has reconnected or sent a command since its release.
        absent_ids = {*faults.absent_worker_ids, worker_id} - run.context.live_worker_ids
        faults.absent_worker_ids = tuple(sorted(absent_ids.difference(returned_ids)))
    assignment.is_started = assignment.is_isolated = False
    if assignment.suspected_execution is None:
        assignment.suspected_execution = worker_id, run.record.epochs[task_index]
    delay_s = faults.takeover_delay_s
    # The delay lets a live owner commit. A closed connection counts as the owner's death, unless
    # one that closed its connection has finished this task.
    is_dead = has_exited and set(faults.stale_epochs).isdisjoint(faults.exit_epochs)
    if delay_s and is_dead and run.context.rules.version >= 3:
        faults.exit_epochs.append(run.record.epochs[task_index])
        delay_s = 0.0
    if delay_s or faults.worker_errors or run.get_declining_workers(task_index):
        run.request_directed_offer(task_index, delay_s)
    else:
        run.ownership.set_owner(task_index, None)
    if len(faults.absent_worker_ids) >= run.context.rules.max_isolated_loss_count:
        message = (
            f"{faults.loss_count} workers were lost while they held the task, "
            f"{faults.isolated_loss_count} of them while it ran alone"
        )
        abandon_task(run, task_index, AttemptFailure("worker_loss", WORKER_LOST_TYPE_NAME, message))


def announce_suspected_holders(
    run: ActiveRun, reader: WorkerId, specs: list[TaskSpec], live_ids: set[WorkerId]
) -> None:
    """Spare `reader` the silence timeouts that the shard and other readers have waited for."""
    reported_specs = [spec for spec in specs if run.record.assignments[spec.task_index].waiters]
    for selected_specs, are_unreachable in (specs, False), (reported_specs, True):
        holders = [output.holder for spec in selected_specs for output in spec.inputs]
        if suspected_ids := run.ownership.released_ids.intersection(holders) - live_ids:
            message = HoldersSuspected(sorted(suspected_ids), are_unreachable)
            run.context.outbox.append((reader, message))


def list_released_outputs(
    run: ActiveRun, worker_id: WorkerId, task_indices: list[int]
) -> list[int]:
    """Return those of `task_indices` whose output is consumed, or has another holder."""
    record, released_indices = run.record, []
    for index in task_indices:
        output = record.outputs[index] if 0 <= index < len(record.outputs) else None
        if output and not (output.holder == worker_id and record.pending_reader_counts[index]):
            released_indices.append(index)
    return released_indices


def list_needed_outputs(run: ActiveRun, holder: WorkerId) -> list[OutputReference]:
    """Return the outputs that only `holder` is known to have and that a task has yet to read."""
    reader_counts = run.record.pending_reader_counts
    return [
        output
        for output in run.ownership.list_held_outputs(holder)
        if reader_counts[output.task_index] and not output.is_durable
    ]
