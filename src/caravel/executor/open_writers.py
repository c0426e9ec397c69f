"""Writes out the data that open file objects hold in memory. An executor runs no finalizers."""

import contextlib
import ctypes
import gc
import io
import itertools
import operator
import sys
from collections.abc import Callable, Container, Iterator
from typing import Any, NamedTuple

from caravel.executor.hidden_writers import arrow_writers

_STREAM_BASE: Any = io.IOBase.__base__
_flush_c_streams = ctypes.CDLL(None).fflush


class _WriterType(NamedTuple):
    module_name: str
    class_name: str
    is_writing: Callable[[Any], object]
    write_out: Callable[[Any], object] = operator.methodcaller("close")


_is_writable = operator.methodcaller("writable")
_flush = operator.methodcaller("flush")
_FLUSHED_TYPES = (
    _WriterType("h5py", "HLObject", lambda x: x and x.file.mode != "r", lambda x: x.file.flush()),
    _WriterType("tables", "File", lambda file: file.isopen and file.mode != "r", _flush),
    _WriterType(
        "netCDF4", "Dataset", lambda x: x.isopen() and "://" not in x.filepath(), lambda x: x.sync()
    ),
)
# Their files are unreadable until `close` writes a trailer. A type precedes those that it can wrap.
_CLOSED_TYPES = (
    _WriterType("pyarrow.parquet", "ParquetWriter", lambda writer: writer.is_open),
    _WriterType("pyarrow.orc", "ORCWriter", lambda writer: writer.is_open),
    _WriterType("rasterio.io", "DatasetWriterBase", lambda dataset: not dataset.closed),
    _WriterType("zipfile", "_ZipWriteFile", lambda member: not member.closed),
    _WriterType("zipfile", "ZipFile", lambda archive: archive.fp and archive.mode != "r"),
    _WriterType("tarfile", "TarFile", lambda archive: not archive.closed and archive.mode != "r"),
    _WriterType("gzip", "GzipFile", lambda file: not file.closed and file.writable()),
    _WriterType("bz2", "BZ2File", _is_writable),
    _WriterType("lzma", "LZMAFile", _is_writable),
    _WriterType("compression.zstd", "ZstdFile", _is_writable),
)
# Their `close` uploads the file, so it follows all other steps.
_UPLOADED_TYPES = (
    _WriterType("fsspec.spec", "AbstractBufferedFile", _is_writable),
    _WriterType("fsspec.implementations.cached", "LocalTempFile", lambda file: not file.closed),
)


def flush_writers(descriptors: set[int]) -> bool:
    """Flush the objects that write to `descriptors`. Return whether that has closed any of them.

    A descriptor's number and path do not identify its objects, so each call lists them again.
    """
    names = [item[:2] for item in (*_FLUSHED_TYPES, *_CLOSED_TYPES, *_UPLOADED_TYPES)]
    bases = {name: getattr(sys.modules.get(name[0]), name[1], None) for name in names}
    class_ids = {id(cls) for base in (_STREAM_BASE, *bases.values()) for cls in _list_classes(base)}
    objects = gc.get_objects()
    selectors = map(class_ids.__contains__, map(id, map(type, objects)))
    objects = list(itertools.compress(objects, selectors))

    def list_instances(base: type) -> list[Any]:
        return [item for item in objects if base in type(item).__mro__]

    def write_out(writer_types: tuple[_WriterType, ...]) -> int:
        count = 0
        for module_name, class_name, is_writing, write_out_data in writer_types:
            if base := bases[module_name, class_name]:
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
    write_out(_FLUSHED_TYPES)
    closed_count = write_out(_CLOSED_TYPES)
    flush_streams()  # A wrapper has written to the stream below it.
    known_descriptors = set(_filter_descriptors(streams))
    closed_count += arrow_writers.write_out(descriptors - known_descriptors)
    closed_count += write_out(_UPLOADED_TYPES)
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
