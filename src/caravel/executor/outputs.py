"""Writes a large output into the range that the worker allocated for it."""

import os
from collections.abc import Sequence

import xxhash

from caravel.protocol.executor_messages import FileRange
from caravel.protocol.limits import KIB

# A chunk is hashed while the copy has left it in the CPU cache.
_CHUNK_SIZE = 256 * KIB


class OutputWriter:
    def __init__(self, arena_descriptor: int) -> None:
        self._arena_descriptor = arena_descriptor

    def write_output(self, segments: Sequence[bytes | memoryview], destination: FileRange) -> bytes:
        """Write the concatenation of `segments` and return its digest."""
        if destination.path is None:
            return _write_segments(self._arena_descriptor, destination.offset, segments)
        descriptor = os.open(destination.path, os.O_WRONLY)
        try:
            return _write_segments(descriptor, destination.offset, segments)
        finally:
            os.close(descriptor)


def _write_segments(descriptor: int, offset: int, segments: Sequence[bytes | memoryview]) -> bytes:
    hasher = xxhash.xxh3_128()
    for segment in segments:
        remainder = memoryview(segment)
        while remainder:
            size = os.pwrite(descriptor, remainder[:_CHUNK_SIZE], offset)
            hasher.update(remainder[:size])
            remainder = remainder[size:]
            offset += size
    return hasher.digest()
