"""Finds the distinct elements of a view with overlapping or zero strides."""

from typing import Any

import numpy as np
from numpy.lib.stride_tricks import as_strided

Array = np.ndarray[Any, Any]


def view_distinct_items(view: Array) -> Array:
    """Return a view of the same elements, without the repeats that whole axes cause."""
    strides, lengths, _ = merge_axes(view)
    ascending_view = view[tuple(slice(None, None, -1 if x < 0 else 1) for x in view.strides)]
    # `as_strided` fails for a dtype that the array interface cannot describe.
    items = as_strided(ascending_view.view(f"V{view.itemsize}"), lengths[::-1], strides[::-1])
    return items.view(view.dtype)


def merge_axes(view: Array) -> tuple[list[int], list[int], dict[int, tuple[int, int]]]:
    """Return the strides and lengths of a base's axes, innermost first, that covers `view`.

    The third item has, by each axis of `view` that advances, its axis of the base and its step.
    """
    strides: list[int] = []
    lengths: list[int] = []
    placements = {}
    axes = [axis for axis, length in enumerate(view.shape) if length > 1 and view.strides[axis]]
    for axis in sorted(axes, key=lambda axis: abs(view.strides[axis])):
        stride, length = abs(view.strides[axis]), view.shape[axis]
        for base_axis, base_stride in enumerate(strides):
            step, excess = divmod(stride, base_stride)
            if not excess and step < lengths[base_axis]:
                lengths[base_axis] += step * (length - 1)
                placements[axis] = base_axis, step
                break
        else:
            placements[axis] = len(strides), 1
            strides.append(stride)
            lengths.append(length)
    return strides, lengths, placements
