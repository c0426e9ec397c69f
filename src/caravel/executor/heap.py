"""Tunes the executor's allocator and detects leaks."""

import ctypes
import gc
import io
import mmap
import os
import time

from caravel.protocol.limits import KIB, MAX_EXECUTOR_GROWTH_LIMIT, MIN_EXECUTOR_GROWTH_LIMIT

_M_TRIM_THRESHOLD = -1
_M_MMAP_MAX = -4
# Memory cannot grow much in this much CPU time, so light tasks share one measurement.
_CHECK_INTERVAL_S = 0.002
# Faulting 60 MB in again takes about 1% of this interval.
TRIM_INTERVAL_S = 3.0
_MIN_TRIM_SIZE = 512 * KIB

_libc = ctypes.CDLL(None)
_mallopt = _libc.mallopt
_malloc_trim = _libc.malloc_trim


def configure_allocator(memory_share: int) -> None:
    """Keep freed blocks in the heap. By default, each large array faults in fresh pages."""
    _mallopt(_M_MMAP_MAX, 0)
    _mallopt(_M_TRIM_THRESHOLD, min(memory_share, MIN_EXECUTOR_GROWTH_LIMIT))


def release_free_pages() -> None:
    _malloc_trim(ctypes.c_size_t(0))


class HeapMonitor:
    """Returns freed memory to the kernel at a bounded rate, and detects leaks."""

    def __init__(self, memory_share: int) -> None:
        self.is_trim_pending = False
        self._growth_limit = min(
            max(memory_share, MIN_EXECUTOR_GROWTH_LIMIT), MAX_EXECUTOR_GROWTH_LIMIT
        )
        self._statm_file = io.FileIO("/proc/self/statm")
        self._size_limit: int | None = None
        self._next_check_cpu_s = 0.0
        self._trimmed_size = self._measure_anonymous_size()
        self._next_trim_time = 0.0

    def check_heap(self) -> bool:
        """Return whether memory is within its limit."""
        cpu_s = time.process_time()
        if cpu_s < self._next_check_cpu_s:
            return True
        self._next_check_cpu_s = cpu_s + _CHECK_INTERVAL_S
        size = self._measure_anonymous_size()
        if self._size_limit is None:
            # The first task's imports and caches are no leak: a replacement would repeat them.
            self._size_limit = size + self._growth_limit
        if size > self._size_limit:
            gc.collect()
            self.trim_heap()
            return self._trimmed_size <= self._size_limit
        self.is_trim_pending = size - self._trimmed_size > _MIN_TRIM_SIZE
        if self.is_trim_pending and time.monotonic() >= self._next_trim_time:
            self.trim_heap()
        return True

    def trim_heap(self) -> None:
        release_free_pages()
        self.is_trim_pending = False
        self._trimmed_size = self._measure_anonymous_size()
        self._next_trim_time = time.monotonic() + TRIM_INTERVAL_S

    def _measure_anonymous_size(self) -> int:
        text = os.pread(self._statm_file.fileno(), 128, 0)
        _, resident_pages, shared_pages, _ = text.split(None, 3)
        return (int(resident_pages) - int(shared_pages)) * mmap.PAGESIZE
