"""Writes a large output into the range that the worker allocated for it."""

import mmap
from collections.abc import Iterator, Sequence

import xxhash

from caravel.executor.mappings import AlignedMapping, has_address_space_limit
from caravel.protocol.executor_messages import FileRange
from caravel.protocol.limits import KIB
from caravel.system.file_system import write_fully

Segments = Sequence[bytes | memoryview]

# A chunk is hashed while it is in the CPU's cache, so the hash adds almost nothing to the copy.
_CHUNK_SIZE = 256 * KIB
_FAULT_AROUND_SIZE = 64 * KIB


class OutputWriter:
    def __init__(self, arena_descriptor: int) -> None:
        self._arena_descriptor = arena_descriptor
        self._arena_mapping: AlignedMapping | None = None
        self._maps_extents = has_address_space_limit()

    def write_output(self, segments: Segments, destination: FileRange) -> bytes:
        """Write the concatenation of `segments`, and return the digest of the written bytes.

        The copy is hashed, because another thread or process may modify `segments` meanwhile.
        """
        offset, size = destination.offset, destination.size
        if destination.path is not None:
            return _write_file(segments, destination.path, offset)
        if self._maps_extents:
            extent = range(offset, offset + size)
            mapping = AlignedMapping(self._arena_descriptor, mmap.MAP_SHARED, extent)
            offset -= mapping.start
        else:
            mapping = self._arena_mapping or AlignedMapping(self._arena_descriptor, mmap.MAP_SHARED)
            self._arena_mapping = mapping
        mapping.populate_range(offset, size)
        return _write_extent(segments, mapping.view[offset : offset + size])


def _iterate_chunks(segments: Segments) -> Iterator[memoryview]:
    for segment in segments:
        view = memoryview(segment)
        for start in range(0, len(view), _CHUNK_SIZE):
            yield view[start : start + _CHUNK_SIZE]


def _write_extent(segments: Segments, extent: memoryview) -> bytes:
    # A read fault maps 16 base pages and a write fault only one, so the range is read first.
    extent[::_FAULT_AROUND_SIZE].tobytes()
    hasher, offset = xxhash.xxh3_128(), 0
    for chunk in _iterate_chunks(segments):
        target = extent[offset : offset + len(chunk)]
        target[:] = chunk
        hasher.update(target)
        offset += len(chunk)
    return hasher.digest()


def _write_file(segments: Segments, path: str, offset: int) -> bytes:
    hasher = xxhash.xxh3_128()
    with open(path, "r+b", buffering=0) as file:
        for chunk in map(bytes, _iterate_chunks(segments)):
            write_fully(file.fileno(), chunk, offset)
            hasher.update(chunk)
            offset += len(chunk)
    return hasher.digest()
