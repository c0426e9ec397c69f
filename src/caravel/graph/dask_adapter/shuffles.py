"""Replaces Dask's shuffles through a local disk with ones that move their data between tasks."""

import collections
import functools
import itertools
import math
import operator
import sys
import types
from collections.abc import Callable, Hashable, Mapping
from typing import Any

import dask
from dask._expr import HLGExpr, _HLGExprSequence
from dask._task_spec import Alias, Task, TaskRef
from dask.delayed import optimize as optimize_delayed
from dask.highlevelgraph import MaterializedLayer
from dask.tokenize import tokenize
from toolz.itertoolz import getter  # type: ignore[import-untyped,unused-ignore]

from caravel.graph.dask_adapter.editing import GraphEditor, flatten_keys
from caravel.graph.dask_adapter.operands import OperandClassifier, OperandKind, get_qualified_name
from caravel.protocol.dask_limits import MAX_SHUFFLE_BRANCH_COUNT
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.pickling.reducers import is_installed

_IDENTITY_HASH: Any = object.__hash__
_WRITER_BUFFER_INDEX = 3  # Among the arguments of both kinds of writer.


def materialize_graph(dsk: Any) -> Mapping[Any, Any]:
    """Return the graph of `dsk`, with dataframe shuffles that move their data between tasks."""
    if isinstance(dsk, Mapping):
        return dsk
    if (layers := _list_delayed_layers(dsk)) is not None:
        return {key: entry for layer in layers for key, entry in layer.mapping.items()}
    expression = dsk
    if shuffles := sys.modules.get("dask.dataframe.dask_expr._shuffle"):
        while (shuffle := next(expression.find_operations(shuffles.DiskShuffle), None)) is not None:
            # A disk shuffle keeps the index whatever `ignore_index` is, as its metadata says.
            parameters: dict[str, Any] = {"ignore_index": False}
            if shuffle._filtered:  # A shuffle in several stages cannot select partitions.
                parameters["options"] = {"max_branch": shuffle.npartitions}
            operands = shuffle.substitute_parameters(parameters).operands
            rewritten = expression.substitute(shuffle, shuffles.TaskShuffle(*operands))
            if rewritten._name == expression._name:
                break  # `replace_disk_shuffles` converts the remaining shuffle.
            expression = rewritten
    graph: Mapping[Any, Any] = expression.__dask_graph__()
    if expression is dsk:
        return graph
    renamed_keys = zip(
        flatten_keys(dsk.__dask_keys__()), flatten_keys(expression.__dask_keys__()), strict=True
    )
    return {**{old: Alias(old, new) for old, new in renamed_keys}, **graph}


def _list_delayed_layers(expression: Any) -> list[Any] | None:
    """Return its layers if Dask would only cull them, which the conversion does at less cost."""
    operands = expression.operands if isinstance(expression, _HLGExprSequence) else [expression]
    if dask.config.get("optimization.fuse.delayed", False) or not all(
        isinstance(item, HLGExpr) and item.low_level_optimizer is optimize_delayed
        for item in operands
    ):
        return None
    layers = [layer for item in operands for layer in item.hlg.layers.values()]
    # Another type of layer may generate far more tasks than are needed.
    return layers if all(type(layer) is MaterializedLayer for layer in layers) else None


class ShuffleBuffer:
    """Has the methods of a `partd` store that Dask's shuffle functions call."""

    def __init__(self) -> None:
        self.fragments: dict[int, list[Any]] = {}  # By output partition.

    def append(self, fragments: Mapping[int, Any], **options: object) -> None:
        for index, fragment in fragments.items():
            self.fragments.setdefault(int(index), []).append(fragment)

    def get(self, index: int, **options: object) -> Any:
        fragments = self.fragments.get(index, [])
        if all(type(fragment) is list for fragment in fragments):
            return list(itertools.chain.from_iterable(fragments))
        return sys.modules["dask.dataframe.dispatch"].concat(fragments)

    def drop(self) -> None:
        self.fragments.clear()


def compute_routing_key(grouper: Any, item: object) -> object:
    """Dask routes a bag's item by the token of its key, which must be equal in all executors."""
    return _convert_key((grouper if callable(grouper) else getter(grouper))(item))


def _convert_key(key: Any) -> object:
    """Equal keys give equal results. Those of the built-in types keep the partition of Dask."""
    if type(key) is tuple:
        return tuple(map(_convert_key, key))
    if isinstance(key, frozenset):
        return tuple(sorted(tokenize(_convert_key(item)) for item in key))
    if isinstance(key, type | types.FunctionType):
        return key if is_installed(key) else key.__qualname__
    if type(key).__hash__ is _IDENTITY_HASH and key is not None:
        return type(key).__qualname__  # Its token has an address, or its mutable state.
    return key


