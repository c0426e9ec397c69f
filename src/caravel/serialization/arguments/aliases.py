"""Handles the arrays of a call that share memory across arguments, or with the function's state.

Each argument is copied by itself, so a write to such an array would not reach the others.
"""

import itertools
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from caravel.serialization.arguments.pickler import SharedValue
from caravel.serialization.memory.array_memory import (
    build_read_only_view,
    build_view,
    describe_view,
    find_overlapping_groups,
    may_overlap,
)
from caravel.serialization.memory.frames import (
    get_frame_access,
    list_blocks,
    list_unprotected_blocks,
)
from caravel.serialization.shared_state import shared_state
from caravel.serialization.task_state.buffers import (
    find_memory_owner,
    group_by_owner,
)
from caravel.serialization.task_state.capture import FunctionCapture
from caravel.serialization.task_state.live_state import resolve_instance
from caravel.serialization.task_state.state_reducers import Call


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
    # It does not separate those that were built on one array with `copy=False`.
    unprotected_blocks = list_unprotected_blocks(
        {id(item): item for item in itertools.chain(*argument_frames.values())}.values()
    )
    shared_ids = set(map(id, itertools.chain(*find_overlapping_groups(unprotected_blocks))))
    for key, frames in argument_frames.items():
        for frame in frames:
            block_indices, global_views = [], []
            for index, block in list_blocks(frame):
                owner_id = id(find_memory_owner(block))
                # pandas copies memory that a global frame uses too, before either one's write.
                is_linkable = owner_id in capture.plain_owner_ids
                if is_linkable and (
                    view := _describe_global_block(frame, index, owner_id, capture)
                ):
                    global_views.append(view)
                    continue
                candidates = itertools.chain(*groups_by_owner.get(owner_id, ())[1:])
                if id(block) in shared_ids or any(may_overlap(block, x) for x in candidates):
                    block_indices.append(index)
                    wrapped_arrays.setdefault(owner_id, []).append(block)
            if global_views:
                arguments = SharedValue(frame), tuple(global_views), *block_indices
                yield key, frame, (build_linked_frame, arguments)
            elif block_indices:
                yield key, frame, (build_read_only_frame, (SharedValue(frame), *block_indices))
    for key, own_groups in groups.items():
        for owner_id, arrays in own_groups.items():
            owner_groups = groups_by_owner[owner_id]
            others = [item for group in owner_groups if group is not arrays for item in group]
            others += wrapped_arrays.get(owner_id, ())
            for array in arrays:
                if reduction := reduce_global_view(array, owner_groups[0], capture):
                    yield key, array, reduction
                elif array.flags.writeable and any(may_overlap(array, item) for item in others):
                    yield key, array, (build_read_only_view, (SharedValue(array),))


def collect_owner_ids(frames: Sequence[Any]) -> set[int]:
    return {id(find_memory_owner(block)) for frame in frames for _, block in list_blocks(frame)}


def build_read_only_frame(frame: Any, *block_indices: int) -> Any:
    shared_state.has_read_only_arrays = True
    for index, block in list_blocks(frame):
        if index in block_indices:
            block.flags.writeable = False
    return frame


def _describe_global_block(
    frame: Any, index: int, owner_id: int, capture: FunctionCapture
) -> tuple[int, Call, bool] | None:
    """Return an item of `build_linked_frame`'s `views`, if the block views a global array."""
    access = get_frame_access(frame)
    values = access.list_block_values(frame)[index]
    reduction = reduce_global_view(values, capture.arrays_by_owner[owner_id], capture)
    if reduction is None:
        return None
    return index, Call(reduction[0], *reduction[1]), access.is_block_shared(frame, index)


def build_linked_frame(
    frame: Any, views: Sequence[tuple[int, object, bool]], *read_only_indices: int
) -> Any:
    """Each of `views` has a block's index, its array, and whether pandas copies it at a write."""
    for index, view, has_reference in views:
        if isinstance(view, np.ndarray):  # Outside a task, the frame keeps its own copy.
            get_frame_access(frame).replace_block(frame, index, view, has_reference)
    return build_read_only_frame(frame, *read_only_indices) if read_only_indices else frame


def reduce_global_view(array: Any, global_arrays: Sequence[Any], capture: FunctionCapture) -> Any:
    for base in global_arrays if type(array) is np.ndarray else ():
        if base is array:
            return resolve_instance, (capture.memory_indices[id(base)],)
        if layout := describe_view(array, base):
            return build_global_view, (capture.memory_indices[id(base)], *layout)
    return None


def build_global_view(index: int, *layout: Any) -> object:
    """Return a view of an array of the task's function, or outside a task its description."""
    base: Any = resolve_instance(index)
    return build_view(base, *layout) if isinstance(base, np.ndarray) else (index, *layout)
