"""Starts the restores of whole lineages, once the leader has asked which outputs remain."""

import math

from msgspec.structs import replace

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.structs import Message
from caravel.store.runs.holders import is_output_lost
from caravel.store.runs.lineage import restore_lineage
from caravel.store.runs.restores import should_restore_on_reporter
from caravel.store.runs.run import ActiveRun


class PlanRestores(Message):
    """The result of a survey of the run's workers. `AdoptOutputs` for their copies precedes it."""

    run_id: RunId
    evicted_outputs: list[tuple[int, int]]  # (task_index, generation). No answer listed them.
    tasks: list[tuple[int, int]]  # (task_index, epoch) of the unplanned restores that it covers.
    unsurveyed_ids: list[WorkerId]  # They did not answer in time, and may have further copies.


def plan_restores(run: ActiveRun, command: PlanRestores) -> None:
    record = run.record
    record.unsurveyed_ids = command.unsurveyed_ids
    for task_index, generation in command.evicted_outputs:
        if (output := record.outputs[task_index]) and output.generation == generation:
            record.outputs[task_index] = replace(output, holder=None)
            if task_index in record.unsaved_indices:  # No holder is left to end its save.
                run.taints.cancel_saves([output])
                run.finish_if_done()
    task_indices = [
        task_index
        for task_index, epoch in command.tasks
        if task_index in run.ownership.unplanned_indices and record.epochs[task_index] == epoch
    ]
    for task_index in task_indices:
        run.request_directed_offer(task_index)
    reported_indices = [index for index in task_indices if record.assignments[index].waiters]
    unreported_indices = [index for index in task_indices if not record.assignments[index].waiters]
    restore_lineage(run, reported_indices, math.inf)
    restore_lineage(run, unreported_indices, run.context.rules.max_unreported_restore_ms / 1000)
    _assign_hidden_outputs(run, reported_indices)


def _assign_hidden_outputs(run: ActiveRun, task_indices: list[int]) -> None:
    """A partition that hides a live holder from a reporter could hide other restores too."""
    indices_by_reporter: dict[WorkerId, list[int]] = {}
    for task_index in task_indices:
        output, waiters = run.record.outputs[task_index], run.record.assignments[task_index].waiters
        if (
            output
            and waiters
            and task_index in run.ownership.directed_indices
            and not is_output_lost(run, output)
            and waiters[0] in run.context.live_worker_ids
            and should_restore_on_reporter(run, output, waiters[0])
        ):
            run.ownership.transfer_task(task_index, waiters[0])
            indices_by_reporter.setdefault(waiters[0], []).append(task_index)
    for reporter, indices in indices_by_reporter.items():
        result = run.build_result(-1, indices, 0)
        result.run_id = run.run_id
        run.context.outbox.append((reporter, result))
