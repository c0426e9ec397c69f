"""Commits the outputs of earlier runs in a run: for a retry, `reuse` and `get_output`.

A durable output comes with its ancestors, as outputs without a holder. An ancestor that another
task reads is restored with its committed digest, so no result combines two outputs of one task.
"""

from msgspec.structs import replace

from caravel.protocol.plan import ReturnedGraph
from caravel.protocol.reuse_matching import match_tasks, select_reused_outputs
from caravel.protocol.run_data_messages import ImportedOutput, RunImports
from caravel.protocol.task_graph import TaskGraph
from caravel.protocol.tasks import OutputReference
from caravel.protocol.time_slices import (
    iterate_in_slices,
    pause_if_due,
)
from caravel.store.runs.lineage import expect_restores
from caravel.store.runs.record import Commit, ReuseState, RunRecord
from caravel.store.runs.run import ActiveRun
from caravel.store.runs.seeds import assign_reuse_seeds


def reuse_durable_outputs(run: ActiveRun, failed_record: RunRecord) -> None:
    """`run` is the retry of `failed_record`, and already has its expansions."""
    record = run.record
    record.checkpointed_names, record.reuse = failed_record.checkpointed_names, failed_record.reuse
    record.edge_count, record.plan_size = failed_record.edge_count, failed_record.plan_size
    record.remainders = failed_record.remainders.copy()
    if record.checkpointed_names and record.reuse is not None:
        # The table may have the output whose restore gave other bytes, so no task matches it.
        # Returned graphs must still avoid its seeds, which the kept outputs have.
        unmatchable_state = replace(record.reuse, reusing_indices={}, matched_indices={})
        record.reuse = unmatchable_state if run.context.rules.version >= 5 else None
    reused_outputs = [x for x in iterate_in_slices(failed_record.outputs) if x and x.is_durable]
    for output in reused_outputs:  # The list grows by the ancestors.
        pause_if_due()
        task_index = output.task_index
        if record.outputs[task_index] is not None:
            continue
        _commit_reused_output(run, output, failed_record.commits[task_index])
        record.ready_indices[task_index] = failed_record.ready_indices[task_index]
        is_temporary = output.is_stored and task_index in failed_record.temporary_indices
        if is_temporary and (output.is_unverified or run.context.rules.version >= 5):
            is_optional = failed_record.temporary_indices[task_index]
            run.mark_if_temporary(task_index, output.size, is_optional)
        for input_index in run.get_inputs(task_index):
            if input_output := failed_record.outputs[input_index]:
                reused_outputs.append(input_output)


def import_outputs(run: ActiveRun, imports: RunImports) -> None:
    for task_index, output in sorted((imports.reused_outputs | imports.referenced_outputs).items()):
        pause_if_due()
        _import_output(run, task_index, output)
    # No task can recompute a referenced output.
    reused_indices = imports.reused_outputs.keys() - imports.referenced_outputs.keys()
    _mark_temporary_imports(
        run, {x: imports.reused_outputs[x] for x in iterate_in_slices(reused_indices)}
    )
    run.record.plan.task_seeds = {}  # The logged plan has the same dict.
    assign_reuse_seeds(run, imports.reused_outputs, range(run.record.plan.task_count))
    if imports.reuse_table:
        run.record.reuse = ReuseState(
            imports.reuse_table,
            dict.fromkeys(imports.reusing_indices),
            dict.fromkeys(imports.matched_indices),
        )


def reuse_returned_tasks(
    run: ActiveRun, state: ReuseState, graph: ReturnedGraph, run_indices: list[int]
) -> None:
    """`run_indices` has the index in `run` of each task of `graph`, which `run` has just gained."""
    plan_graph, outputs = TaskGraph(graph.plan), run.record.outputs
    digests = {
        index: output.digest
        for index in graph.input_positions
        if 0 <= index < len(run_indices) and (output := outputs[run_indices[index]])
    }
    call_keys = graph.call_keys[: len(run_indices)]
    matches = match_tasks(plan_graph, call_keys, digests, state.table, state.match_counts)
    state.matched_indices.update((run_indices[index], None) for index in matches)
    new_indices = [index for index in range(len(run_indices)) if index not in digests]
    for task_index in map(run_indices.__getitem__, new_indices):
        origin_indices = map(run.graph.get_origin_index, run.get_inputs(task_index))
        if all(index in state.matched_indices for index in origin_indices):
            state.reusing_indices[task_index] = None
    executed_indices = [index for index in new_indices if index not in matches] + new_indices[-1:]
    reused_outputs = select_reused_outputs(
        plan_graph, matches, executed_indices, restores_checkpoints=run.context.rules.version < 5
    )
    outputs_by_run_index = {run_indices[index]: item for index, item in reused_outputs.items()}
    assign_reuse_seeds(
        run,
        outputs_by_run_index,
        map(run_indices.__getitem__, new_indices),
        is_returned=True,
    )
    for index, item in sorted(reused_outputs.items()):
        _import_output(run, run_indices[index], item)
        if item.reference.is_stored:
            run.context.new_blob_ids += item.reference.list_blob_ids(item.run_id)
    _mark_temporary_imports(run, outputs_by_run_index)
    expect_restores(run, map(run_indices.__getitem__, new_indices))


def _mark_temporary_imports(run: ActiveRun, outputs: dict[int, ImportedOutput]) -> None:
    """An output may be released before the run's completion only if its inputs can be restored."""
    unrestorable_indices = set[int]()
    for task_index, output in iterate_in_slices(sorted(outputs.items())):
        reference = output.reference
        has_inputs = unrestorable_indices.isdisjoint(run.get_inputs(task_index))
        if output.is_temporary and reference.is_stored:
            run.mark_if_temporary(task_index, reference.size, output.is_optional and has_inputs)
        elif not (reference.is_durable or (reference.is_readable and has_inputs)):
            unrestorable_indices.add(task_index)


def _import_output(run: ActiveRun, task_index: int, output: ImportedOutput) -> None:
    log_index, now = run.context.log_index, run.context.now
    reference = replace(
        output.reference,
        task_index=task_index,
        generation=0,
        reader_count=len(run.get_successors(task_index)) or 1,
    )
    if reference.is_stored:
        reference.source_run_id = reference.source_run_id or output.run_id
    commit = Commit(
        output.producer_id, log_index, now, now, output.duration_s, 0.0, output.drawn_mask
    )
    _commit_reused_output(run, reference, commit)
    if output.remainder:
        if output.remainder_base:
            run.record.remainders.add_base(output.remainder_base)
        run.add_remainder(reference, output.remainder)
    run.record.ready_indices[task_index] = log_index


def _commit_reused_output(run: ActiveRun, output: OutputReference, commit: Commit | None) -> None:
    record, task_index = run.record, output.task_index
    record.outputs[task_index] = replace(output, holder=None)
    record.commits[task_index] = commit
    record.reused_indices[task_index] = None
    if task_index in run.graph.output_indices:
        run.count_run_output(task_index)
    record.template_commit_counts[run.get_template_index(task_index)] += 1
    run.remaining_task_count -= 1
    # Its inputs are committed too, so its counter ends at -1 and it never becomes ready.
    record.pending_input_counts[task_index] -= 1
    for successor in run.get_successors(task_index):
        record.pending_input_counts[successor] -= 1
    for input_index in run.get_inputs(task_index):
        record.pending_reader_counts[input_index] -= 1
