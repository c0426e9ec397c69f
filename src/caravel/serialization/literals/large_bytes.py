"""Joins and scans large buffers."""

import ctypes
import mmap
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from caravel.protocol.limits import MIB

ResultT = TypeVar("ResultT")

MIN_HUGE_PAGES_SIZE = 4 * MIB  # As in NumPy's allocator. Page faults dominate a larger join.
MIN_PARALLEL_SEARCH_SIZE = 1 * MIB
_MAX_THREAD_COUNT = 8
_SIZE_PER_THREAD = 8 * MIB


def map_in_threads(function: Callable[[bytes], ResultT], blobs: Sequence[bytes]) -> list[ResultT]:
    """Like `map`. Large `blobs` are processed in parallel if `function` releases the GIL."""
    thread_count = min(sum(map(len, blobs)) // _SIZE_PER_THREAD, len(blobs), _MAX_THREAD_COUNT)
    if thread_count <= 1:
        return list(map(function, blobs))
    with ThreadPoolExecutor(thread_count, "caravel-literals") as pool:
        return list(pool.map(function, blobs))


def contains_bytes(data: bytes, pattern: bytes) -> bool:
    """Like `pattern in data`, but the search of large `data` releases the GIL."""
    if len(data) < MIN_PARALLEL_SEARCH_SIZE or sys.platform != "linux":
        return pattern in data
    argument_types = ctypes.c_char_p, ctypes.c_size_t, ctypes.c_char_p, ctypes.c_size_t
    memmem = ctypes.CFUNCTYPE(ctypes.c_void_p, *argument_types)(("memmem", ctypes.CDLL(None)))
    return memmem(data, len(data), pattern, len(pattern)) is not None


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
