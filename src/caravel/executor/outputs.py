"""Writes a large output into the range that the worker allocated for it."""

import contextlib
import functools
import mmap
import os
from collections.abc import Callable, Sequence

import xxhash

from caravel.protocol.executor_messages import FileRange
from caravel.protocol.limits import KIB

# A chunk is hashed while the copy has left it in the CPU cache.
_CHUNK_SIZE = 256 * KIB
_FAULT_AROUND_SIZE = 64 * KIB


class OutputWriter:
    def __init__(self, arena_descriptor: int) -> None:
        self._arena_descriptor = arena_descriptor
        self._arena_mapping: mmap.mmap | None = None

    def write_output(self, segments: Sequence[bytes | memoryview], destination: FileRange) -> bytes:
        """Write the concatenation of `segments` and return its digest."""
        if destination.path is None:
            return _write_segments(segments, destination.offset, self._write_to_arena)
        with open(destination.path, "r+b", buffering=0) as file:
            write_chunk = functools.partial(write_fully, file.fileno())
            return _write_segments(segments, destination.offset, write_chunk)

    def _write_to_arena(self, chunk: memoryview, offset: int) -> None:
        # `pwrite` is 1.5 times faster into fresh pages, a mapping 3 times faster into reused ones.
        if not self._is_resident(offset + len(chunk) - 1):
            write_fully(self._arena_descriptor, chunk, offset)
            return
        if self._arena_mapping is None:
            self._arena_mapping = mmap.mmap(self._arena_descriptor, 0)
        end = offset + len(chunk)
        # A read fault maps 16 pages and a write fault only one, so the range is read first.
        _ = self._arena_mapping[offset:end:_FAULT_AROUND_SIZE] + self._arena_mapping[end - 1 : end]
        self._arena_mapping[offset:end] = chunk

    def _is_resident(self, offset: int) -> bool:
        with contextlib.suppress(OSError):  # ENXIO: only a hole follows `offset`.
            return os.lseek(self._arena_descriptor, offset, os.SEEK_DATA) == offset
        return False


def write_fully(descriptor: int, data: bytes | memoryview, offset: int) -> None:
    view = memoryview(data)
    while view:
        size = os.pwrite(descriptor, view, offset)
        view, offset = view[size:], offset + size


def _write_segments(
    segments: Sequence[bytes | memoryview],
    offset: int,
    write_chunk: Callable[[memoryview, int], None],
) -> bytes:
    hasher = xxhash.xxh3_128()
    for segment in segments:
        for start in range(0, len(segment), _CHUNK_SIZE):
            chunk = memoryview(segment)[start : start + _CHUNK_SIZE]
            write_chunk(chunk, offset + start)
            hasher.update(chunk)
        offset += len(segment)
    return hasher.digest()
