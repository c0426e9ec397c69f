"""Keeps the objects of a template in one range of addresses, which huge pages can cover.

Python maps each arena of 1 MiB by itself, between the libraries that it loads meanwhile. A fork
then copies a page table entry for every page. See journal/executor-start.md.
"""

import ctypes
from collections.abc import Callable

_M_MMAP_MAX = -4
_POOL_ALIGNMENT = 16 * 1024
# A frame of this many words gets a block with as much room for further frames.
_FRAME_WORD_COUNT = 2**15

_libc = ctypes.CDLL(None)
_ArenaAllocator = ctypes.c_void_p * 3  # The context, `alloc` and `free`.
_default_allocator = _ArenaAllocator()


def call_with_contiguous_heap(function: Callable[[], None]) -> None:
    """Take arenas from the heap of `malloc`. Freeing one still unmaps it, and leaves a hole."""

    def call_function() -> None:
        _libc.mallopt(_M_MMAP_MAX, 0)
        ctypes.pythonapi.PyObject_GetArenaAllocator(_default_allocator)
        # Python calls `alloc(context, size)`, so the context is the alignment.
        allocate = ctypes.cast(_libc.aligned_alloc, ctypes.c_void_p)
        allocator = _ArenaAllocator(_POOL_ALIGNMENT, allocate, _default_allocator[2])
        ctypes.pythonapi.PyObject_SetArenaAllocator(allocator)
        function()

    # The same allocator serves the stack of frames, whose small blocks would leave many holes.
    call_function.__code__ = call_function.__code__.replace(co_stacksize=_FRAME_WORD_COUNT)
    call_function()


def restore_arena_allocator() -> None:
    """Call this before any task, whose arenas would otherwise use up addresses."""
    ctypes.pythonapi.PyObject_SetArenaAllocator(_default_allocator)
