"""Carries the durable outputs of a failed run over to its retry."""

from msgspec.structs import replace

from caravel.protocol.plan import unpack_indices
from caravel.store.runs.record import RunRecord
from caravel.store.runs.run import ActiveRun


def reuse_durable_outputs(run: ActiveRun, failed_record: RunRecord) -> None:
    """Commit those outputs in `run`, and their ancestors as outputs without a holder.

    An ancestor that another task reads is therefore restored with its committed digest, and the
    result never combines two different outputs of one task.
    """
    record = run.record
    template_indices = unpack_indices(record.plan.template_indices)
    ancestor_indices = set()
    for output in filter(None, reversed(failed_record.outputs)):
        task_index = output.task_index
        if not output.is_durable and task_index not in ancestor_indices:
            continue
        record.outputs[task_index] = replace(output, holder=None)
        record.commits[task_index] = failed_record.commits[task_index]
        record.ready_indices[task_index] = failed_record.ready_indices[task_index]
        record.pending_output_count -= task_index in run.output_indices
        record.template_commit_counts[template_indices[task_index]] += 1
        # A negative counter never reaches zero, so the task never becomes ready.
        record.pending_input_counts[task_index] = -1
        for successor in run.get_successors(task_index):
            record.pending_input_counts[successor] -= 1
        for input_index in run.get_inputs(task_index):
            record.pending_reader_counts[input_index] -= 1
            ancestor_indices.add(input_index)
    run.remaining_task_count -= sum(record.template_commit_counts)
