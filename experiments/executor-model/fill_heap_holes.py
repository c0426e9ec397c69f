"""Rejected: called before `gc.freeze()` in the fork server, it saves 0 to 6% per executor."""

import sys

_SMALL_BLOCK_SIZES = range(48, 513, 16)
_FILLER_SIZE_PER_BLOCK_SIZE = 128 * 1024


def fill_heap_holes() -> list[bytes]:
    """Return objects that occupy the free blocks between live objects. Keep them referenced.

    An executor's allocations then fill new pages, instead of each copying a shared page.
    """
    header_size = sys.getsizeof(b"")
    return [
        bytes(block_size - header_size)
        for block_size in _SMALL_BLOCK_SIZES
        for _ in range(_FILLER_SIZE_PER_BLOCK_SIZE // block_size)
    ]
