"""Replaces a rechunk in several stages, each of which moves all bytes, by one exchange.

Dask adds stages to limit its tasks. Its graph has no chunk sizes, only slices and concatenations.
So each block is described as a grid of pieces of the first stage's chunks, axis by axis.
"""

import functools
import itertools
import math
from collections.abc import Container, Hashable
from typing import Any, NamedTuple

import numpy as np
from dask._task_spec import Alias, DataNode, GraphNode, Task, TaskRef
from dask.array.chunk import getitem
from dask.array.core import concatenate_shaped

from caravel.graph.dask_adapter.editing import Graph
from caravel.graph.dask_adapter.piece_tasks import (
    get_reference_key,
    list_sources,
    map_subgraph_inputs,
    parse_piece,
    replace_fused_piece,
    select_items,
)
from caravel.graph.dask_adapter.pieces import Bounds, assemble_block, take_pieces
from caravel.protocol.dask_limits import MAX_SHUFFLE_PIECE_COUNT, MIN_SAVED_ITEMS_PER_PIECE
from caravel.serialization.arguments.pickler import SharedValue

_WHOLE: Bounds = 0, None


class _Span(NamedTuple):
    """Adjacent pieces along one axis, and the range of their concatenation that is needed."""

    pieces: tuple[Bounds, ...]
    crop: Bounds = _WHOLE

    def get_length(self) -> int | None:
        start, stop = self.pieces[0] if len(self.pieces) == 1 else self.crop
        return None if stop is None else stop - start


_Axis = tuple[_Span, ...]


class _Grid(NamedTuple):
    chunk_numbers: Any  # An array with the chunk of each piece.
    axes: tuple[_Axis, ...]
    is_merged: bool = False
    is_staged: bool = False  # It derives from a merged block.


@functools.lru_cache(4096)
def _slice_axis(axis: _Axis, start: int, stop: int | None) -> tuple[_Axis, slice] | None:
    """Return the new axis and the range of its pieces, or None if it has no such form."""
    if stop is None:
        return (axis, slice(None)) if not start else None
    lengths: list[Any] = [span.get_length() for span in axis]
    if None in lengths:
        if any(span.crop != _WHOLE for span in axis):
            return None
        pieces = tuple(piece for span in axis for piece in span.pieces)
        return (_crop_span(_Span(pieces), start, stop),), slice(None)
    spans, indices, offset, index = [], [], 0, 0
    for span, length in zip(axis, lengths, strict=True):
        if max(start, offset) < min(stop, offset + length):
            spans.append(_crop_span(span, max(start - offset, 0), min(stop - offset, length)))
            indices += [index, index + len(span.pieces)]
        offset, index = offset + length, index + len(span.pieces)
    is_contiguous = spans and sum(len(x.pieces) for x in spans) == indices[-1] - indices[0]
    return (tuple(spans), slice(indices[0], indices[-1])) if is_contiguous else None


def _crop_span(span: _Span, start: int, stop: int) -> _Span:
    offset = (span.pieces[0] if len(span.pieces) == 1 else span.crop)[0]
    bounds = offset + start, offset + stop
    return _Span((bounds,)) if len(span.pieces) == 1 else _Span(span.pieces, bounds)


class _GridTable:
    """Describes the blocks of `graph`, which is in topological order."""

    def __init__(self, graph: Graph, fixed_keys: Container[Hashable]) -> None:
        self.chunk_keys: list[Any] = []
        self.grids: dict[Hashable, _Grid] = {}
        self.fused_grids: dict[Hashable, dict[Hashable, _Grid]] = {}  # By task and inner key.
        self.staged_item_count = 0  # Of the pieces that are cut out of merged blocks.
        self._graph, self._fixed_keys = graph, fixed_keys
        self._chunk_numbers: dict[Hashable, int] = {}
        for key, entry in graph.items():
            if key in fixed_keys or type(entry) is not Task:
                continue
            if entry.has_subgraph():
                sources = map_subgraph_inputs(entry)
                for inner_key, inner_entry in entry.args[0].items():
                    if inner_entry.dependencies <= sources.keys():
                        grid = self._build_grid(inner_key, inner_entry, sources)
                        if grid is not None and grid.is_staged:
                            self.fused_grids.setdefault(key, {})[inner_key] = grid
            elif (grid := self._build_grid(key, entry, {})) is not None:
                self.grids[key] = grid

    def _get_grid(self, key: Hashable, dimension_count: int) -> _Grid | None:
        while type(entry := self._graph[key]) is Alias:
            key = entry.target
        if key in self.grids:
            return self.grids[key]
        if isinstance(entry, DataNode) or key in self._fixed_keys:
            return None
        if (number := self._chunk_numbers.setdefault(key, len(self.chunk_keys))) == len(
            self.chunk_keys
        ):
            self.chunk_keys.append(key)
        return _Grid(
            np.full((1,) * dimension_count, number), ((_Span((_WHOLE,)),),) * dimension_count
        )

    def _build_grid(self, key: Any, entry: GraphNode, sources: dict[Any, Any]) -> _Grid | None:
        if (
            type(entry) is not Task
            or type(key) is not tuple
            or not str(key[0]).startswith("rechunk-")
        ):
            return None
        if entry.func is concatenate_shaped and isinstance(entry.args[0], Task):
            shape: Any = getattr(entry.args[1], "value", entry.args[1])
            keys = list(map(get_reference_key, entry.args[0].args))
            if None in keys or type(shape) is not list:
                return None
            grids = [self._get_grid(sources.get(item, item), len(shape)) for item in keys]
            return None if None in grids else _merge_grids(grids, shape)
        if (piece := parse_piece(key, entry)) is None or type(index := piece[1][1]) is not tuple:
            return None
        grid = self._get_grid(sources.get(piece[0], piece[0]), len(index))
        if grid is None or any(item.step not in (None, 1) for item in index):
            return None
        axes: list[Any] = [
            _slice_axis(x, i.start or 0, i.stop) for x, i in zip(grid.axes, index, strict=True)
        ]
        if None in axes:
            return None
        if grid.is_merged:
            self.staged_item_count += math.prod(
                (item.stop or 1) - (item.start or 0) for item in index
            )
        new_axes, ranges = zip(*axes, strict=True)
        return _Grid(grid.chunk_numbers[ranges], new_axes, grid.is_merged, grid.is_merged)


