"""Selects the tasks of a plan that take the outputs of an earlier run.

The client applies it to a submitted plan, and the log to each graph that a task returns.
"""

import hashlib
from collections.abc import Iterable, Mapping, Sequence

from caravel.protocol.run_data_messages import ImportedOutput, ReuseTable
from caravel.protocol.task_graph import TaskGraph


def compute_signature(call_key: bytes, input_digests: Iterable[bytes]) -> bytes:
    return hashlib.sha256(b"".join([call_key, *input_digests])).digest()[:16]


def match_tasks(
    graph: TaskGraph,
    call_keys: Sequence[bytes],
    known_digests: Mapping[int, bytes],
    table: ReuseTable,
    match_counts: dict[bytes, int],
) -> dict[int, ImportedOutput]:
    """Return the earlier output of each task whose call and inputs equal those of a task there.

    Each output matches once, so two equal calls of a random function keep two values.
    """
    digests, matches = dict(known_digests), {}
    for task_index, call_key in enumerate(call_keys):
        input_digests = [digests.get(index, b"") for index in graph.get_inputs(task_index)]
        if task_index in known_digests or not all(input_digests):
            continue
        signature = compute_signature(call_key, input_digests)
        if (position := match_counts.get(signature, 0)) < len(outputs := table.get(signature, ())):
            match_counts[signature] = position + 1
            if _has_lost_sharing(graph, task_index, outputs[position]):
                continue
            matches[task_index] = outputs[position]
            digests[task_index] = outputs[position].reference.digest
    return matches


def _has_lost_sharing(graph: TaskGraph, task_index: int, output: ImportedOutput) -> bool:
    """A task that reads the whole of a detached output would find copies of shared objects."""
    parts, readers = output.reference.parts, graph.get_template(task_index).item_readers
    return parts is not None and parts.is_detached and not (readers and readers.are_all_readers)


def select_reused_outputs(
    graph: TaskGraph,
    matches: Mapping[int, ImportedOutput],
    executed_indices: Iterable[int],
    restores_checkpoints: bool = False,
) -> dict[int, ImportedOutput]:
    """Return the durable `matches` and their ancestors, whose digests must stay as they were.

    If `executed_indices` need a value that cannot be restored, all that derives from it runs again.
    Only the log entries of 0.5.0 and earlier set `restores_checkpoints`.
    """
    matches, pending_indices = dict(matches), list(executed_indices)
    visited_indices = set()
    while pending_indices:
        task_index = pending_indices.pop()
        output = matches.get(task_index)
        if output and not _can_provide_value(graph, task_index, output, restores_checkpoints):
            pending_indices += _discard_descendants(graph, matches, task_index)
        elif task_index not in visited_indices and not (output and output.reference.is_durable):
            visited_indices.add(task_index)
            pending_indices += graph.get_inputs(task_index)
    reused_outputs = {}
    pending_indices = [index for index, item in matches.items() if item.reference.is_durable]
    while pending_indices:
        if (task_index := pending_indices.pop()) in matches:
            reused_outputs[task_index] = matches.pop(task_index)
            pending_indices += graph.get_inputs(task_index)
    return reused_outputs


def _can_provide_value(
    graph: TaskGraph, task_index: int, output: ImportedOutput, restores_checkpoints: bool
) -> bool:
    """A restore must give the same bytes, which a checkpoint need not. `max_concurrency` is one."""
    template = graph.get_template(task_index)
    may_restore = not (
        template.concurrency_limit if restores_checkpoints else template.is_checkpoint
    )
    may_restore &= not output.reference.is_unverified or output.remainder is not None
    return output.reference.is_readable and (may_restore or output.reference.is_durable)


def _discard_descendants(
    graph: TaskGraph, matches: dict[int, ImportedOutput], task_index: int
) -> list[int]:
    discarded_indices, pending_indices = [], [task_index]
    while pending_indices:
        if matches.pop(index := pending_indices.pop(), None):
            discarded_indices.append(index)
            pending_indices += graph.get_successors(index)
    return discarded_indices