def stabilize_grouper(operand: Any) -> Any:
    """Convert the function that routes the items of `groupby(shuffle="tasks")`, and no other."""
    is_partial = type(operand) is functools.partial
    if not is_partial or get_qualified_name(operand) != "dask.bag.chunk.groupby_tasks_group_hash":
        return operand
    grouper = operand.keywords["grouper"]
    return functools.partial(operand, grouper=functools.partial(compute_routing_key, grouper))


def fill_buffer(write: Callable[..., object], *arguments: Any) -> ShuffleBuffer:
    buffer = ShuffleBuffer()
    write(*arguments[:_WRITER_BUFFER_INDEX], buffer, *arguments[_WRITER_BUFFER_INDEX:])
    return buffer


def fill_bag_buffer(write: Callable[..., object], grouper: Any, *arguments: Any) -> ShuffleBuffer:
    """A bag's shuffle in a run of 0.4.0 calls `fill_buffer`, and must keep that routing."""
    return fill_buffer(write, functools.partial(compute_routing_key, grouper), *arguments)


def merge_buffers(indices: range, *buffers: ShuffleBuffer) -> ShuffleBuffer:
    """Return the fragments that `buffers` have for the output partitions `indices`."""
    result = ShuffleBuffer()
    for buffer in buffers:
        for index in filter(indices.__contains__, buffer.fragments):
            result.fragments.setdefault(index, []).extend(buffer.fragments[index])
    return result


def replace_disk_shuffles(editor: GraphEditor, classifier: OperandClassifier) -> None:
    """For graphs that are already materialized: each writer fills its own `ShuffleBuffer`."""
    tasks = collections.defaultdict[OperandKind | None, dict[Any, Task]](dict)
    for key, entry in editor.entries.items():
        if isinstance(entry, Task):
            tasks[classifier.get_kind(entry.func)][key] = entry
    # By the key of the `partd` store, then by output partition.
    buffer_keys = collections.defaultdict[Hashable, dict[int, Any]](dict)
    for key, task in tasks[OperandKind.SHUFFLE_READ].items():
        arguments = [*task.args[:3], None]  # The last one was the barrier.
        buffer_index = 2 if task.func.__module__ == "dask.bag.core" else 0
        keys = buffer_keys[editor.find_argument_key(arguments[buffer_index])]
        partition_index = int(editor.resolve_argument(arguments[1]))
        buffer_key = keys.setdefault(partition_index, editor.create_key("shuffle-merge"))
        arguments[buffer_index] = TaskRef(buffer_key)
        editor.entries[key] = Task(key, operator.call, task.func, *arguments)
    writer_keys = collections.defaultdict[Hashable, list[Any]](list)
    for key, task in sorted(tasks[OperandKind.SHUFFLE_WRITE].items(), key=_get_partition_index):
        arguments = list(task.args)
        writer_keys[editor.find_argument_key(arguments.pop(_WRITER_BUFFER_INDEX))].append(key)
        fill = fill_bag_buffer if task.func.__module__ == "dask.bag.core" else fill_buffer
        editor.entries[key] = Task(key, fill, task.func, *arguments)
    for store_key, keys in buffer_keys.items():
        size = max(max(keys) + 1, len(writer_keys[store_key]), 2)
        stage_count = math.ceil(math.log(size, MAX_SHUFFLE_BRANCH_COUNT))
        branch_count = math.ceil(size ** (1 / stage_count))
        _add_stages(editor, writer_keys[store_key], range(max(keys) + 1), keys, branch_count)


def _get_partition_index(item: tuple[Hashable, Task]) -> Any:
    """An inlined task still has its original key."""
    key = item[1].key
    return key[-1] if isinstance(key, tuple) else 0


def _add_stages(
    editor: GraphEditor,
    input_keys: list[Any],
    indices: range,
    output_keys: dict[int, Any],
    branch_count: int,
) -> None:
    """Each stage splits each buffer `branch_count` ways, and merges as many of the parts."""

    def add_merge(name: str, selection: range, keys: list[Any]) -> Any:
        key = editor.create_key(name)
        editor.entries[key] = Task(key, merge_buffers, selection, *map(TaskRef, keys))
        return key

    if len(indices) == 1:
        if indices[0] in output_keys:
            merge_key = add_merge("shuffle-merge", indices, input_keys)
            editor.entries[output_keys[indices[0]]] = Alias(merge_key)
        return
    length = math.ceil(len(indices) / branch_count)
    for offset in range(0, len(indices), length):
        selection = indices[offset : offset + length]
        split_keys = [add_merge("shuffle-split", selection, [key]) for key in input_keys]
        merge_keys = [
            add_merge("shuffle-merge", selection, split_keys[start : start + branch_count])
            for start in range(0, len(split_keys), branch_count)
        ]
        _add_stages(editor, merge_keys, selection, output_keys, branch_count)


keep_stored_names(__name__)
