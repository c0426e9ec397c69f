"""File mappings that can use huge pages. See journal/full-payloads.md."""

import contextlib
import ctypes
import functools
import mmap
import os
import resource

from caravel.protocol.limits import MIB

HUGE_PAGE_SIZE = 2 * MIB

_MAP_FIXED = 0x10
_MAP_NORESERVE = 0x4000
_MADV_POPULATE_READ = 22
MADV_COLLAPSE = 25
_MFD_CLOEXEC = 1
_OVERCOMMIT_MODE_PATH = "/proc/sys/vm/overcommit_memory"

# Unlike the methods of `mmap.mmap`, these take an address and release the GIL.
_libc = ctypes.CDLL(None, use_errno=True)
_mmap = _libc.mmap
_mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long)
_mmap.restype = ctypes.c_void_p
madvise, mprotect = _libc.madvise, _libc.mprotect
madvise.argtypes = mprotect.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)


def create_memfd(name: bytes) -> int:
    # A Python that was built against an old glibc, as conda-forge's is, has no `os.memfd_create`.
    descriptor: int = _libc.memfd_create(name, _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


def replace_mapping(
    address: int, size: int, protection: int, flags: int, descriptor: int, offset: int
) -> None:
    flags |= _MAP_FIXED | _MAP_NORESERVE
    if _mmap(address, size, protection, flags, descriptor, offset) != address:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"cannot map size={size}: {os.strerror(error_number)}")


def has_address_space_limit() -> bool:
    """Under `ulimit -v`, `ulimit -d` or strict overcommit, a mapping's unused parts count too."""
    kinds = (resource.RLIMIT_AS, resource.RLIMIT_DATA)
    is_limited = any(resource.getrlimit(kind)[0] != resource.RLIM_INFINITY for kind in kinds)
    return is_limited or _has_strict_overcommit()


@functools.cache
def _has_strict_overcommit() -> bool:
    """In that mode the kernel ignores `MAP_NORESERVE`. See proc_sys_vm(5)."""
    try:
        with open(_OVERCOMMIT_MODE_PATH, "rb", buffering=0) as file:
            return file.read().strip() == b"2"
    except OSError:  # A sandbox may hide /proc/sys.
        return False


class AlignedMapping:
    """A writable mapping of a file. It lasts until `view` and its slices are dropped.

    It covers the whole file, or the huge pages that overlap `extent`. Offsets are from `start`.
    """

    def __init__(self, descriptor: int, flags: int, extent: range | None = None) -> None:
        self._descriptor = descriptor
        self.start, stop = 0, os.fstat(descriptor).st_size
        if extent is not None:
            self.start = extent.start & -HUGE_PAGE_SIZE
            stop = min(stop, (extent.stop + HUGE_PAGE_SIZE - 1) & -HUGE_PAGE_SIZE)
        self.size = size = stop - self.start
        alignment = HUGE_PAGE_SIZE if size >= HUGE_PAGE_SIZE else mmap.PAGESIZE
        reserved_size = size + alignment - mmap.PAGESIZE
        # The file replaces a part of the reservation, whose destructor then unmaps both.
        reservation = mmap.mmap(-1, reserved_size, mmap.MAP_PRIVATE | _MAP_NORESERVE)
        reservation_address = ctypes.addressof(ctypes.c_char.from_buffer(reservation))
        padding_size = -reservation_address % alignment
        self.address = reservation_address + padding_size
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        replace_mapping(self.address, size, protection, flags, descriptor, self.start)
        self.view = memoryview(reservation)[padding_size : padding_size + size]

    def advise_range(self, advice: int, offset: int, size: int) -> None:
        if madvise(self.address + offset, size, advice):
            error_number = ctypes.get_errno()
            raise OSError(error_number, f"madvise({advice}): {os.strerror(error_number)}")

    def list_missing_huge_pages(self, offset: int, size: int) -> list[int]:
        """Return the offsets of the huge pages that overlap the range and end in a hole."""
        start = offset - offset % HUGE_PAGE_SIZE
        stop = min(offset + size, self.size - HUGE_PAGE_SIZE + 1)
        return [
            page_offset
            for page_offset in range(start, stop, HUGE_PAGE_SIZE)
            if not self._is_resident(page_offset + HUGE_PAGE_SIZE - 1)
        ]

    def populate_range(self, offset: int, size: int) -> None:
        """Back a range of a shared memfd with huge pages. Its content does not change."""
        if page_offsets := self.list_missing_huge_pages(offset, size):
            start, stop = page_offsets[0], page_offsets[-1] + HUGE_PAGE_SIZE
            # The kernel collapses only a range that has a page.
            for page_offset in page_offsets:
                madvise(self.address + page_offset, mmap.PAGESIZE, _MADV_POPULATE_READ)
            # On failure (no huge page is free, or Linux is before 6.1), writes fault in base pages.
            madvise(self.address + start, stop - start, MADV_COLLAPSE)

    def _is_resident(self, offset: int) -> bool:
        offset += self.start
        with contextlib.suppress(OSError):  # ENXIO: only a hole follows `offset`.
            return os.lseek(self._descriptor, offset, os.SEEK_DATA) == offset
        return False
