"""Reads when a file was created, which `os.stat` does not report on Linux."""

import ctypes
import os
import struct

_AT_FDCWD = -100
_STATX_BTIME = 0x800
_STATX_SIZE = 256
_STATX_FORMAT = "=I76xqI"  # `stx_mask`, and the seconds and nanoseconds of `stx_btime`.


def read_birth_time(path: str) -> float | None:
    """Return a Unix time, or None if `path` is missing or its file system has no such time."""
    if (statx := getattr(ctypes.CDLL(None), "statx", None)) is None:
        return getattr(os.stat(path), "st_birthtime", None) if os.path.exists(path) else None
    buffer = ctypes.create_string_buffer(_STATX_SIZE)
    if statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer) != 0:
        return None
    mask, seconds, nanoseconds = struct.unpack_from(_STATX_FORMAT, buffer)
    return seconds + nanoseconds / 1e9 if mask & _STATX_BTIME else None
