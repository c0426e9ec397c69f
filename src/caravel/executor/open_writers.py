"""Writes out the data that open file objects hold in memory. An executor runs no finalizers."""

import contextlib
import ctypes
import gc
import io
import itertools
import operator
import sys
from collections.abc import Callable, Container, Iterator
from typing import Any

from caravel.serialization.adapters.interface import WriterType
from caravel.serialization.adapters.registry import list_active_adapters

_STREAM_BASE: Any = io.IOBase.__base__
_flush_c_streams = ctypes.CDLL(None).fflush


_is_writable = operator.methodcaller("writable")
# A type precedes those that it can wrap, and so do those of adapters.
_CLOSED_TYPES = (
    WriterType("close", "zipfile", "_ZipWriteFile", lambda member: not member.closed),
    WriterType("close", "zipfile", "ZipFile", lambda archive: archive.fp and archive.mode != "r"),
    WriterType(
        "close", "tarfile", "TarFile", lambda archive: not archive.closed and archive.mode != "r"
    ),
    WriterType("close", "gzip", "GzipFile", lambda file: not file.closed and file.writable()),
    WriterType("close", "bz2", "BZ2File", _is_writable),
    WriterType("close", "lzma", "LZMAFile", _is_writable),
    WriterType("close", "compression.zstd", "ZstdFile", _is_writable),
)


def has_open_upload() -> bool:
    return any(item.has_open_upload() for item in list_active_adapters() if item.has_open_upload)


def flush_writers(descriptors: set[int]) -> bool:
    """Flush the objects that write to `descriptors`. Return whether that has closed any of them.

    A descriptor's number and path do not identify its objects, so each call lists them again.
    """
    adapters = list_active_adapters()
    writer_types = [
        *(item for adapter in adapters for item in adapter.writer_types),
        *_CLOSED_TYPES,
    ]
    names = [(item.module_name, item.class_name) for item in writer_types]
    bases = {name: getattr(sys.modules.get(name[0]), name[1], None) for name in names}
    class_ids = {id(cls) for base in (_STREAM_BASE, *bases.values()) for cls in _list_classes(base)}
    objects = gc.get_objects()
    selectors = map(class_ids.__contains__, map(id, map(type, objects)))
    objects = list(itertools.compress(objects, selectors))

    def list_instances(base: type) -> list[Any]:
        return [item for item in objects if base in type(item).__mro__]

    def write_out(step: str) -> int:
        count = 0
        for own_step, module_name, class_name, is_writing, write_out_data in writer_types:
            if own_step == step and (base := bases[module_name, class_name]):
                for writer in _filter_objects(is_writing, list_instances(base)):
                    with contextlib.suppress(ValueError):  # The task has closed the file below it.
                        write_out_data(writer)
                    count += 1
        return count

    def flush_streams() -> None:
        for stream in _filter_objects(lambda item: _may_write_to(item, descriptors), streams):
            with contextlib.suppress(ValueError):
                stream.flush()

    streams = list_instances(_STREAM_BASE)
    flush_streams()
    write_out("flush")
    closed_count = write_out("close")
    flush_streams()  # A wrapper has written to the stream below it.
    other_descriptors = descriptors - set(_filter_descriptors(streams))
    closed_count += sum(item.write_out_descriptors(other_descriptors) for item in adapters)
    closed_count += write_out("upload")
    _flush_c_streams(None)
    return closed_count > 0


def _list_classes(base: type | None) -> list[type]:
    classes = [base] if base else []
    for cls in classes:
        classes += type.__subclasses__(cls)
    return classes


def _may_write_to(stream: io.IOBase, descriptors: Container[int]) -> bool:
    if stream.closed or not stream.writable():
        return False
    try:
        return stream.fileno() in descriptors
    except io.UnsupportedOperation:  # It may wrap a file.
        return True


def _filter_descriptors(streams: list[io.IOBase]) -> Iterator[int]:
    for stream in streams:
        with contextlib.suppress(Exception):  # It is closed, or has no file.
            yield stream.fileno()


def _filter_objects(predicate: Callable[[Any], object], objects: list[Any]) -> Iterator[Any]:
    for item in objects:
        is_selected = None
        with contextlib.suppress(Exception):  # It is closed, detached or not initialized.
            is_selected = predicate(item)
        if is_selected:
            yield item
