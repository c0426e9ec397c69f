"""Finds the values that share memory but load as separate copies. A task must not change those.

Imported only by processes that have loaded NumPy. See journal/shared-data.md.
"""

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from caravel.serialization.array_memory import Array, get_bounds, list_blocks, may_overlap
from caravel.serialization.shared_state import shared_state
from caravel.serialization.task_state.buffers import is_array, is_arrow_type
from caravel.serialization.task_state.live_state import active

Region = tuple[Any, int]
"""A value, and an index into its `list_views`."""


def list_views(value: Any) -> list[Array]:
    """Return arrays on the memory of an array, a pandas object or a value of `is_buffer_type`."""
    if is_array(value):
        return [value]
    if hasattr(value, "_mgr"):  # One for each column, so that a task may change the others.
        return [column for _, block in list_blocks(value) for column in np.atleast_2d(block)]
    if hasattr(value, "buffers"):
        parts = filter(None, value.buffers())
    elif (parts := getattr(value, "chunks", getattr(value, "columns", None))) is None:  # type: ignore[assignment]
        return [np.frombuffer(value, np.uint8)]
    return [view for part in parts for view in list_views(part)]


def is_writable(value: object, index: int) -> bool:
    return not is_arrow_type(type(value)) and list_views(value)[index].flags.writeable


class RegionTable:
    """It keeps no view, since a `bytearray` with one cannot be resized."""

    def __init__(self, values: Iterable[object]) -> None:
        self._regions: list[Region] = []
        bounds = []
        for value in values:
            for index, view in enumerate(list_views(value)):
                self._regions.append((value, index))
                bounds.append(get_bounds(view))
        self._starts, self._stops = np.array(bounds, np.int64).reshape(-1, 2).T

    def find_overlaps(self, values: Iterable[object]) -> Iterator[tuple[Region, Region]]:
        """Yield a region of `values`, and one of this table that shares memory with it."""
        for value in values if self._regions else ():
            for index, view in enumerate(list_views(value)):
                start, stop = get_bounds(view)
                for position in np.flatnonzero((self._starts < stop) & (start < self._stops)):
                    other, other_index = region = self._regions[position]
                    if other is not value and may_overlap(view, list_views(other)[other_index]):
                        yield (value, index), region


def guard_regions(result: object, *regions: Region) -> object:
    """Have the running task fail if it changes `regions`. Stored pickles call this by name."""
    for value, index in regions if active.state else ():
        shared_state.guarded_views.append(list_views(value)[index])
    return result
