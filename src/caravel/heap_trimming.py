"""Returns a node's free heap pages to the kernel."""

import asyncio
import ctypes

_TRIM_INTERVAL_S = 10.0
_malloc_trim = ctypes.CDLL(None).malloc_trim


def trim_heap_periodically() -> None:
    """`free` releases only the top of the heap, so each new peak would otherwise stay resident."""

    def trim_heap() -> None:
        _malloc_trim(ctypes.c_size_t(0))
        trim_heap_periodically()

    asyncio.get_running_loop().call_later(_TRIM_INTERVAL_S, trim_heap)
