"""Finds all the lost ancestors of tasks in one step, and recomputes them in dataflow order."""

import math
from collections.abc import Iterable

from caravel.protocol.identifiers import WorkerId, get_cpu_type
from caravel.protocol.time_slices import (
    iterate_in_slices,
    pause_if_due,
)
from caravel.store.runs.holders import (
    has_holder_exited,
    is_output_lost,
    move_output,
    redirect_to_copy,
)
from caravel.store.runs.record import Assignment
from caravel.store.runs.run import ActiveRun


def start_restore(run: ActiveRun, task_index: int, owner: WorkerId | None) -> Assignment:
    faults, output = run.record.fault_counts.get(task_index), run.record.outputs[task_index]
    if output and faults and faults.lost_holder:
        # If the restore gives other bytes, the run needs this holder to return.
        move_output(run, output, faults.lost_holder)
        faults.lost_holder = None
    if task_index in run.record.expected_restore_indices:
        del run.record.expected_restore_indices[task_index]
    else:
        for input_index in run.get_inputs(task_index):
            run.record.pending_reader_counts[input_index] += 1
    return run.ownership.assign_task(task_index, owner)


def request_plan(run: ActiveRun, task_index: int) -> None:
    """Leave a new restore to the leader, which first asks the workers for copies and evictions."""
    run.ownership.defer_restore(task_index)
    run.context.directed_tasks.append((run.run_id, task_index))


def expect_restores(run: ActiveRun, task_indices: Iterable[int]) -> None:
    """Count the restores of reused outputs that `task_indices` will need as readers from now on.

    Otherwise an ancestor of several would be freed after each, and executed for the next.
    """
    record, expected_indices = run.record, run.record.expected_restore_indices
    pending_indices = [x for x in iterate_in_slices(task_indices) if record.outputs[x] is None]
    while pending_indices and run.context.rules.version >= 4:
        pause_if_due()
        for index in run.get_inputs(pending_indices.pop()):
            output = record.outputs[index]
            if output is None or output.holder or output.is_durable:
                continue
            if index not in expected_indices and index not in record.assignments:
                expected_indices[index] = None
                pending_indices.append(index)
                for input_index in run.get_inputs(index):
                    record.pending_reader_counts[input_index] += 1


def restore_lineage(
    run: ActiveRun,
    task_indices: Iterable[int],
    max_duration_s: float = math.inf,
    needs_plan: bool = False,
) -> None:
    """Restore the lost inputs of `task_indices`, and without `needs_plan` in turn their inputs.

    An output whose task took longer than `max_duration_s` is left for its reader to report.
    A restore is blocked until its inputs are restored. A task that has never committed is not:
    its owner tries the holder meanwhile, which may be reachable.
    """
    record, pending_indices = run.record, list(task_indices)
    while pending_indices:
        task_index = pending_indices.pop()
        awaited_indices = []
        for index in run.get_inputs(task_index):
            output, commit = record.outputs[index], record.commits[index]
            if output is None or not is_output_lost(run, output):
                continue
            if index not in record.assignments:
                is_long = commit is not None and commit.duration_s > max_duration_s
                if redirect_to_copy(run, output, []) or is_long:
                    continue
                start_restore(run, index, None)
                if needs_plan:
                    request_plan(run, index)
                else:
                    run.request_directed_offer(index)
                    pending_indices.append(index)
            awaited_indices.append(index)
        is_restore = record.outputs[task_index] is not None
        if awaited_indices and is_restore and not record.assignments[task_index].delay_s:
            run.ownership.block_restore(task_index, awaited_indices)


def list_blocked_readers(run: ActiveRun, task_index: int) -> list[int]:
    """Return the restores that are blocked until the restore of `task_index` ends."""
    assignments = run.record.assignments
    return [
        index
        for index in run.get_successors(task_index)
        if index in assignments and task_index in (assignments[index].awaited_inputs or ())
    ]


def unblock_readers(run: ActiveRun, task_index: int, owner: WorkerId | None) -> list[int]:
    """Return the restores that were blocked only by `task_index`, and that are now `owner`'s."""
    owned_indices = []
    for index in list_blocked_readers(run, task_index):
        awaited_inputs = run.record.assignments[index].awaited_inputs or {}
        awaited_inputs.pop(task_index, None)
        if awaited_inputs:
            continue
        faults = run.record.fault_counts.get(index)
        if (
            owner is None
            or get_cpu_type(owner) != run.get_producer_cpu_type(index)
            or (faults and faults.worker_errors)
            or run.get_declining_workers(index)
        ):
            run.request_directed_offer(index)
        else:
            run.ownership.transfer_task(index, owner)
            owned_indices.append(index)
    return owned_indices


def mark_chained_restores(run: ActiveRun, task_indices: list[int]) -> None:
    """A restore whose owner has just computed its last input may start without a further claim.

    That of a join needs the claim only if a returning holder could still cancel it.
    """
    for index in task_indices:
        faults, output = run.record.fault_counts.get(index), run.record.outputs[index]
        is_chained = output and run.graph.count_inputs(index) == 1
        if output and run.context.rules.version >= 5:
            is_chained = is_chained or not output.holder or has_holder_exited(run, output.holder)
        if is_chained and not (faults and faults.loss_count):
            assignment = run.record.assignments[index]
            assignment.is_started = assignment.was_started = True
