"""The calls of inotify(7). The kernel queues an event before the call that caused it returns."""

import contextlib
import ctypes
import functools
import os
import struct
from collections.abc import Iterator

IN_ACCESS = 0x1
IN_MODIFY = 0x2
IN_ATTRIB = 0x4
IN_CLOSE_WRITE = 0x8
IN_CLOSE_NOWRITE = 0x10
IN_OPEN = 0x20
IN_MOVED_FROM = 0x40
IN_MOVED_TO = 0x80
IN_DELETE = 0x200
IN_Q_OVERFLOW = 0x4000
IN_ISDIR = 0x4000_0000

_EVENT_HEADER = struct.Struct("iIII")
_READ_SIZE = 65536


@functools.cache
def _load_libc() -> "ctypes.CDLL":
    """Clients import this module on every platform."""
    return ctypes.CDLL(None, use_errno=True)


def _check_result(result: int, path: str | os.PathLike[str]) -> int:
    if result < 0:
        error_number = ctypes.get_errno()
        raise OSError(
            error_number,
            f"cannot watch path={path}: {os.strerror(error_number)}; check the sysctl limits "
            "fs.inotify.max_user_instances and fs.inotify.max_user_watches",
        )
    return result


def create_instance(path: str | os.PathLike[str]) -> int:
    """Return a descriptor that does not block. An error names `path`."""
    return _check_result(_load_libc().inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC), path)


def add_watch(descriptor: int, path: str | os.PathLike[str], mask: int) -> int:
    return _check_result(_load_libc().inotify_add_watch(descriptor, os.fsencode(path), mask), path)


def read_events(descriptor: int) -> Iterator[tuple[int, int, str]]:
    """Yield the watch, the mask and the file name of each queued event."""
    with contextlib.suppress(BlockingIOError):
        while True:
            data, offset = os.read(descriptor, _READ_SIZE), 0
            while offset < len(data):
                watch, mask, _, name_size = _EVENT_HEADER.unpack_from(data, offset)
                offset += _EVENT_HEADER.size + name_size
                yield watch, mask, os.fsdecode(data[offset - name_size : offset].rstrip(b"\0"))
