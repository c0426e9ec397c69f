"""Handles the arrays of a call that share memory across arguments, or with the function's state.

Each argument is copied by itself, so a write to such an array would not reach the others.
"""

import itertools
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from caravel.serialization.arguments.pickler import SharedValue
from caravel.serialization.array_memory import (
    build_read_only_view,
    build_view,
    describe_view,
    may_overlap,
)
from caravel.serialization.shared_state import shared_state
from caravel.serialization.task_state.buffers import find_memory_owner, group_by_owner
from caravel.serialization.task_state.capture import FunctionCapture
from caravel.serialization.task_state.live_state import resolve_instance


def reduce_aliases(
    argument_arrays: Mapping[int, Sequence[Any]],
    argument_frames: Mapping[int, Sequence[Any]],
    capture: FunctionCapture,
) -> Iterator[tuple[int, Any, tuple[Any, ...]]]:
    """Yield the key of an argument, one of its arrays or frames, and the reduction for that."""
    groups = {key: group_by_owner(arrays) for key, arrays in argument_arrays.items()}
    groups_by_owner: dict[int, list[Sequence[Any]]] = {}
    for owner_id, arrays in itertools.chain.from_iterable(map(dict.items, groups.values())):
        global_arrays = capture.arrays_by_owner.get(owner_id, ())
        groups_by_owner.setdefault(owner_id, [global_arrays]).append(arrays)
    wrapped_arrays: dict[int, list[Any]] = {}  # pandas itself separates two frames at a write.
    for key, frames in argument_frames.items():
        for frame in frames:
            block_indices = []
            for index, block in _list_blocks(frame):
                owner_id = id(find_memory_owner(block))
                candidates = itertools.chain(*groups_by_owner.get(owner_id, ())[1:])
                if any(may_overlap(block, item) for item in candidates):
                    block_indices.append(index)
                    wrapped_arrays.setdefault(owner_id, []).append(block)
            if block_indices:
                yield key, frame, (build_read_only_frame, (SharedValue(frame), *block_indices))
    for key, own_groups in groups.items():
        for owner_id, arrays in own_groups.items():
            owner_groups = groups_by_owner[owner_id]
            others = [item for group in owner_groups if group is not arrays for item in group]
            others += wrapped_arrays.get(owner_id, ())
            for array in arrays:
                if reduction := _reduce_global_view(array, owner_groups[0], capture):
                    yield key, array, reduction
                elif array.flags.writeable and any(may_overlap(array, item) for item in others):
                    yield key, array, (build_read_only_view, (SharedValue(array),))


def _list_blocks(frame: Any) -> list[tuple[int, Any]]:
    """Return the NumPy arrays that hold the data of a pandas object, with their indices."""
    arrays = (getattr(block.values, "_ndarray", block.values) for block in frame._mgr.blocks)
    return [(index, item) for index, item in enumerate(arrays) if isinstance(item, np.ndarray)]


def build_read_only_frame(frame: Any, *block_indices: int) -> Any:
    shared_state.has_read_only_arrays = True
    for index, block in _list_blocks(frame):
        if index in block_indices:
            block.flags.writeable = False
    return frame


def _reduce_global_view(array: Any, global_arrays: Sequence[Any], capture: FunctionCapture) -> Any:
    for base in global_arrays if type(array) is np.ndarray else ():
        if base is array:
            return resolve_instance, (capture.instance_indices[id(base)],)
        if layout := describe_view(array, base):
            return build_global_view, (capture.instance_indices[id(base)], *layout)
    return None


def build_global_view(index: int, *layout: Any) -> object:
    """Return a view of an array of the task's function, or outside a task its description."""
    base: Any = resolve_instance(index)
    return build_view(base, *layout) if isinstance(base, np.ndarray) else (index, *layout)
