"""Asks Linux whether a range of memory was written. See journal/change-detection.md.

This is the asynchronous write protection of userfaultfd, read with `PAGEMAP_SCAN` (Linux 6.7). The
kernel resolves each fault by itself, so a write to a protected page only costs one minor fault.
"""

import contextlib
import ctypes
import functools
import os
import re
import struct
import sys
import threading
import weakref

if sys.platform == "linux":
    with contextlib.suppress(ImportError):
        import fcntl

_SYSCALL_NUMBERS = {"x86_64": 323, "aarch64": 282}
_UFFD_USER_MODE_ONLY = 1  # With it, the call needs no privilege.
_UFFD_API = 0xAA
_UFFD_FEATURES = 1 << 13 | 1 << 15  # WP_UNPOPULATED and WP_ASYNC.
_UFFDIO_API = 0xC018AA3F
_UFFDIO_REGISTER = 0xC020AA00
_UFFDIO_REGISTER_MODE_WP = 2
_UFFDIO_WRITEPROTECT = 0xC018AA06
_UFFDIO_WRITEPROTECT_MODE_WP = 1
_PAGEMAP_SCAN = 0xC0606610
_PM_SCAN_CHECK_WPASYNC = 2
_PAGE_IS_WRITTEN = 2
_PINNED_SIZE = re.compile(rb"^Vm(Pin|Lck):\s+[1-9]", re.M)
_SCAN_ARGUMENT = struct.Struct("12Q")


class _Tracker:
    def __init__(self) -> None:
        self.pid = os.getpid()
        self.ranges = weakref.WeakSet["ProtectedRange"]()
        self.lock = threading.Lock()
        self.region = (ctypes.c_uint64 * 3)()
        self.ioctl = fcntl.ioctl
        number = _SYSCALL_NUMBERS[os.uname().machine]
        descriptor = ctypes.CDLL(None).syscall(number, os.O_CLOEXEC | _UFFD_USER_MODE_ONLY)
        with open(descriptor, "rb", buffering=0) as file:
            self.ioctl(file, _UFFDIO_API, struct.pack("3Q", _UFFD_API, _UFFD_FEATURES, 0))
            self.pagemap_descriptor = os.open("/proc/self/pagemap", os.O_RDONLY)
            self.descriptor = os.dup(descriptor)


class ProtectedRange:
    """Whole pages of private memory. The caller keeps them allocated."""

    def __init__(self, tracker: _Tracker, start: int, stop: int) -> None:
        self.start, self.stop = start, stop
        self._tracker = tracker
        self._is_written = False
        self._scan_argument = bytearray(
            _SCAN_ARGUMENT.pack(
                *(_SCAN_ARGUMENT.size, _PM_SCAN_CHECK_WPASYNC, start, stop, 0),
                *(ctypes.addressof(tracker.region), 1, 0, 0, _PAGE_IS_WRITTEN, 0, _PAGE_IS_WRITTEN),
            )
        )

    def may_be_written(self) -> bool:
        tracker = self._tracker
        if self._is_written or tracker.pid != os.getpid():  # A fork drops the protection.
            return True
        # A discarded page has lost its protection, so the scan reports it too.
        try:
            if tracker.ioctl(tracker.pagemap_descriptor, _PAGEMAP_SCAN, self._scan_argument):
                self._is_written = True
        except OSError:
            self._is_written = True
        return self._is_written


@functools.cache
def _get_tracker(pid: int) -> _Tracker | None:
    try:
        return _Tracker()
    except Exception:  # Another system, an older kernel or a seccomp filter.
        return None


def is_anonymous_range(start: int, stop: int) -> bool:
    """Return whether the range has no file behind it, and so no other mapping."""
    if _get_tracker(os.getpid()) is None:
        return False
    with open("/proc/self/maps", "rb") as file:
        for addresses, _, _, _, inode, *_ in map(bytes.split, file):
            low, high = (int(item, 16) for item in addresses.split(b"-"))
            if low <= start < high and inode == b"0":
                start = high
    return start >= stop


def _has_pinned_pages() -> bool:
    """A write to a pinned page causes no fault. `VmPin` may omit those of CUDA and io_uring."""
    try:
        with open("/proc/self/status", "rb") as status:
            if _PINNED_SIZE.search(status.read()):
                return True
        return any(map(_may_pin_pages, os.listdir("/proc/self/fd")))
    except OSError:
        return True


def _may_pin_pages(descriptor_name: str) -> bool:
    """The mappings would show a GPU's driver too, but each protected range adds to them."""
    with contextlib.suppress(FileNotFoundError):  # It has been closed.
        if (target := os.readlink(f"/proc/self/fd/{descriptor_name}")).startswith("/dev/nvidia"):
            return True
        if target == "anon_inode:[io_uring]":
            with open(f"/proc/self/fdinfo/{descriptor_name}", "rb") as file:
                return b"UserBufs:\t0\n" not in file.read()
    return False


def protect_range(start: int, stop: int) -> ProtectedRange | None:
    """Track the writes between two page-aligned addresses. None means that this is unsupported."""
    if (tracker := _get_tracker(os.getpid())) is None:
        return None
    with tracker.lock:
        for other in tracker.ranges:
            if other.start < stop and start < other.stop:
                other.may_be_written()  # The protection erases the record of earlier writes.
        try:
            for request, mode in (
                (_UFFDIO_REGISTER, _UFFDIO_REGISTER_MODE_WP),
                (_UFFDIO_WRITEPROTECT, _UFFDIO_WRITEPROTECT_MODE_WP),
            ):
                tracker.ioctl(
                    tracker.descriptor, request, struct.pack("4Q", start, stop - start, mode, 0)
                )
        except OSError:
            return None
        if _has_pinned_pages():  # A later pin counts as a write, so this check runs again then.
            return None
        protected_range = ProtectedRange(tracker, start, stop)
        tracker.ranges.add(protected_range)
    return protected_range
