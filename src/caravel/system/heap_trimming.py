"""Returns a node's free heap pages to the kernel."""

import asyncio
import ctypes
import gc
import random

_TRIM_INTERVAL_S = 10.0
_TRIMS_PER_COLLECTION = 12
_MMAP_THRESHOLD_SIZE = 256 * 1024
_TRIM_THRESHOLD_SIZE = 4 * 1024 * 1024
_MAX_REUSED_BUFFER_SIZE = 8 * 1024 * 1024
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_libc = ctypes.CDLL(None)


def limit_heap_fragmentation() -> None:
    """Trade page faults on large buffers for a heap that does not grow (journal/soak.md)."""
    # With a malloc arena per thread, each thread retains its own peak.
    _libc.mallopt(_M_ARENA_MAX, 1)
    # Small, long-lived blocks split the gaps, so each burst of large ones would extend the heap.
    _libc.mallopt(_M_MMAP_THRESHOLD, _MMAP_THRESHOLD_SIZE)
    # Setting one threshold also ends the dynamic adjustment of the other; see mallopt(3).
    _libc.mallopt(_M_TRIM_THRESHOLD, _TRIM_THRESHOLD_SIZE)


def reuse_large_buffers() -> None:
    """Keep a transfer's buffers on the heap, so that each does not fault in new pages."""
    _libc.mallopt(_M_MMAP_THRESHOLD, _MAX_REUSED_BUFFER_SIZE)
    _libc.mallopt(_M_TRIM_THRESHOLD, 8 * _MAX_REUSED_BUFFER_SIZE)


def trim_heap_periodically() -> None:
    """`free` releases only the top of the heap, so each new peak would otherwise stay resident."""
    loop = asyncio.get_running_loop()

    def trim_heap(trim_index: int) -> None:
        if trim_index % _TRIMS_PER_COLLECTION == 0:
            # A steady load never reaches the collector's threshold, which counts objects, and one
            # cycle through a failed connection holds its TLS buffers.
            gc.collect()
        _libc.malloc_trim(ctypes.c_size_t(0))
        loop.call_later(_TRIM_INTERVAL_S, trim_heap, trim_index + 1)

    loop.call_later(_TRIM_INTERVAL_S, trim_heap, random.randrange(_TRIMS_PER_COLLECTION))
