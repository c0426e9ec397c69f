"""Rewrites the pieces of rechunks, halos and shuffles as the items of one output for each chunk.

The result is a valid Dask graph. The converter turns its `select_*` tasks into edges, and a split
joins the task of its chunk if nothing else reads that. See journal/item-edges.md.
"""

import collections
import math
from collections.abc import Callable, Container, Hashable, Mapping, Sequence
from typing import Any

from dask._task_spec import Alias, DataNode, Task, TaskRef

from caravel.graph.dask_adapter.editing import Graph, select_ancestors
from caravel.graph.dask_adapter.piece_tasks import (
    HALO_PREFIX,
    PieceCall,
    list_sources,
    map_subgraph_inputs,
    parse_piece,
    replace_fused_piece,
    select_item,
    select_items,
)
from caravel.graph.dask_adapter.pieces import take_pieces
from caravel.protocol.dask_limits import MAX_SHUFFLE_PIECE_COUNT, MAX_SHUFFLE_STAGE_COUNT
from caravel.serialization.arguments.pickler import SharedValue


def merge_piece_tasks(
    graph: Graph, output_keys: list[Hashable], fixed_keys: Container[Hashable]
) -> tuple[Graph, dict[Hashable, Hashable]]:
    """Return the new graph, and the chunk of each added split. `fixed_keys` stay as they are."""
    graph, chunk_keys = select_ancestors(graph, output_keys), dict[Hashable, Hashable]()
    if any(type(key) is tuple and key and str(key[0]).startswith("rechunk-") for key in graph):
        from caravel.graph.dask_adapter.rechunks import merge_rechunk_stages  # It imports NumPy.

        if chunk_keys := merge_rechunk_stages(graph, output_keys, fixed_keys):
            graph = select_ancestors(graph, output_keys)

    def resolve_key(key: Hashable) -> Hashable:
        while type(entry := graph[key]) is Alias:
            key = entry.target
        return key

    result_keys = set(map(resolve_key, output_keys))
    # By chunk: the task of each piece, the piece's key, and its call.
    pieces = collections.defaultdict[Any, list[tuple[Any, Any, PieceCall]]](list)
    for key, entry in graph.items():
        if type(entry) is not Task or key in fixed_keys:
            continue
        if entry.has_subgraph():
            for piece_key, source_key, call in _list_fused_pieces(entry):
                pieces[resolve_key(source_key)].append((key, piece_key, call))
        elif key not in result_keys and (piece := parse_piece(key, entry)):
            pieces[resolve_key(piece[0])].append((key, key, piece[1]))
    shared_calls: dict[tuple[str, ...], SharedValue] = {}  # Most chunks of a layer have the same.
    for chunk_key, items in pieces.items():
        if len(items) < 2 or isinstance(graph[chunk_key], DataNode) or chunk_key in fixed_keys:
            continue
        # The order of the graph differs between processes.
        texts = [repr(call[1:]) for _, _, call in items]
        order = sorted(range(len(items)), key=texts.__getitem__)
        calls = [items[index][2] for index in order]
        identity = *map(texts.__getitem__, order), *(str(id(call[0])) for call in calls)
        split_key = _get_name(items[0][1]), "caravel-split", len(chunk_keys)
        shared = shared_calls.setdefault(identity, SharedValue(calls))
        graph[split_key] = Task(split_key, take_pieces, TaskRef(chunk_key), shared)
        chunk_keys[split_key] = chunk_key
        for position, (key, piece_key, _) in enumerate(map(items.__getitem__, order)):
            if key is piece_key:
                graph[key] = Task(key, select_item, TaskRef(split_key), position, True)
            else:
                item_key = *_as_tuple(chunk_key), "caravel-piece", position
                graph[item_key] = Task(item_key, select_item, TaskRef(split_key), position, False)
                graph[key] = replace_fused_piece(graph[key], piece_key, item_key)
    return graph, chunk_keys


def _as_tuple(key: Hashable) -> tuple[Any, ...]:
    return key if type(key) is tuple else (key,)


def _get_name(key: Any) -> str:
    return "halos" if key[0].startswith(HALO_PREFIX) else str(key[0])


def _list_fused_pieces(task: Task) -> list[tuple[Any, Hashable, PieceCall]]:
    """Return the key, the chunk and the call of each piece that `task` cuts out of an input."""
    subgraph, sources = task.args[0], map_subgraph_inputs(task)
    pieces = ((key, parse_piece(key, entry)) for key, entry in subgraph.items()) if sources else ()
    return [(key, sources[x[0]], x[1]) for key, x in pieces if x and x[0] in sources]


class Exchange:
    """Routes the rows of each input to their partitions, in the order of the inputs.

    `split(value, start, step, count)` returns `count` pieces, each with the rows of `step`
    partitions. `merge(pieces)` returns a value.
    """

    def __init__(
        self, graph: Graph, create_key: Callable[[str], Any], split: PieceCall, merge: PieceCall
    ) -> None:
        self._graph = graph
        self._create_key = create_key
        self._split = split
        self._merge = merge

    def add_tasks(self, input_keys: Sequence[Any], output_keys: Mapping[int, Any]) -> None:
        """`output_keys` has the key to define for each needed partition."""
        partitions = range(min(output_keys), max(output_keys) + 1)
        branch_count = _select_branch_count(len(input_keys), len(partitions))
        self._add_stage(input_keys, partitions, output_keys, branch_count)

    def _add_stage(
        self,
        input_keys: Sequence[Any],
        partitions: range,
        output_keys: Mapping[int, Any],
        branch_count: int,
    ) -> None:
        step = math.ceil(len(partitions) / branch_count)
        selections = [partitions[start : start + step] for start in range(0, len(partitions), step)]
        arguments = *self._split[1:], partitions.start, step, len(selections)
        split_keys = [
            self._add_task("shuffle-split", self._split[0], TaskRef(key), *arguments)
            for key in input_keys
        ]
        group_size = branch_count if step > 1 else len(split_keys)
        groups = (split_keys[x : x + group_size] for x in range(0, len(split_keys), group_size))
        list_keys = [self._add_task("sources", list_sources, *map(TaskRef, x)) for x in groups]
        for index, selection in enumerate(selections):
            if not any(map(output_keys.__contains__, selection)):
                continue
            merge_keys = [self._add_merge(list_key, index) for list_key in list_keys]
            if step > 1:
                self._add_stage(merge_keys, selection, output_keys, branch_count)
            else:
                key = output_keys[selection.start]
                self._graph[key] = Alias(key, merge_keys[0])

    def _add_merge(self, list_key: Any, index: int) -> Any:
        key = self._add_task("shuffle-select", select_items, TaskRef(list_key), index)
        return self._add_task("shuffle-merge", self._merge[0], TaskRef(key), *self._merge[1:])

    def _add_task(self, name: str, function: Callable[..., Any], *arguments: Any) -> Any:
        key = self._create_key(name)
        self._graph[key] = Task(key, function, *arguments)
        return key


def _select_branch_count(input_count: int, output_count: int) -> int:
    """Each further stage moves all rows again, so there are only as many as limit the pieces."""
    for stage_count in range(1, MAX_SHUFFLE_STAGE_COUNT + 1):
        branch_count: int = math.ceil(output_count ** (1 / stage_count))
        # A later stage has at least an input for each of its branches.
        later_count = (stage_count - 1) * max(input_count, output_count)
        if (input_count + later_count) * branch_count <= MAX_SHUFFLE_PIECE_COUNT:
            break
    return branch_count
