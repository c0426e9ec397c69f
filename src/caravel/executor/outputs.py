"""Writes a large output into the range that the worker allocated for it."""

import functools
import mmap
from collections.abc import Callable, Sequence

import xxhash

from caravel.executor.mappings import AlignedMapping
from caravel.file_system import write_fully
from caravel.protocol.executor_messages import FileRange
from caravel.protocol.limits import KIB

# A chunk is hashed while the copy has left it in the CPU cache.
_CHUNK_SIZE = 256 * KIB
_FAULT_AROUND_SIZE = 64 * KIB


class OutputWriter:
    def __init__(self, arena_descriptor: int) -> None:
        self._arena_descriptor = arena_descriptor
        self._arena_mapping: AlignedMapping | None = None

    def write_output(self, segments: Sequence[bytes | memoryview], destination: FileRange) -> bytes:
        """Write the concatenation of `segments`, and return the digest of the written bytes."""
        if destination.path is None:
            if self._arena_mapping is None:
                self._arena_mapping = AlignedMapping(self._arena_descriptor, mmap.MAP_SHARED)
            self._arena_mapping.populate_range(destination.offset, destination.size)
            write_chunk = functools.partial(_copy_chunk, self._arena_mapping.view)
            return _write_segments(segments, destination.offset, write_chunk)
        with open(destination.path, "r+b", buffering=0) as file:
            write_chunk = functools.partial(_write_chunk, file.fileno())
            return _write_segments(segments, destination.offset, write_chunk)


def hash_segments(segments: Sequence[bytes | memoryview]) -> bytes:
    hasher = xxhash.xxh3_128()
    for segment in segments:
        hasher.update(segment)
    return hasher.digest()


def _write_chunk(descriptor: int, chunk: memoryview, offset: int) -> memoryview:
    write_fully(descriptor, chunk, offset)
    return chunk  # Every read of a spill file checks its digest.


def _copy_chunk(view: memoryview, chunk: memoryview, offset: int) -> memoryview:
    target = view[offset : offset + len(chunk)]
    # A read fault maps 16 base pages and a write fault only one, so the range is read first.
    target[::_FAULT_AROUND_SIZE].tobytes()
    target[:] = chunk
    return target


def _write_segments(
    segments: Sequence[bytes | memoryview],
    offset: int,
    write_chunk: Callable[[memoryview, int], memoryview],
) -> bytes:
    hasher = xxhash.xxh3_128()
    for segment in segments:
        for start in range(0, len(segment), _CHUNK_SIZE):
            chunk = memoryview(segment)[start : start + _CHUNK_SIZE]
            hasher.update(write_chunk(chunk, offset + start))
        offset += len(segment)
    return hasher.digest()
