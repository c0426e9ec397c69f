"""Carries the durable outputs and the expansions of a failed run over to its retry."""

from msgspec.structs import replace

from caravel.store.runs.expansions import add_expansion
from caravel.store.runs.record import RunRecord
from caravel.store.runs.run import ActiveRun


def reuse_durable_outputs(run: ActiveRun, failed_record: RunRecord) -> None:
    """Commit those outputs in `run`, and their ancestors as outputs without a holder.

    An ancestor that another task reads is therefore restored with its committed digest, and the
    result never combines two different outputs of one task.
    """
    record = run.record
    record.checkpointed_names = failed_record.checkpointed_names
    record.edge_count, record.plan_size = failed_record.edge_count, failed_record.plan_size
    for expansion in failed_record.expansions:
        add_expansion(run, expansion)
    reused_outputs = [output for output in failed_record.outputs if output and output.is_durable]
    for output in reused_outputs:  # The list grows by the ancestors.
        task_index = output.task_index
        if record.outputs[task_index] is not None:
            continue
        record.outputs[task_index] = replace(output, holder=None)
        record.commits[task_index] = failed_record.commits[task_index]
        record.ready_indices[task_index] = failed_record.ready_indices[task_index]
        record.pending_output_count -= task_index in run.graph.output_indices
        record.template_commit_counts[run.get_template_index(task_index)] += 1
        # Its inputs are reused too, so its counter ends at -1 and it never becomes ready.
        record.pending_input_counts[task_index] -= 1
        for successor in run.get_successors(task_index):
            record.pending_input_counts[successor] -= 1
        for input_index in run.get_inputs(task_index):
            record.pending_reader_counts[input_index] -= 1
            if input_output := failed_record.outputs[input_index]:
                reused_outputs.append(input_output)
    run.remaining_task_count = len(record.outputs) - sum(record.template_commit_counts)
