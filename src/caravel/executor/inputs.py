"""Gives a task private, writable views of its inputs without copying the large ones."""

import ctypes
import gc
import mmap
import os
import weakref

from caravel.executor.mappings import AlignedMapping
from caravel.protocol.executor_messages import DataSource, FileRange
from caravel.protocol.limits import MAX_COPIED_INPUT_SIZE, MIN_EXECUTOR_GROWTH_LIMIT

_PAGEMAP_ENTRY_SIZE = 8
# The last byte of a pagemap entry has bits for present (0x80), swapped (0x40) and file-backed
# (0x20). These values describe a page that is not a private copy.
_UNCOPIED_PAGE_FLAGS = bytes(flags for flags in range(256) if flags & 0x20 or not flags & 0xC0)


class _PrivateMapping:
    """A copy-on-write mapping of a whole file, and the ranges of it that the task has in use."""

    def __init__(self, descriptor: int) -> None:
        self._mapping = AlignedMapping(descriptor, mmap.MAP_PRIVATE)
        self.size = self._mapping.size
        self._exporter_type = ctypes.c_ubyte * self.size
        self._views: list[tuple[FileRange, weakref.ref[object]]] = []

    def create_view(self, source: FileRange) -> memoryview:
        # Every array or view derived from the result keeps `exporter` alive.
        exporter = self._exporter_type.from_buffer(self._mapping.view)
        self._views.append((source, weakref.ref(exporter)))
        return memoryview(exporter).cast("B")[source.offset : source.offset + source.size]

    def list_referenced_ranges(self) -> list[FileRange]:
        return [source for source, exporter in self._views if exporter() is not None]

    def detach_range(self, source: FileRange) -> None:
        """Copy every page of `source`, so that later writes to the file do not show through."""
        first_bytes = slice(source.offset, source.offset + source.size, mmap.PAGESIZE)
        self._mapping.view[first_bytes] = self._mapping.view[first_bytes].tobytes()

    def revert_writes(self) -> None:
        """Drop the pages that the task modified. Unmodified ranges keep their page tables."""
        with open("/proc/self/pagemap", "rb", buffering=0) as pagemap:
            address = self._mapping.address
            for source, _ in self._views:
                entries = os.pread(
                    pagemap.fileno(),
                    -(-source.size // mmap.PAGESIZE) * _PAGEMAP_ENTRY_SIZE,
                    (address + source.offset) // mmap.PAGESIZE * _PAGEMAP_ENTRY_SIZE,
                )
                flags = entries[_PAGEMAP_ENTRY_SIZE - 1 :: _PAGEMAP_ENTRY_SIZE]
                if flags.translate(None, _UNCOPIED_PAGE_FLAGS):
                    self._mapping.advise_range(mmap.MADV_DONTNEED, source.offset, source.size)
        self._views.clear()


class InputReader:
    """The arena's mapping outlives tasks, so reading a recycled extent causes no page fault."""

    def __init__(self, arena_descriptor: int) -> None:
        self._arena_descriptor = arena_descriptor
        self._arena_mapping: _PrivateMapping | None = None
        self._task_mappings: set[_PrivateMapping] = set()

    def read_input(self, source: DataSource) -> memoryview:
        if isinstance(source, bytes):
            return memoryview(bytearray(source))
        if source.path is None:
            return self._read_range(self._arena_descriptor, source)
        with open(source.path, "rb", buffering=0) as file:
            return self._read_range(file.fileno(), source)

    def copy_data(self, source: DataSource) -> bytes:
        return source if isinstance(source, bytes) else bytes(self.read_input(source))

    def release_inputs(self) -> bool:
        """Let the worker recycle the task's inputs. False means that no other task may run here."""
        if not self._task_mappings:
            return True
        mappings, self._task_mappings = self._task_mappings, set()
        for generation in (1, 2):
            if any(mapping.list_referenced_ranges() for mapping in mappings):
                gc.collect(generation)
        detached_size = 0
        for mapping in mappings:
            # User code kept these inputs, for example in a global cache.
            for source in mapping.list_referenced_ranges():
                detached_size += source.size
                if detached_size > MIN_EXECUTOR_GROWTH_LIMIT:
                    return False
                mapping.detach_range(source)
                if mapping is self._arena_mapping:
                    self._arena_mapping = None
            if mapping is self._arena_mapping:
                mapping.revert_writes()
        return True

    def _read_range(self, descriptor: int, source: FileRange) -> memoryview:
        if source.size <= MAX_COPIED_INPUT_SIZE:
            view = memoryview(bytearray(source.size))
            view = view[: os.preadv(descriptor, [view], source.offset)]
        else:
            mapping = self._map_file(descriptor, source)
            self._task_mappings.add(mapping)
            view = mapping.create_view(source)
        if len(view) != source.size:
            raise OSError(f"{source} ends after {len(view)} bytes")
        return view

    def _map_file(self, descriptor: int, source: FileRange) -> _PrivateMapping:
        if source.path is not None:
            return _PrivateMapping(descriptor)
        if self._arena_mapping is None or self._arena_mapping.size < source.offset + source.size:
            self._arena_mapping = _PrivateMapping(descriptor)
        return self._arena_mapping
