"""Keeps the large arrays of an executor's functions. Each load of a function maps them anew."""

import ctypes
import itertools
import mmap
import os
import weakref
from collections.abc import Callable, Sequence

from caravel.executor.mappings import create_memfd, replace_mapping
from caravel.protocol.executor_messages import DataSource
from caravel.protocol.identifiers import BlobId
from caravel.serialization.task_state.buffers import private_mappings
from caravel.system.file_system import write_fully


class _LiteralFile:
    def __init__(self) -> None:
        self.descriptor = create_memfd(b"caravel-function")
        self.size = 0
        weakref.finalize(self, os.close, self.descriptor)


class Literal:
    """A page-aligned range of a file, which lasts as long as any of its literals."""

    def __init__(self, file: _LiteralFile, data: bytes) -> None:
        self.file, self.offset, self.size = file, file.size, len(data)
        self.mapped_size = max(-(-len(data) // mmap.PAGESIZE), 1) * mmap.PAGESIZE
        file.size += self.mapped_size
        os.ftruncate(file.descriptor, file.size)
        write_fully(file.descriptor, data, self.offset)


class FunctionLiterals:
    """Functions share equal literals. The new ones of a function take one descriptor together."""

    def __init__(self, copy_data: Callable[[DataSource], bytes]) -> None:
        self._copy_data = copy_data
        self._literals = weakref.WeakValueDictionary[BlobId, Literal]()

    def add_literals(
        self, blob_ids: Sequence[BlobId], sources: Sequence[DataSource]
    ) -> list[Literal]:
        literals, file = [], None
        for blob_id, source in zip(blob_ids, sources, strict=True):
            if (literal := self._literals.get(blob_id)) is None:
                file = file or _LiteralFile()
                literal = self._literals[blob_id] = Literal(file, self._copy_data(source))
            literals.append(literal)
        return literals


def map_literals(literals: Sequence[Literal], indices: Sequence[int]) -> list[memoryview]:
    """Return copy-on-write views in one mapping, so that one scan finds a write to any of them."""
    selected = [literals[index] for index in indices]
    *offsets, size = itertools.accumulate((item.mapped_size for item in selected), initial=0)
    # The files replace this reservation, whose destructor then unmaps them.
    mapping = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    private_mappings.add(mapping)
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
    view, views = memoryview(mapping), []
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    for item, offset in zip(selected, offsets, strict=True):
        source = item.file.descriptor, item.offset
        replace_mapping(address + offset, item.mapped_size, protection, mmap.MAP_PRIVATE, *source)
        views.append(view[offset : offset + item.size])
    return views
