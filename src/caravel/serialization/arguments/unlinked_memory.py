"""Guards the memory that a call's values share, where `aliases` cannot keep it shared."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from caravel.serialization.arguments.aliases import collect_owner_ids, reduce_global_view
from caravel.serialization.arguments.snapshots import ArgumentSnapshot
from caravel.serialization.memory.buffer_views import find_buffer_owner
from caravel.serialization.memory.memory_guards import (
    Region,
    RegionTable,
    get_view,
    guard_regions,
    is_writable,
)
from caravel.serialization.task_state.buffers import find_memory_owner, is_buffer_type
from caravel.serialization.task_state.capture import FunctionCapture
from caravel.serialization.task_state.live_state import resolve_instance
from caravel.serialization.task_state.state_reducers import Call


def get_buffer_regions(argument: ArgumentSnapshot, objects: Iterable[object]) -> RegionTable:
    """`objects` are the originals of what `argument` holds."""
    table = argument.buffer_regions or RegionTable(
        item
        for item in objects
        if is_buffer_type(type(item))  # type: ignore[arg-type]
    )
    argument.buffer_regions = table if argument.is_repeated else None
    return table


def guard_arguments(
    arguments: Mapping[int, object],
    arrays: Mapping[int, Sequence[Any]],
    buffers: Mapping[int, RegionTable],
    capture: FunctionCapture,
) -> dict[int, Call]:
    """Return a replacement for each of `arguments` whose load must register a guard.

    `arrays` has each argument's arrays and frames.
    """
    regions: dict[int, dict[tuple[int, int], Region]] = {}

    def add_region(key: int, value: object, index: int, is_global: bool = False) -> None:
        if is_writable(value, index):
            region_key = id(value), index
            if is_global:
                value = Call(resolve_instance, capture.memory_indices[id(value)])
            regions.setdefault(key, {})[region_key] = value, index

    def add_global_overlaps(key: int, overlaps: Iterable[tuple[Region, Region]]) -> None:
        for region, global_region in overlaps:
            add_region(key, *region)
            add_region(key, *global_region, is_global=True)

    for key, table in buffers.items():
        add_global_overlaps(key, table.find_overlaps(capture.array_regions))
    for key, values in arrays.items():
        table = RegionTable(values if buffers or capture.buffers else ())
        add_global_overlaps(key, table.find_overlaps(capture.buffer_regions))
        for buffer_key, buffer_table in buffers.items():
            for region, buffer_region in table.find_overlaps(buffer_table):
                if buffer_key == key and find_buffer_owner(region[0]) is buffer_region[0]:
                    continue  # It loads as a view.
                add_region(key, *region)
                add_region(buffer_key, *buffer_region)
        if values := [item for item in values if _may_overlap_unlinked(item, capture)]:
            overlaps = RegionTable(values).find_overlaps(capture.array_regions)
            add_global_overlaps(key, _filter_unlinked_overlaps(overlaps, capture))
    return {
        key: Call(guard_regions, arguments[key], *items.values()) for key, items in regions.items()
    }


def _filter_unlinked_overlaps(
    overlaps: Iterable[tuple[Region, Region]], capture: FunctionCapture
) -> Iterator[tuple[Region, Region]]:
    """Test each region once, since one array can overlap thousands of global views."""
    is_linked: dict[tuple[int, int], bool] = {}
    for (value, index), global_region in overlaps:
        if (key := (id(value), index)) not in is_linked:
            is_linked[key] = _is_linked(value, index, capture)
        if not is_linked[key]:
            yield (value, index), global_region


def _may_overlap_unlinked(value: Any, capture: FunctionCapture) -> bool:
    if isinstance(value, np.ndarray):
        is_global = id(find_memory_owner(value)) in capture.arrays_by_owner
        return is_global and not _is_linked(value, 0, capture)
    return not capture.plain_owner_ids.isdisjoint(collect_owner_ids([value]))


def _is_linked(value: object, index: int, capture: FunctionCapture) -> bool:
    if isinstance(value, np.ndarray) and type(value) is not np.ndarray:
        return False  # Only an exact array loads as a view of a global.
    view = get_view(value, index)
    global_arrays = capture.arrays_by_owner.get(id(find_memory_owner(view)), ())
    return reduce_global_view(view, global_arrays, capture) is not None