def _merge_grids(grids: list[Any], shape: list[int]) -> _Grid | None:
    positions = np.arange(len(grids)).reshape(shape)
    axes, rows = [], []
    for axis in range(len(shape)):
        first_positions = np.moveaxis(positions, axis, 0).reshape(shape[axis], -1)[:, 0]
        rows.append([grids[position].axes[axis] for position in first_positions.tolist()])
        axes.append(tuple(itertools.chain(*rows[-1])))
    if any(
        grid.axes != expected
        for grid, expected in zip(grids, itertools.product(*rows), strict=True)
    ):
        return None
    numbers = concatenate_shaped([grid.chunk_numbers for grid in grids], shape)  # type: ignore[no-untyped-call]
    return _Grid(numbers, tuple(axes), True, any(grid.is_merged for grid in grids))


def merge_rechunk_stages(
    graph: Graph, output_keys: list[Hashable], fixed_keys: Container[Hashable]
) -> dict[Hashable, Hashable]:
    """Change `graph`, which is in topological order, and return the chunk of each added split."""
    table = _GridTable(graph, fixed_keys)
    needed_keys, blocks = set(output_keys), list[tuple[Any, Any, _Grid]]()
    for key, entry in reversed(graph.items()) if table.staged_item_count else ():
        if key not in needed_keys:
            continue
        grid = table.grids.get(key)
        grids = {key: grid} if grid and grid.is_staged else table.fused_grids.get(key, {})
        blocks += [(key, block_key, item) for block_key, item in grids.items()]
        for item in grids.values():
            needed_keys.update(
                map(table.chunk_keys.__getitem__, item.chunk_numbers.ravel().tolist())
            )
        for block_key in grids.keys() - {key}:
            entry = replace_fused_piece(entry, block_key, key)
        needed_keys.update(() if grid and grid.is_staged else entry.dependencies)
    piece_count = sum(grid.chunk_numbers.size for _, _, grid in blocks)
    max_count = min(MAX_SHUFFLE_PIECE_COUNT, table.staged_item_count // MIN_SAVED_ITEMS_PER_PIECE)
    if piece_count > max_count:
        return {}
    return _add_exchange(graph, sorted(blocks, key=lambda item: item[1][1:]), table.chunk_keys)


def _add_exchange(
    graph: Graph, blocks: list[tuple[Any, Any, _Grid]], chunk_keys: list[Any]
) -> dict[Hashable, Hashable]:
    indices: list[dict[tuple[Bounds, ...], int]] = [{} for _ in chunk_keys]  # Of each one's pieces.
    split_keys = [("rechunk-split", "caravel-split", str(key)) for key in chunk_keys]
    list_keys: dict[bytes, Any] = {}
    share_spans = functools.cache(SharedValue)
    for key, block_key, grid in blocks:
        numbers = grid.chunk_numbers.ravel().tolist()
        pieces = itertools.product(
            *([x for span in axis for x in span.pieces] for axis in grid.axes)
        )
        tables = zip(map(indices.__getitem__, numbers), pieces, strict=True)
        positions = [table.setdefault(piece, len(table)) for table, piece in tables]
        if (list_key := list_keys.get(identity := grid.chunk_numbers.tobytes())) is None:
            list_key = list_keys[identity] = "sources", "caravel-sources", len(list_keys)
            references = [TaskRef(split_keys[number]) for number in numbers]
            graph[list_key] = Task(list_key, list_sources, *references)
        select_key, new_key = (*block_key, "caravel-select"), (*block_key, "caravel-block")
        graph[select_key] = Task(select_key, select_items, TaskRef(list_key), positions)
        spans = tuple(tuple((len(x.pieces), x.crop) for x in axis) for axis in grid.axes)
        arguments = TaskRef(select_key), share_spans(spans), concatenate_shaped
        if key is block_key:
            graph[key] = Task(key, assemble_block, *arguments)
        else:
            graph[new_key] = Task(new_key, assemble_block, *arguments)
            graph[key] = replace_fused_piece(graph[key], block_key, new_key)
    share_calls = functools.cache(_share_calls)
    for split_key, chunk_key, table in zip(split_keys, chunk_keys, indices, strict=True):
        graph[split_key] = Task(
            split_key, take_pieces, TaskRef(chunk_key), share_calls(tuple(table))
        )
    return dict(zip(split_keys, chunk_keys, strict=True))


def _share_calls(pieces: tuple[tuple[Bounds, ...], ...]) -> SharedValue:
    return SharedValue([(getitem, tuple(itertools.starmap(slice, piece))) for piece in pieces])
