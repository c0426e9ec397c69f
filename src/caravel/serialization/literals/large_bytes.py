"""Joins large buffers. Most of the time of `bytes.join` goes to page faults in its result."""

import ctypes
import mmap
import sys
from collections.abc import Sequence

from caravel.protocol.limits import MIB

MIN_HUGE_PAGES_SIZE = 4 * MIB  # As in NumPy's allocator.


def join_buffers(buffers: Sequence[bytes | memoryview]) -> bytes:
    """Like `bytes.join`, but a large result is on huge pages. A view's items must be bytes."""
    size = sum(map(len, buffers))
    if size < MIN_HUGE_PAGES_SIZE or sys.platform != "linux":
        return b"".join(buffers)
    data = bytes(size)  # Its pages are untouched, and nothing else refers to it until it is filled.
    address = ctypes.cast(ctypes.c_char_p(data), ctypes.c_void_p).value or 0
    start = ctypes.c_void_p(address & -mmap.PAGESIZE)
    # A failure only leaves base pages.
    ctypes.CDLL(None).madvise(start, ctypes.c_size_t(size), mmap.MADV_HUGEPAGE)
    view, offset = memoryview((ctypes.c_char * size).from_address(address)).cast("B"), 0
    for buffer in filter(len, buffers):
        view[offset : offset + len(buffer)] = memoryview(buffer).cast("B")
        offset += len(buffer)
    return data
