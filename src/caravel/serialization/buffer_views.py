"""Keeps the memory that NumPy arrays share with a `bytearray` or an Arrow buffer in one pickle.

Imported only by processes that have loaded NumPy. Stored pickles call its builders by name.
"""

import array
import bisect
import importlib
from collections.abc import Iterable
from typing import Any

import numpy as np

from caravel.serialization.array_overlaps import Array, get_bounds
from caravel.serialization.task_state.buffers import find_memory_owner

_OWNER_TYPES = bytearray, array.array


def find_buffer_owner(view: Any) -> Any:
    """Return the buffer of which `view` can load as a view, or None."""
    is_plain = type(view) is np.ndarray and view.nbytes and view.base is not None
    return owner if is_plain and type(owner := find_memory_owner(view)) in _OWNER_TYPES else None


def reduce_buffer_view(view: Array, owner: Any) -> tuple[Any, ...]:
    offset = view.ctypes.data - np.frombuffer(owner, np.uint8).ctypes.data
    layout = offset, view.dtype, view.shape, view.strides, view.flags.writeable
    return build_buffer_view, (owner, *layout)


def build_buffer_view(
    owner: Any, offset: int, dtype: Any, shape: Any, strides: Any, is_writable: bool
) -> Array:
    view: Array = np.ndarray(shape, dtype, np.frombuffer(owner, np.uint8), offset, strides)
    view.flags.writeable = is_writable
    return view


def reduce_arrow_buffers(
    buffers: Iterable[Any], bases: Iterable[Array]
) -> dict[object, tuple[Any, ...]]:
    """Return by address and size a reduction for each buffer inside a contiguous one of `bases`."""
    entries = sorted(((*get_bounds(item), item) for item in bases), key=lambda item: item[:2])
    reductions: dict[object, tuple[Any, ...]] = {}
    for buffer in buffers:
        if index := bisect.bisect(entries, buffer.address, key=lambda item: item[0]):
            start, stop, base = entries[index - 1]
            if buffer.size and buffer.address + buffer.size <= stop:
                arguments = base, buffer.address - start, buffer.size
                reductions[buffer.address, buffer.size] = build_arrow_buffer, arguments
    return reductions


def build_arrow_buffer(base: Array, offset: int, size: int) -> Any:
    data = base.ravel("K").view(np.uint8)[offset : offset + size]
    return importlib.import_module("pyarrow").py_buffer(data)
