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
from caravel.serialization.task_state.buffers import group_by_owner
from caravel.serialization.task_state.capture import FunctionCapture
from caravel.serialization.task_state.live_state import resolve_instance


def reduce_aliased_arrays(
    argument_arrays: Mapping[int, Sequence[Any]], capture: FunctionCapture
) -> Iterator[tuple[int, Any, tuple[Any, ...]]]:
    """Yield a key of `argument_arrays`, one of its arrays, and the reduction to use for that."""
    groups = {key: group_by_owner(arrays) for key, arrays in argument_arrays.items()}
    groups_by_owner: dict[int, list[Sequence[Any]]] = {}
    for owner_id, arrays in itertools.chain.from_iterable(map(dict.items, groups.values())):
        global_arrays = capture.arrays_by_owner.get(owner_id, ())
        groups_by_owner.setdefault(owner_id, [global_arrays]).append(arrays)
    for key, own_groups in groups.items():
        for owner_id, arrays in own_groups.items():
            owner_groups = groups_by_owner[owner_id]
            others = [item for group in owner_groups if group is not arrays for item in group]
            for array in arrays:
                if reduction := _reduce_global_view(array, owner_groups[0], capture):
                    yield key, array, reduction
                elif array.flags.writeable and any(may_overlap(array, item) for item in others):
                    yield key, array, (build_read_only_view, (SharedValue(array),))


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
