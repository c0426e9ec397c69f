"""Replaces Dask's shuffles through a local disk with ones that move their data between tasks."""

import collections
import functools
import itertools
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
from caravel.graph.dask_adapter.exchanges import Exchange
from caravel.graph.dask_adapter.operands import OperandClassifier, OperandKind, get_qualified_name
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.pickling.reducers import is_installed

_Piece = dict[int, list[Any]] | None  # Some of `ShuffleBuffer.fragments`.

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
            from caravel.graph.dask_adapter.frame_shuffles import ExchangeShuffle

            shuffle_class: Any = ExchangeShuffle
            rewritten = expression.substitute(shuffle, shuffle_class(*shuffle.operands))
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


def split_buffer(buffer: ShuffleBuffer, start: int, step: int, count: int) -> list[_Piece]:
    pieces: list[_Piece] = [None] * count
    for index, fragments in buffer.fragments.items():
        if 0 <= (position := (index - start) // step) < count:
            piece = pieces[position] = pieces[position] or {}
            piece[index] = fragments
    return pieces


def join_buffers(pieces: list[_Piece]) -> ShuffleBuffer:
    result = ShuffleBuffer()
    for piece in filter(None, pieces):
        for index, fragments in piece.items():
            result.fragments.setdefault(index, []).extend(fragments)
    return result


def merge_buffers(indices: range, *buffers: ShuffleBuffer) -> ShuffleBuffer:
    """Only the stored runs of 0.5.0 and earlier call this."""
    return join_buffers([split_buffer(x, indices.start, len(indices), 1)[0] for x in buffers])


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
        exchange = Exchange(editor.entries, editor.create_key, (split_buffer,), (join_buffers,))
        exchange.add_tasks(writer_keys[store_key], keys)


def _get_partition_index(item: tuple[Hashable, Task]) -> Any:
    """An inlined task still has its original key."""
    key = item[1].key
    return key[-1] if isinstance(key, tuple) else 0


keep_stored_names(__name__)
