"""Stores a view whose elements overlap, such as a rolling window or a broadcast, as a view."""

import math
from collections.abc import Callable
from typing import Any

import numpy as np

from caravel.protocol.limits import KIB
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.memory.array_memory import Array, build_view, is_writable_map
from caravel.serialization.memory.arrays import get_dtype_code, reduce_array
from caravel.serialization.memory.distinct_items import merge_axes, view_distinct_items
from caravel.serialization.pickling.columns import Reduction
from caravel.serialization.shared_state import shared_state
from caravel.serialization.task_state.live_state import active

# A smaller saving is not worth the loss of writability.
MIN_SAVED_SIZE = 64 * KIB


def reduce_overlapping_view(
    view: Array, wrap_buffer: Callable[[memoryview], object], is_guarded: bool = True
) -> Any:
    """Return a reduction with each distinct element once and no gaps, or `NotImplemented`.

    With `is_guarded`, a task fails if it changes the loaded view.
    """
    if view.nbytes < MIN_SAVED_SIZE or view.dtype.hasobject or is_writable_map(view):
        return NotImplemented
    _, lengths, placements = merge_axes(view)
    if (view.size - math.prod(lengths)) * view.itemsize < MIN_SAVED_SIZE:
        return NotImplemented
    base = np.ascontiguousarray(view_distinct_items(view))
    offset, view_strides = 0, [0] * view.ndim
    for axis, (base_axis, step) in placements.items():
        view_strides[axis] = step * math.prod(lengths[:base_axis]) * view.itemsize
        if view.strides[axis] < 0:
            offset += view_strides[axis] * (view.shape[axis] - 1)
            view_strides[axis] *= -1
    dtype = get_dtype_code(view.dtype) or view.dtype
    layout = offset, dtype, view.shape, tuple(view_strides)
    base_reduction = Reduction(*reduce_array(base, wrap_buffer))
    if is_guarded:
        return build_overlapping_view, (base_reduction, *layout)
    return build_view, (base_reduction, *layout, False)


def build_overlapping_view(base: Array, offset: int, dtype: Any, shape: Any, strides: Any) -> Array:
    """Stored pickles call this by name."""
    if active.state:  # `ufunc.at` writes even to a read-only array.
        shared_state.guarded_views.append(base)
    return build_view(base, offset, dtype, shape, strides, False)


keep_stored_names(__name__)
