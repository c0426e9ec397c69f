"""Carries the durable outputs of a failed run over to its retry."""

from msgspec.structs import replace

from caravel.protocol.plan import unpack_indices
from caravel.store.runs.record import RunRecord
from caravel.store.runs.run import ActiveRun


def reuse_durable_outputs(run: ActiveRun, failed_record: RunRecord) -> None:
    """Commit those outputs in `run`, and disable the tasks that only they depend on."""
    record = run.record
    template_indices = unpack_indices(record.plan.template_indices)
    needed_indices = set(run.output_indices)
    for task_index in reversed(range(record.plan.task_count)):
        output = failed_record.outputs[task_index]
        if output is not None and (output.is_stored or output.inline_data is not None):
            record.outputs[task_index] = replace(output, holder=None)
            record.commits[task_index] = failed_record.commits[task_index]
            record.ready_indices[task_index] = failed_record.ready_indices[task_index]
            record.pending_output_count -= task_index in run.output_indices
            for successor in run.get_successors(task_index):
                record.pending_input_counts[successor] -= 1
        elif task_index in needed_indices:
            needed_indices.update(run.get_inputs(task_index))
            continue
        # A negative counter never reaches zero, so the task never becomes ready.
        record.pending_input_counts[task_index] = -1
        record.template_commit_counts[template_indices[task_index]] += 1
        for input_index in run.get_inputs(task_index):
            record.pending_reader_counts[input_index] -= 1
