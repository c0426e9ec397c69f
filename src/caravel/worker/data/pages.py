"""Page table operations that the `mmap` module would perform while it holds the GIL."""

import ctypes
import mmap

_MADV_POPULATE_WRITE = 23
_madvise = ctypes.CDLL(None).madvise
_madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)


def populate_pages(view: memoryview) -> None:
    """Map the pages of `view` in one system call. If that fails, they fault when written."""
    address = ctypes.addressof(ctypes.c_char.from_buffer(view))
    page_offset = address % mmap.PAGESIZE
    _madvise(address - page_offset, page_offset + len(view), _MADV_POPULATE_WRITE)
