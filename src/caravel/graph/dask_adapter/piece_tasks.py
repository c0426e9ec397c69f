"""Recognizes the tasks that cut a piece out of a chunk, and has the tasks that replace them."""

import operator
from collections.abc import Hashable, Sequence
from typing import Any

from dask._task_spec import Alias, DataNode, GraphNode, Task, TaskRef

_SPLIT_PREFIXES = "rechunk-split-", "split-"
HALO_PREFIX = "getitem-"  # Other slices have it too, but no fractions in their keys.

PieceCall = tuple[Any, ...]  # A function, and its arguments after the first.


def select_item(source: Any, index: int, was_task: bool) -> Any:
    """`was_task` is false for a piece that Dask has fused with its reader."""
    return source[index]


def list_sources(*sources: Any) -> tuple[Any, ...]:
    return sources


def select_items(sources: Sequence[Any], indices: int | list[int]) -> list[Any]:
    """`indices` has one for each source, or is the same for all."""
    indices = [indices] * len(sources) if isinstance(indices, int) else indices
    return list(map(operator.getitem, sources, indices))


def parse_piece(key: Any, entry: GraphNode) -> tuple[Hashable, PieceCall] | None:
    """Return the key of the chunk and the call, if `entry` only cuts a piece out of it."""
    if not (type(key) is tuple and key and type(key[0]) is str and type(entry) is Task):
        return None
    is_halo = key[0].startswith(HALO_PREFIX) and float in map(type, key)
    if not (is_halo or key[0].startswith(_SPLIT_PREFIXES)) or entry.kwargs or len(entry.args) != 2:
        return None
    (source, index), function = entry.args, entry.func
    index = index.value if type(index) is DataNode else index
    is_getter = function is operator.getitem or (
        getattr(function, "__module__", ""),
        getattr(function, "__name__", ""),
    ) == ("dask.array.chunk", "getitem")
    is_literal = type(index) is int or (type(index) is tuple and set(map(type, index)) == {slice})
    source_key = get_reference_key(source)
    return (source_key, (function, index)) if is_getter and is_literal and source_key else None


def get_reference_key(argument: object) -> Any:
    """Return None unless `argument` refers to a key."""
    if type(argument) is Alias:
        return argument.target
    return argument.key if type(argument) is TaskRef else None


def map_subgraph_inputs(task: Task) -> dict[Any, Any]:
    """Return the key that each input of a fused task refers to."""
    _, _, input_keys, *inputs = task.args
    pairs = zip(input_keys, map(get_reference_key, inputs), strict=True)
    return {key: source_key for key, source_key in pairs if source_key is not None}


def replace_fused_piece(task: Any, piece_key: Hashable, item_key: Any) -> Task:
    subgraph, output_key, input_keys, *inputs = task.args
    subgraph = {key: entry for key, entry in subgraph.items() if key != piece_key}
    read_keys = {key for entry in subgraph.values() for key in entry.dependencies}
    sources = {key: item for key, item in zip(input_keys, inputs, strict=True) if key in read_keys}
    sources[piece_key] = TaskRef(item_key)
    return Task(task.key, task.func, subgraph, output_key, tuple(sources), *sources.values())
