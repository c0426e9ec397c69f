"""Writes a large output into the range that the worker allocated for it."""

import ctypes
import mmap
import os
from collections.abc import Sequence

import xxhash

from caravel.executor.mappings import AlignedMapping
from caravel.file_system import write_fully
from caravel.protocol.executor_messages import FileRange
from caravel.protocol.limits import KIB

Segments = Sequence[bytes | memoryview]

_FAULT_AROUND_SIZE = 64 * KIB

_sbrk = ctypes.CFUNCTYPE(ctypes.c_void_p, ctypes.c_ssize_t)(("sbrk", ctypes.CDLL(None)))
_INITIAL_HEAP_END = _sbrk(0)


class OutputWriter:
    def __init__(self, arena_descriptor: int) -> None:
        self._arena_descriptor = arena_descriptor
        self._arena_mapping: AlignedMapping | None = None

    def write_output(
        self, segments: Segments, destination: FileRange, digest: bytes, is_stable: bool
    ) -> None:
        """Write the concatenation of `segments`. Unless `is_stable`, check it against `digest`."""
        offset = destination.offset
        if destination.path is not None:
            with open(destination.path, "r+b", buffering=0) as file:
                for segment in segments:
                    write_fully(file.fileno(), segment, offset)
                    offset += len(segment)
        else:
            if self._arena_mapping is None:
                self._arena_mapping = AlignedMapping(self._arena_descriptor, mmap.MAP_SHARED)
            self._arena_mapping.populate_range(offset, destination.size)
            target = self._arena_mapping.view[offset : offset + destination.size]
            _copy_segments(segments, target)
            segments = [target]
        if not is_stable and hash_segments(segments) != digest:
            raise ValueError("another thread or process modified it after the function returned")


def hash_segments(segments: Segments) -> bytes:
    hasher = xxhash.xxh3_128()
    for segment in segments:
        hasher.update(segment)
    return hasher.digest()


def are_segments_stable(segments: Segments) -> bool:
    """Return whether no other thread or process can modify `segments`."""
    views = [segment for segment in segments if isinstance(segment, memoryview)]
    return not views or (all(map(_is_in_heap, views)) and len(os.listdir("/proc/self/task")) == 1)


def _is_in_heap(view: memoryview) -> bool:
    if view.readonly or not view:  # ctypes gives no address for these.
        return False
    end_address = ctypes.addressof(ctypes.c_char.from_buffer(view)) + len(view)
    return bool(_INITIAL_HEAP_END < end_address <= _sbrk(0))


def _copy_segments(segments: Segments, target: memoryview) -> None:
    # A read fault maps 16 base pages and a write fault only one, so the range is read first.
    target[::_FAULT_AROUND_SIZE].tobytes()
    for segment in segments:
        target[: len(segment)] = segment
        target = target[len(segment) :]
