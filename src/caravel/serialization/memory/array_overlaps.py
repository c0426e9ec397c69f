"""Finds the NumPy arrays that overlap, and a small layout in which they overlap equally."""

import itertools
import math
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

Array = np.ndarray[Any, np.dtype[Any]]

_MAX_PERIOD_COUNT = 4
_MAX_OVERLAP_CANDIDATE_COUNT = 10_000


class GroupLayout(NamedTuple):
    size: int  # Of the memory that holds all the arrays, in bytes.
    offsets: list[int]
    strides: list[tuple[int, ...]]


def get_bounds(array: Array) -> tuple[int, int]:
    return _compute_bounds(array, array.ctypes.data, array.strides)


def _compute_bounds(array: Array, offset: int, strides: Sequence[int]) -> tuple[int, int]:
    extents = [(size - 1) * step for size, step in zip(array.shape, strides, strict=True)]
    start = offset + sum(extent for extent in extents if extent < 0)
    return start, start + sum(map(abs, extents)) + array.itemsize


def may_overlap(first: Any, second: Any) -> bool:
    """The bounds of two columns intersect, but their items do not."""
    return np.may_share_memory(first, second, _MAX_OVERLAP_CANDIDATE_COUNT)  # type: ignore[arg-type]


def describe_layout(arrays: Sequence[Array]) -> GroupLayout:
    addresses = [item.ctypes.data for item in arrays]
    return _build_layout(arrays, addresses, [item.strides for item in arrays])


def _build_layout(
    arrays: Sequence[Array], offsets: list[int], strides: list[tuple[int, ...]]
) -> GroupLayout:
    starts, stops = zip(*map(_compute_bounds, arrays, offsets, strides), strict=True)
    start = min(starts)
    return GroupLayout(max(stops) - start, [offset - start for offset in offsets], strides)


def split_by_overlap(arrays: Sequence[Array]) -> list[list[Array]]:
    """Return the connected components of the overlap relation, each in the order of `arrays`."""
    layout = describe_layout(arrays)
    if any(item.flags.forc and item.nbytes == layout.size for item in arrays):
        return [list(arrays)]
    parents = list(range(len(arrays)))

    def find_root(index: int) -> int:
        while parents[index] != index:
            parents[index] = parents[parents[index]]
            index = parents[index]
        return index

    for first, second in _iterate_overlaps(arrays, layout):
        parents[find_root(second)] = find_root(first)
    components: dict[int, list[Array]] = {}
    for index, array in enumerate(arrays):
        components.setdefault(find_root(index), []).append(array)
    return list(components.values())


def _iterate_overlaps(arrays: Sequence[Array], layout: GroupLayout) -> Iterator[tuple[int, int]]:
    """Yield pairs of indices. Two arrays overlap only if their columns do, for any row size."""
    strides = _list_periods(arrays, layout)[:_MAX_PERIOD_COUNT]
    intervals = []
    for period in (2 * layout.size, *strides):
        starts, stops = np.array(_list_columns(arrays, layout.offsets, layout.strides, period)).T
        intervals.append((period, starts, stops - starts))
    for index, array in enumerate(arrays):
        candidates = np.arange(index)
        for period, starts, sizes in intervals:
            distances = (starts[candidates] - starts[index]) % period
            is_near = (distances < sizes[index]) | (period - distances < sizes[candidates])
            candidates = candidates[is_near]
        for other_index in candidates.tolist():
            if may_overlap(array, arrays[other_index]):
                yield other_index, index


def _list_periods(arrays: Sequence[Array], layout: GroupLayout) -> list[int]:
    """Return the distinct absolute strides in descending order."""
    axes = itertools.chain(*map(zip, (item.shape for item in arrays), layout.strides))
    return sorted({abs(stride) for size, stride in axes if size > 1 and stride}, reverse=True)


def _list_columns(
    arrays: Sequence[Array], offsets: Sequence[int], strides: Sequence[Sequence[int]], period: int
) -> list[tuple[int, int]]:
    """Return the bounds of each array within one row of `period` bytes."""
    return [
        _compute_bounds(array, offset, [step if step % period else 0 for step in steps])
        for array, offset, steps in zip(arrays, offsets, strides, strict=True)
    ]


def compact_layout(arrays: Sequence[Array]) -> GroupLayout:
    """Return the layout of `arrays` without the gaps between the rows of their bounding box."""
    layout = describe_layout(arrays)
    # A shorter row changes the larger strides, so each is looked up by its rank.
    for rank in reversed(range(len(_list_periods(arrays, layout)))):
        if rank < len(periods := _list_periods(arrays, layout)):
            layout = _shorten_rows(arrays, layout, periods[rank])
    return layout


def _shorten_rows(arrays: Sequence[Array], layout: GroupLayout, period: int) -> GroupLayout:
    """Split the memory into rows of `period` bytes, and remove the columns that no array uses."""
    origin = layout.offsets[0] - period // 2  # The first array starts in the middle of a row.
    rows, columns = zip(*(divmod(item - origin, period) for item in layout.offsets), strict=True)
    starts, stops = zip(*_list_columns(arrays, columns, layout.strides, period), strict=True)
    alignment = math.lcm(*(item.dtype.alignment for item in arrays))
    row_size = -(-(max(stops) - min(starts)) // alignment) * alignment
    if row_size >= period:
        return layout
    offsets = [row * row_size + column for row, column in zip(rows, columns, strict=True)]
    strides = [
        tuple(step if step % period else step // period * row_size for step in steps)
        for steps in layout.strides
    ]
    return _build_layout(arrays, offsets, strides)
