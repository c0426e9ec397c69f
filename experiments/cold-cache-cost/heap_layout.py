"""Rejected: rearrange the parent's heap, before `gc.freeze()`, so that forks copy fewer pages."""

import ctypes
import gc
import sys
import types

_FRESH_RUN_SIZE = 8192
_retained_objects = []


def fill_free_blocks():
    """Occupy the free blocks of pymalloc and malloc, so that a fork allocates on new pages."""
    gc.collect()
    _retained_objects.extend(object() for _ in range(1000))
    _retained_objects.extend(range(1000, 21_000))
    for block_size in range(48, 513, 16):
        run_length = previous_address = 0
        while run_length < _FRESH_RUN_SIZE // block_size:
            block = bytes(block_size - sys.getsizeof(b""))
            _retained_objects.append(block)
            run_length = run_length + 1 if id(block) - previous_address == block_size else 0
            previous_address = id(block)
    libc = ctypes.CDLL(None)
    libc.sbrk.restype = ctypes.c_size_t
    for block_size in (4096, 1024, 512):
        heap_end = libc.sbrk(0)
        while libc.sbrk(0) == heap_end:
            libc.malloc(block_size)


def compact_code(is_hot):
    """Replace the code objects for which `is_hot(code)` holds with adjacent copies."""
    fill_free_blocks()
    for function in gc.get_objects():
        if type(function) is types.FunctionType and is_hot(function.__code__):
            _retained_objects.append(function.__code__)
            function.__code__ = function.__code__.replace()
