"""Finds the open writers of Arrow, which `gc.get_objects` omits."""

import contextlib
import gc
import os
import sys
import weakref
from collections.abc import Iterator
from typing import Any

from caravel.serialization.adapters.interface import is_writing


def _is_open_ipc_writer(arrow: Any, writer: Any) -> bool:
    """It has no `closed`, and each `close` appends a footer. No writer accepts this schema."""
    try:
        writer.write_batch(arrow.record_batch([arrow.nulls(0)], names=["\0caravel"]))
    except ValueError as error:
        return "already closed" not in str(error)
    return True


class ArrowWriters:
    """The collector does not track Arrow's streams, so only a traversal of the heap finds them."""

    def __init__(self) -> None:
        self._searched_files: set[tuple[int, int]] = set()  # Descriptors and their inodes.
        self._writers = weakref.WeakSet[Any]()

    def write_out(self, descriptors: set[int]) -> int:
        """No Python stream has one of `descriptors`. Return the number of closed writers."""
        if (arrow := sys.modules.get("pyarrow.lib")) is None:
            return 0
        files = set(_iterate_write_only_files(descriptors))
        if files - self._searched_files:
            self._writers = weakref.WeakSet(
                _find_instances((arrow._RecordBatchFileWriter, arrow.NativeFile))
            )
        self._searched_files = files
        closed_writers = [
            writer
            for writer in self._writers
            if isinstance(writer, arrow._RecordBatchFileWriter)
            and _is_open_ipc_writer(arrow, writer)
        ]
        streams = [x for x in self._writers if isinstance(x, arrow.NativeFile) and is_writing(x)]
        closed_writers += [x for x in streams if isinstance(x, arrow.CompressedOutputStream)]
        for writer in closed_writers:
            with contextlib.suppress(ValueError):  # The task has closed the stream below it.
                writer.close()
        for stream in filter(is_writing, streams):
            with contextlib.suppress(ValueError):
                stream.flush()
        return len(closed_writers)


def _iterate_write_only_files(descriptors: set[int]) -> Iterator[tuple[int, int]]:
    """Arrow opens its streams in that mode, unlike SQLite, HDF5 and GDAL."""
    import fcntl  # A client may lack it.

    for descriptor in descriptors:
        with contextlib.suppress(OSError):  # Its writer has been closed.
            if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_WRONLY:
                yield descriptor, os.fstat(descriptor).st_ino


def _find_instances(classes: tuple[type, ...]) -> list[Any]:
    """Frozen objects are reached through the modules."""
    instances: list[Any] = []
    seen_ids: set[int] = set()
    objects = [*gc.get_objects(), sys.modules]
    while objects:
        new_objects = {id(item): item for item in objects if id(item) not in seen_ids}
        seen_ids.update(new_objects)
        instances += [item for item in new_objects.values() if issubclass(type(item), classes)]
        objects = gc.get_referents(*new_objects.values())
    return instances
