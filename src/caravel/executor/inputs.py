"""Gives a task private, writable views of its inputs without copying the large ones."""

import contextlib
import ctypes
import errno
import functools
import gc
import mmap
import os
import weakref
from typing import Any

from caravel.executor.mapped_bytes import MappedBytes
from caravel.executor.mappings import AlignedMapping, has_address_space_limit
from caravel.protocol.executor_messages import DataSource, FileRange
from caravel.protocol.limits import MAX_COPIED_INPUT_SIZE, MIN_EXECUTOR_GROWTH_LIMIT
from caravel.serialization.task_state.buffers import private_mappings
from caravel.serialization.values import BUFFER_ALIGNMENT, deserialize_value, is_aligned_bytes

_MADV_POPULATE_WRITE = 23
_PAGEMAP_ENTRY_SIZE = 8
# The last byte of a pagemap entry has bits for present (0x80), swapped (0x40) and file-backed
# (0x20). These values describe a page that is not a private copy.
_UNCOPIED_PAGE_FLAGS = bytes(flags for flags in range(256) if flags & 0x20 or not flags & 0xC0)
# With more inputs, a new mapping costs less than checking each input for writes.
_MAX_CHECKED_VIEW_COUNT = 64


@functools.lru_cache(_MAX_CHECKED_VIEW_COUNT)
def _get_exporter_type(size: int) -> Any:
    return ctypes.c_ubyte * size


class _PrivateMapping:
    """A copy-on-write mapping of a file, and the ranges of it that the task has in use."""

    def __init__(self, descriptor: int, is_recycled: bool, extent: range | None = None) -> None:
        self.is_recycled = is_recycled  # Whether the worker reuses the file's extents.
        self._mapping = AlignedMapping(descriptor, mmap.MAP_PRIVATE, extent)
        self.start, self.size = self._mapping.start, self._mapping.size
        self._views: list[tuple[FileRange, weakref.ref[object]]] = []
        self._bytes_objects: dict[int, tuple[FileRange, MappedBytes]] = {}  # By offset.

    def get_view(self, source: FileRange) -> memoryview:
        """Return a view that user code must not receive, because it is not tracked."""
        return self._mapping.view[source.offset : source.offset + source.size]

    def create_view(self, source: FileRange) -> memoryview:
        # Every array or view derived from the result keeps `exporter` alive. User code reaches it
        # as `array.base`, so it must not cover the outputs of other runs.
        exporter = _get_exporter_type(source.size).from_buffer(self.get_view(source))
        self._views.append((source, weakref.ref(exporter)))
        return memoryview(exporter).cast("B")

    def create_bytes(self, source: FileRange) -> bytes:
        if source.offset not in self._bytes_objects:
            mapped = MappedBytes(self.get_view(source), BUFFER_ALIGNMENT)
            self._bytes_objects[source.offset] = source, mapped
        return self._bytes_objects[source.offset][1].value

    def list_referenced_ranges(self) -> list[FileRange]:
        return [source for source, exporter in self._views if exporter() is not None] + [
            source for source, mapped in self._bytes_objects.values() if mapped.is_referenced()
        ]

    def detach_range(self, source: FileRange) -> None:
        """Copy every page of `source`, so that later writes to the file do not show through."""
        start = source.offset & -mmap.PAGESIZE
        stop = source.offset + source.size
        try:  # Unlike the assignment below, it cannot undo a concurrent write of another thread.
            self._mapping.advise_range(_MADV_POPULATE_WRITE, start, stop - start)
        except OSError:  # Linux before 5.14.
            first_bytes = slice(start, stop, mmap.PAGESIZE)
            self._mapping.view[first_bytes] = self._mapping.view[first_bytes].tobytes()

    def prepare_reuse(self) -> bool:
        """Forget the task's ranges. Return False if a page may differ from the file."""
        if self._bytes_objects or len(self._views) > _MAX_CHECKED_VIEW_COUNT:
            return False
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
                    return False
        self._views.clear()
        return True


