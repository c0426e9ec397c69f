"""Prepares the retry of a run that failed because a recomputed output had other bytes.

The leader logs the result, so none of this is part of log application.
"""

from msgspec.structs import replace

from caravel.store.runs.record import RunRecord
from caravel.store.runs.task_graph import TaskGraph


def checkpoint_mismatched_function(record: RunRecord) -> RunRecord:
    """Return a copy in which that function is a checkpoint, and no output of it is restored."""
    failure = record.failure
    if not failure or failure.failure.kind != "digest_mismatch" or not (name := failure.task_name):
        return record
    templates = [
        replace(template, is_checkpoint=True) if template.name == name else template
        for template in record.plan.templates
    ]
    plan = replace(record.plan, templates=templates)
    record = replace(record, plan=plan, outputs=record.outputs.copy())
    record.checkpointed_names = [*record.checkpointed_names, name]
    _discard_unrestorable_inputs(record)
    if any(record.outputs[item.parent_index] is None for item in record.expansions):
        _discard_expansions(record)
        _discard_unrestorable_inputs(record)
    return record


def _discard_expansions(record: RunRecord) -> None:
    """A task that runs again may return another graph, and task indices allow no gaps."""
    graph = TaskGraph(record.plan)
    del record.outputs[record.plan.task_count :]
    for expansion in record.expansions:
        if expansion.parent_index < record.plan.task_count:
            # The parent may be discarded already: in the expanded graph it has no successors.
            for index in (expansion.parent_index, *graph.get_successors(expansion.parent_index)):
                _discard_output(record, graph, index)
    record.expansions = []


def _discard_unrestorable_inputs(record: RunRecord) -> None:
    """Discard each checkpoint and each returned graph's value that the retry would restore."""
    graph, outputs = TaskGraph(record.plan, record.expansions), record.outputs
    pending_indices = [index for index, output in enumerate(outputs) if output is None]
    executed_indices = set(pending_indices)  # The retry computes or restores these.
    while pending_indices:
        for index in graph.get_inputs(pending_indices.pop()):
            if (output := outputs[index]) is None or output.is_durable:
                continue
            if graph.get_template(index).is_checkpoint or not output.is_readable:
                pending_indices += _discard_output(record, graph, index)
            elif index not in executed_indices:
                executed_indices.add(index)
                pending_indices.append(index)


def _discard_output(record: RunRecord, graph: TaskGraph, task_index: int) -> list[int]:
    """Also discard what derives from it, so that no task reads two generations. Return all."""
    discarded_indices, pending_indices = [], [task_index]
    while pending_indices:
        if record.outputs[index := pending_indices.pop()] is not None:
            record.outputs[index] = None
            discarded_indices.append(index)
            pending_indices += graph.get_successors(index)
    return discarded_indices
