"""Discards the outputs that a retry cannot keep: after a failure, a mismatch or a package change.

The leader logs the result, so none of this is part of log application.
"""

import itertools
from collections import defaultdict

from msgspec.structs import replace

from caravel.protocol.dask_limits import UPDATE_TASK_NAME
from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.task_graph import TaskGraph
from caravel.protocol.time_slices import (
    iterate_in_slices,
    pause_if_due,
)
from caravel.store.runs.record import RunRecord


def discard_tainted_outputs(record: RunRecord) -> RunRecord:
    """Return a copy without the outputs that are allowed failures, or derive from one."""
    if not record.tainted_indices:
        return record
    record = replace(record, plan=replace(record.plan), outputs=record.outputs.copy())
    for index in record.tainted_indices:
        record.outputs[index] = None
    _discard_unrestorable_inputs(record)
    _remove_discarded_expansions(record)
    return record


def checkpoint_mismatched_function(record: RunRecord) -> RunRecord:
    """Return a copy in which each such function is a checkpoint, and no output of it is restored.

    The copy is valid only as the `failed_record` of `RunTable.add_run`.
    """
    names = dict.fromkeys(
        item.task_name
        for item in (record.failure, *record.task_failures)
        if item and item.failure.kind == "digest_mismatch" and item.task_name
    )
    if not names:
        return record
    templates = [
        replace(template, is_checkpoint=True) if template.name in names else template
        for template in record.plan.templates
    ]
    plan = replace(record.plan, templates=templates)
    record = replace(record, plan=plan, outputs=record.outputs.copy())
    record.checkpointed_names = [*record.checkpointed_names, *names]
    _discard_unrestorable_inputs(record)
    _remove_discarded_expansions(record)
    return record


def discard_computed_outputs(record: RunRecord, package_change: str) -> RunRecord:
    """Return a copy that has only the outputs of `get_output`, which no task can compute.

    Raise if that would repeat a checkpoint, such as the read of data that the run has overwritten.
    """
    graph = TaskGraph(record.plan, record.expansions)
    record = replace(record, plan=replace(record.plan), outputs=record.outputs.copy(), reuse=None)
    for index, output in enumerate(iterate_in_slices(record.outputs)):
        template = graph.get_template(index)
        is_root_import = index in record.reused_indices and not graph.get_inputs(index)
        if is_root_import and (template.name, template.retries) == ("get_output", 0):
            continue
        # A function may also ask for a checkpoint while it runs.
        is_checkpoint = template.is_checkpoint or record.temporary_indices.get(index) is False
        if (output and output.is_durable and is_checkpoint) or template.name == UPDATE_TASK_NAME:
            raise IncompatibleVersionError(
                f"the workers have {package_change}, so a retry would mix two builds, or repeat "
                f"the finished checkpoint {template.name!r} of run_id={record.header.run_id}; "
                "start a worker with the earlier build, or submit the graph again"
            )
        record.outputs[index] = None
    _remove_discarded_expansions(record)
    return record


def _discard_unrestorable_inputs(record: RunRecord) -> None:
    """Discard each output that the retry would need, and could not restore."""
    graph, outputs = TaskGraph(record.plan, record.expansions), record.outputs
    child_indices = defaultdict[int | None, list[int]](list)
    for index in range(record.plan.task_count, len(outputs)):
        child_indices[graph.get_parent_index(index)].append(index)

    def discard_output(task_index: int) -> list[int]:
        """Also discard what derives from it, so that no task reads two generations. Return all."""
        discarded_indices, derived_indices = [], [task_index]
        while derived_indices:
            pause_if_due()
            if outputs[index := derived_indices.pop()] is not None:
                outputs[index] = None
                discarded_indices.append(index)
                derived_indices += graph.get_successors(index)
                derived_indices += child_indices.get(index, ())
        return discarded_indices

    pending_indices = [x for x, output in enumerate(iterate_in_slices(outputs)) if output is None]
    executed_indices = set(pending_indices)  # The retry computes or restores these.
    while pending_indices:
        pause_if_due()
        for index in graph.get_inputs(pending_indices.pop()):
            if (output := outputs[index]) is None or output.is_durable:
                continue
            template = graph.get_template(index)
            is_mismatched = template.name in record.checkpointed_names
            if is_mismatched or template.concurrency_limit or not output.is_readable:
                pending_indices += discard_output(index)
            elif index not in executed_indices:
                executed_indices.add(index)
                pending_indices.append(index)


def _remove_discarded_expansions(record: RunRecord) -> None:
    """A task that runs again may return another graph. Renumber the tasks of the other graphs."""
    if not record.expansions:
        return
    new_indices = {index: index for index in range(record.plan.task_count)}
    expansions, old_indices = [], itertools.count(record.plan.task_count)
    for expansion in record.expansions:
        task_indices = list(itertools.islice(old_indices, len(expansion.tasks)))
        if record.outputs[expansion.parent_index] is None:
            for task in expansion.tasks:
                record.edge_count -= len(task.input_indices)
                record.plan_size -= len(task.arguments) + sum(map(len, task.literal_blob_ids))
            continue
        new_indices.update(zip(task_indices, itertools.count(len(new_indices))))
        tasks = [
            replace(task, input_indices=[new_indices[index] for index in task.input_indices])
            for task in expansion.tasks
        ]
        parent_index = new_indices[expansion.parent_index]
        expansions.append(replace(expansion, parent_index=parent_index, tasks=tasks))
    record.expansions = expansions
    record.outputs = [
        (output := record.outputs[old_index]) and replace(output, task_index=new_index)
        for old_index, new_index in new_indices.items()
    ]
    record.plan.task_seeds = {
        new_indices[index]: seed
        for index, seed in record.plan.task_seeds.items()
        if index in new_indices
    }
    record.temporary_indices = {
        new_indices[index]: is_optional
        for index, is_optional in record.temporary_indices.items()
        if index in new_indices
    }
    record.commits = [record.commits[index] for index in new_indices]
    record.ready_indices = [record.ready_indices[index] for index in new_indices]
