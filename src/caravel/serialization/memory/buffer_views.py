"""Keeps the memory that NumPy arrays share with other libraries' buffers in one pickle.

Imported only by processes that have loaded NumPy. Stored pickles call its builders by name.
"""

import array
import bisect
from collections.abc import Iterable
from typing import Any

import numpy as np

from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.adapters.interface import BufferKey
from caravel.serialization.adapters.registry import get_adapter
from caravel.serialization.memory.array_overlaps import Array, get_bounds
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


def describe_buffer(value: object) -> BufferKey | None:
    """Return None unless `value` is a library's buffer or storage that NumPy may share."""
    return get_adapter(type(value).__module__).describe_buffer(value)


def reduce_buffers(
    keys: Iterable[BufferKey], bases: Iterable[Array]
) -> dict[object, tuple[Any, ...]]:
    """Return by its key a reduction for each buffer inside a contiguous one of `bases`."""
    entries = sorted(((*get_bounds(item), item) for item in bases), key=lambda item: item[:2])
    reductions: dict[object, tuple[Any, ...]] = {}
    for key in keys:
        build_buffer, address, size = key
        if index := bisect.bisect(entries, address, key=lambda item: item[0]):
            start, stop, base = entries[index - 1]
            if size and address + size <= stop:
                reductions[key] = build_buffer, (base, address - start, size)
    return reductions


def find_inner_storages(storages: list[Any], arrays: list[Any]) -> list[Any]:
    """Return those of `storages` that are inside a contiguous one of `arrays`."""
    keys = [(key, item) for item in storages if (key := describe_buffer(item))]
    bases = [item for item in arrays if type(item) is np.ndarray and item.flags.forc]
    reductions = reduce_buffers((key for key, _ in keys), bases)
    return [item for key, item in keys if key in reductions]


keep_stored_names(__name__)