class InputReader:
    """The arena's mapping outlives tasks, so reading a recycled extent causes no page fault."""

    def __init__(self, arena_descriptor: int) -> None:
        self._arena_descriptor = arena_descriptor
        self._arena_mapping: _PrivateMapping | None = None
        self._maps_extents = has_address_space_limit()
        self._task_mappings: set[_PrivateMapping] = set()
        # A `bytes` that user code kept has no reference to its own mapping.
        self._detached_mappings: list[_PrivateMapping] = []
        _readers.add(self)

    def load_value(self, source: DataSource | memoryview, is_shared: bool = False) -> Any:
        if not isinstance(source, FileRange):
            return deserialize_value(source, is_shared)
        if source.size <= MAX_COPIED_INPUT_SIZE:
            return deserialize_value(self._copy_range(source), is_shared)
        mapping, source = self._map_range(source)
        if is_aligned_bytes(mapping.get_view(source)):
            return mapping.create_bytes(source)
        return deserialize_value(mapping.create_view(source), is_shared)

    def load_private_value(self, source: DataSource | memoryview) -> Any:
        """Load a shared input that may outlive its task, with the alignment of `load_value`."""
        if not isinstance(source, FileRange) or source.size <= MAX_COPIED_INPUT_SIZE:
            return self.load_value(source, is_shared=True)
        copy = mmap.mmap(-1, source.size, mmap.MAP_PRIVATE)
        private_mappings.add(copy)
        mapping, source = self._map_range(source)
        copy[:] = mapping.get_view(source)
        return deserialize_value(memoryview(copy), is_shared=True)

    def read_input(self, source: DataSource) -> memoryview:
        if isinstance(source, bytes):
            return memoryview(bytearray(source))
        if source.size <= MAX_COPIED_INPUT_SIZE:
            return self._copy_range(source)
        mapping, source = self._map_range(source)
        return mapping.create_view(source)

    def read_original(self, source: DataSource) -> memoryview:
        """Return a read-only view of `source` that shows no write to an earlier view."""
        if isinstance(source, bytes):
            return memoryview(source)
        with contextlib.ExitStack() as stack:
            descriptor = self._arena_descriptor
            if source.path is not None:
                descriptor = stack.enter_context(open(source.path, "rb")).fileno()
            mapping = mmap.mmap(descriptor, source.size, prot=mmap.PROT_READ, offset=source.offset)
        return memoryview(mapping)

    def copy_data(self, source: DataSource) -> bytes:
        return source if isinstance(source, bytes) else bytes(self.read_input(source))

    def detach_inputs(self) -> None:
        """Copy the inputs, since a fork can outlive the task and its mapping follows the arena."""
        for mapping in list(self._task_mappings):
            for source in mapping.list_referenced_ranges() if mapping.is_recycled else ():
                mapping.detach_range(source)

    def release_inputs(self) -> bool:
        """Let the worker recycle the task's inputs. False means that no other task may run here."""
        if self._detached_mappings:
            is_referenced = _PrivateMapping.list_referenced_ranges
            self._detached_mappings = list(filter(is_referenced, self._detached_mappings))
        if not self._task_mappings:
            return True
        mappings = self._task_mappings
        for generation in (1, 2):
            if any(mapping.list_referenced_ranges() for mapping in mappings):
                gc.collect(generation)
        detached_size = 0
        for mapping in mappings:
            # User code kept these inputs, for example in a global cache.
            if kept_sources := mapping.list_referenced_ranges():
                detached_size += sum(source.size for source in kept_sources)
                if detached_size > MIN_EXECUTOR_GROWTH_LIMIT:
                    return False
                for source in kept_sources:
                    mapping.detach_range(source)
                self._detached_mappings.append(mapping)
            if mapping is self._arena_mapping and (kept_sources or not mapping.prepare_reuse()):
                self._arena_mapping = None
        mappings.clear()
        return True

    def _copy_range(self, source: FileRange) -> memoryview:
        view = memoryview(bytearray(source.size))
        if source.path is None:
            read_size = os.preadv(self._arena_descriptor, [view], source.offset)
        else:
            with open(source.path, "rb", buffering=0) as file:
                read_size = os.preadv(file.fileno(), [view], source.offset)
        _check_size(source, read_size)
        return view

    def _map_range(self, source: FileRange) -> tuple[_PrivateMapping, FileRange]:
        """Return a mapping, and the range of `source` in it."""
        if source.path is not None:
            with open(source.path, "rb", buffering=0) as file:
                mapping = self._create_mapping(file.fileno(), False)
        elif self._maps_extents:
            extent = range(source.offset, source.offset + source.size)
            mapping = self._create_mapping(self._arena_descriptor, True, extent)
            source = FileRange(None, source.offset - mapping.start, source.size)
        else:
            if self._arena_mapping is None:
                self._arena_mapping = _PrivateMapping(self._arena_descriptor, True)
            mapping = self._arena_mapping
        _check_size(source, mapping.size - source.offset)
        self._task_mappings.add(mapping)
        return mapping, source

    def _create_mapping(
        self, descriptor: int, is_recycled: bool, extent: range | None = None
    ) -> _PrivateMapping:
        try:
            return _PrivateMapping(descriptor, is_recycled, extent)
        except OSError as error:
            if error.errno != errno.ENOMEM:
                raise
        raise OSError(
            errno.ENOMEM,
            f"cannot map another input after mapped_input_count={len(self._task_mappings)}; "
            "combine many inputs in a tree with caravel.reduce, or raise the workers' "
            "vm.max_map_count or their limit of address space",
        )


_readers = weakref.WeakSet[InputReader]()


def _detach_all_inputs() -> None:
    for reader in _readers:
        reader.detach_inputs()


os.register_at_fork(before=_detach_all_inputs)


class LiteralViews(dict[int, memoryview]):
    """Reads a literal at its first use. Those of the function, or of a cached value, have none."""

    def __init__(self, reader: InputReader, sources: list[DataSource]) -> None:
        self._reader = reader
        self._sources = sources

    def __missing__(self, position: int) -> memoryview:
        return self.setdefault(position, self._reader.read_input(self._sources[position]))


def _check_size(source: FileRange, available_size: int) -> None:
    if available_size < source.size:
        raise OSError(f"{source} ends after {available_size} bytes")
