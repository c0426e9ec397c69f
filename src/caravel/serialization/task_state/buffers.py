"""Digests and copies of array content. Those of a large, unwritten array cost no read of it."""

import functools
import mmap
import pickle
import sys
import weakref
from array import ArrayType
from collections.abc import Iterable
from typing import Any

from caravel.protocol.identifiers import BlobId, compute_digest
from caravel.protocol.limits import KIB
from caravel.serialization.adapters.registry import get_adapter
from caravel.serialization.literals.literal_ids import compute_literal_id
from caravel.serialization.task_state.write_tracking import (
    ProtectedRange,
    is_anonymous_range,
    protect_range,
)

MIN_TRACKED_SIZE = 128 * KIB

private_mappings = weakref.WeakSet[Any]()
"""The `mmap` objects to which no other process writes."""


class ArrayMonitor:
    def __init__(self, array: Any) -> None:
        self._array = array
        self._digest = b""
        self._memory = _describe_memory(array)  # `resize` frees it, also under `_edges`.
        self._range: ProtectedRange | None = None
        self._edges: list[memoryview] = []  # They share their pages with other objects.
        self._edge_copies: list[bytes] = []

    @functools.cached_property
    def _is_trackable(self) -> bool:
        return _is_private(self._array)

    def has_same_memory(self) -> bool:
        return _describe_memory(self._array) == self._memory

    def compute_digest(self) -> bytes:
        if (
            self._range is not None
            and self.has_same_memory()
            and not self._range.may_be_written()
            and all(map(bytes.startswith, self._edge_copies, self._edges))
        ):
            return self._digest
        array, self._range = self._array, None
        content = array.ravel("K").view("u1").data if array.nbytes else memoryview(b"")
        protected_range = None
        # An array that is read only once is not worth the protection.
        if self._digest and array.nbytes >= MIN_TRACKED_SIZE and self._is_trackable:
            address, _ = self._memory = _describe_memory(array)
            start = -address % mmap.PAGESIZE
            stop = array.nbytes - (address + array.nbytes) % mmap.PAGESIZE
            protected_range = protect_range(address + start, address + stop)
            self._edges = [content[:start], content[stop:]]
            self._edge_copies = list(map(bytes, self._edges))
        self._digest, self._range = compute_digest(content), protected_range
        return self._digest


class BufferCopy:
    def __init__(self, data: bytes) -> None:
        self.data = data
        _copies_by_data_id[id(data)] = self

    @functools.cached_property
    def blob_id(self) -> BlobId:
        return compute_literal_id(self.data)


_monitors = weakref.WeakValueDictionary[tuple[int, int], ArrayMonitor]()
_copies = weakref.WeakValueDictionary[bytes, BufferCopy]()
_copies_by_data_id = weakref.WeakValueDictionary[int, BufferCopy]()


def is_array(value: object) -> bool:
    numpy = sys.modules.get("numpy")
    return numpy is not None and issubclass(type(value), numpy.ndarray)


def is_library_buffer_type(cls: type) -> bool:
    return get_adapter(cls.__module__).is_buffer_type(cls)


@functools.lru_cache(1024)
def is_buffer_type(cls: type) -> bool:
    """Return whether an instance is no NumPy array, but may share memory with a writable one."""
    return cls is bytearray or cls is ArrayType or is_library_buffer_type(cls)


def get_array_monitor(array: Any) -> ArrayMonitor:
    """Return a monitor of memory that includes `array`, whose items must not be objects."""
    if not array.flags.forc and array.nbytes >= MIN_TRACKED_SIZE and is_array(array.base):
        array = array.base
    array = sys.modules["numpy"].asarray(array)
    if not array.flags.forc and array.nbytes >= MIN_TRACKED_SIZE:  # It may be a rolling window.
        # That module imports NumPy.
        from caravel.serialization.memory.distinct_items import view_distinct_items

        array = view_distinct_items(array)
    if array.nbytes < MIN_TRACKED_SIZE or not array.flags.forc:
        return ArrayMonitor(array)
    key = _describe_memory(array)
    if (monitor := _monitors.get(key)) is None or not monitor.has_same_memory():
        monitor = _monitors[key] = ArrayMonitor(array)
    return monitor


def _describe_memory(array: Any) -> tuple[int, int]:
    return array.ctypes.data, array.nbytes


def copy_buffer(buffer: memoryview) -> BufferCopy:
    """Return the one copy of this content."""
    owner: Any = buffer.obj
    while type(owner) in (memoryview, pickle.PickleBuffer):
        owner = memoryview(owner).obj
    if (copy := _copies_by_data_id.get(id(owner))) and len(copy.data) == len(buffer):
        return copy
    is_whole_array = is_array(owner) and owner.flags.forc and owner.nbytes == len(buffer)
    digest = get_array_monitor(owner).compute_digest() if is_whole_array else compute_digest(buffer)
    return _copies.get(digest) or _copies.setdefault(digest, BufferCopy(bytes(buffer)))


def find_memory_owner(array: Any) -> Any:
    """Return the object that keeps the memory of `array` allocated."""
    owner = array
    # `as_strided` and `sliding_window_view` put a `DummyArray` between two arrays.
    while type(owner) is memoryview or is_array(owner) or type(owner).__name__ == "DummyArray":
        if (base := owner.obj if type(owner) is memoryview else owner.base) is None:
            break
        owner = base
    return owner


class MapContent(bytes):
    """The content of a writable map. Its arrays are read-only, also in later tasks."""


def is_writable_map(array: Any) -> bool:
    """Return whether a write to `array` would reach a file, or would have before its copy."""
    if array.base is None:
        return False
    owner = find_memory_owner(array)
    if not isinstance(owner, mmap.mmap):
        return type(owner) is MapContent
    if not array.flags.writeable or owner in private_mappings or "ACCESS_COPY" in repr(owner):
        return False
    try:
        owner.size()
    except (OSError, ValueError):  # It is anonymous.
        return False
    return True


def group_by_owner(arrays: Iterable[Any]) -> dict[int, list[Any]]:
    """Only the arrays of one group can overlap. Its key is the `id` of their memory's owner."""
    groups: dict[int, list[Any]] = {}
    for array in arrays:
        groups.setdefault(id(find_memory_owner(array)), []).append(array)
    return groups


def _is_private(array: Any) -> bool:
    """Return whether every write to the memory of `array` goes through its own addresses."""
    if not array.flags.forc:
        return False
    owner = find_memory_owner(array)
    if type(owner) is mmap.mmap and owner in private_mappings:
        return True
    is_heap = owner.flags.owndata if is_array(owner) else type(owner) in (bytes, bytearray)
    return is_heap or is_anonymous_range(array.ctypes.data, array.ctypes.data + array.nbytes)
