"""Finds the values that share memory but load as separate copies. A task must not change those.

Imported only by processes that have loaded NumPy. See journal/shared-data.md.
"""

from collections.abc import Iterable
from typing import Any

import numpy as np

from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.adapters.registry import get_adapter, has_trait
from caravel.serialization.memory.array_memory import Array, get_bounds, may_overlap
from caravel.serialization.memory.frames import list_blocks
from caravel.serialization.shared_state import shared_state
from caravel.serialization.task_state.buffers import is_array, is_library_buffer_type
from caravel.serialization.task_state.live_state import active

Region = tuple[Any, int]
"""A value, and an index into its `list_views`."""


def list_views(value: Any) -> list[Array]:
    """Return arrays on the memory of an array, a frame or a value of `is_buffer_type`."""
    if is_array(value):
        return [np.asarray(value)]
    if has_trait(
        type(value), "frame"
    ):  # One for each column, so that a task may change the others.
        return [column for _, block in list_blocks(value) for column in np.atleast_2d(block)]
    buffers = get_adapter(type(value).__module__).list_buffers(value)
    return [np.frombuffer(item, np.uint8) for item in buffers]


def get_view(value: object, index: int) -> Array:
    return list_views(value)[index]


def is_writable(value: object, index: int) -> bool:
    return not is_library_buffer_type(type(value)) and get_view(value, index).flags.writeable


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

    def find_overlaps(self, other: "RegionTable") -> list[tuple[Region, Region]]:
        """Return each region of this table with each of `other` that shares memory with it."""
        if len(self._regions) > len(other._regions):
            return [(region, item) for item, region in other.find_overlaps(self)]
        return [
            (region, other._regions[index])
            for region, start, stop in zip(self._regions, self._starts, self._stops, strict=True)
            for index in np.flatnonzero((other._starts < stop) & (start < other._stops))
            if may_overlap(get_view(*region), get_view(*other._regions[index]))
        ]


def guard_regions(result: object, *regions: Region) -> object:
    """Have the running task fail if it changes `regions`. Stored pickles call this by name."""
    for value, index in regions if active.state else ():
        shared_state.guarded_views.append(get_view(value, index))
    return result


keep_stored_names(__name__)
