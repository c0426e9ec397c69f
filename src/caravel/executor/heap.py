"""Tunes the executor's allocator and detects leaks."""

import ctypes
import gc
import mmap
import os
import sys
from time import monotonic, process_time  # Bound here, since a task can patch the module.

from caravel.executor.mappings import HUGE_PAGE_SIZE, MADV_COLLAPSE, madvise
from caravel.protocol.limits import (
    GIB,
    KIB,
    LARGE_OUTPUT_SIZE,
    MAX_EXECUTOR_GROWTH_LIMIT,
    MIB,
    MIN_EXECUTOR_GROWTH_LIMIT,
)

_M_TRIM_THRESHOLD = -1
_M_TOP_PAD = -2
_M_MMAP_MAX = -4
_DEFAULT_TOP_PAD_SIZE = 128 * KIB
_MAX_TOP_PAD_SIZE = 2 * GIB - HUGE_PAGE_SIZE  # `mallopt` takes an int.
# Memory cannot grow much in this much CPU time, so light tasks share one measurement.
_CHECK_INTERVAL_S = 0.002
_CLOCK_INTERVAL_S = 0.0005
# Faulting 60 MB in again takes about 1% of this interval.
TRIM_INTERVAL_S = 3.0
# Per second of the last task, so faulting the pages in again costs a few percent of it. Other
# executors then reuse them instead of fresh pages. See journal/fresh-pages.md.
_RELEASED_SIZE_PER_S = 256 * MIB
_MIN_TRIM_SIZE = 512 * KIB
# Total size by object size: one entry for malloc, and one for each size class of pymalloc.
# Larger totals only extend the heap, and with it the page tables of each fork.
_FILLER_SIZES = {KIB: 512 * KIB} | dict.fromkeys(range(8, 480, 16), 16 * KIB)

_libc = ctypes.CDLL(None)
_mallopt = _libc.mallopt
_malloc_trim = _libc.malloc_trim
_malloc = ctypes.CFUNCTYPE(ctypes.c_void_p, ctypes.c_size_t)(("malloc", _libc))
_free = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(("free", _libc))


def configure_allocator(memory_share: int) -> None:
    """Keep freed blocks in the heap. By default, each large array faults in fresh pages."""
    _mallopt(_M_MMAP_MAX, 0)
    _mallopt(_M_TRIM_THRESHOLD, min(memory_share, MIN_EXECUTOR_GROWTH_LIMIT))


def occupy_free_blocks() -> list[bytes]:
    """Return objects, to be kept referenced, that fill the free blocks between live objects.

    A fork's allocations then share new pages, instead of each copying an inherited page.
    """
    gc.collect()  # Also empties the interpreter's free lists.
    return [
        bytes(block_size)
        for block_size, total_size in _FILLER_SIZES.items()
        for _ in range(total_size // (block_size + sys.getsizeof(b"")))
    ]


def release_free_pages() -> None:
    _malloc_trim(ctypes.c_size_t(0))


def collapse_heap() -> None:
    """Copy the heap into huge pages, whose page tables are cheaper to fork."""
    with open("/proc/self/maps", "rb") as file:
        mappings = [line.split() for line in file]
    for addresses, permissions, _, _, _, *path in mappings:
        if permissions == b"rw-p" and path in ([], [b"[heap]"]):
            start, stop = (int(text, 16) for text in addresses.split(b"-"))
            start += -start % HUGE_PAGE_SIZE
            for address in range(start, stop - HUGE_PAGE_SIZE + 1, HUGE_PAGE_SIZE):
                madvise(address, HUGE_PAGE_SIZE, MADV_COLLAPSE)  # A failure leaves base pages.


def measure_process_size() -> int:
    with open("/proc/self/statm", "rb", buffering=0) as file:
        return measure_anonymous_size(file.fileno())


def measure_anonymous_size(statm_descriptor: int) -> int:
    _, resident_pages, shared_pages, _ = os.pread(statm_descriptor, 128, 0).split(None, 3)
    return (int(resident_pages) - int(shared_pages)) * mmap.PAGESIZE


class HeapMonitor:
    """Returns freed memory to the kernel at a bounded rate, and detects leaks."""

    def __init__(self, memory_share: int) -> None:
        self.is_trim_pending = False
        self.grown_size = 0  # Since the fork, in whole MiB so that it rarely changes.
        self.growth_limit = min(
            max(memory_share, MIN_EXECUTOR_GROWTH_LIMIT), MAX_EXECUTOR_GROWTH_LIMIT
        )
        self._retained_size = min(memory_share, MIN_EXECUTOR_GROWTH_LIMIT)
        self._huge_range_size = 0
        self._statm_descriptor = -1
        self._size_limit: int | None = None
        self._next_check_cpu_s = self._next_check_time = 0.0
        self._initial_size = self._trimmed_size = 0
        self._next_trim_time = self._task_start_time = 0.0

    def start_monitoring(self, statm_descriptor: int) -> None:
        """`statm_descriptor` refers to `/proc/self/statm`, opened after the last fork."""
        self._statm_descriptor = statm_descriptor
        self._initial_size = self._trimmed_size = measure_anonymous_size(statm_descriptor)

    def reset_size_limit(self) -> None:
        """Count the present task as the first, since it loads a model."""
        self._size_limit = None

    def prepare_heap(self, payload_size: int) -> None:
        """Let the next allocations use huge pages, if the task has `payload_size` bytes of values.

        This reserves only addresses. It lasts until the next trim.
        """
        if payload_size < LARGE_OUTPUT_SIZE:
            return
        self._task_start_time = monotonic()
        size = max(self._retained_size, payload_size + self._retained_size // 4)
        size = min(size, _MAX_TOP_PAD_SIZE)
        if size > self._huge_range_size and (address := _malloc(size)):
            self._huge_range_size = size
            # Without the padding, `free` would unmap the range, and the advice with it.
            _mallopt(_M_TOP_PAD, size)
            madvise(address - address % mmap.PAGESIZE, size, mmap.MADV_HUGEPAGE)
            _free(address)

    def check_heap(self) -> bool:
        """Return whether memory is within its limit."""
        if self._huge_range_size > self._retained_size:
            self._huge_range_size = self._retained_size
            _mallopt(_M_TOP_PAD, self._retained_size)
            _malloc_trim(ctypes.c_size_t(self._retained_size))
        # Reading the CPU clock is a system call, which also invites a preemption.
        if (now := monotonic()) < self._next_check_time:
            return True
        self._next_check_time = now + _CLOCK_INTERVAL_S
        cpu_s = process_time()
        if cpu_s < self._next_check_cpu_s:
            return True
        self._next_check_cpu_s = cpu_s + _CHECK_INTERVAL_S
        size = measure_anonymous_size(self._statm_descriptor)
        self.grown_size = max(size - self._initial_size, 0) // MIB * MIB
        if self._size_limit is None:
            # The first task's imports and caches are no leak: a replacement would repeat them.
            self._size_limit = size + self.growth_limit
        if size > self._size_limit:
            gc.collect()
            self.trim_heap()
            return self._trimmed_size <= self._size_limit
        self.is_trim_pending = size - self._trimmed_size > _MIN_TRIM_SIZE
        if self.is_trim_pending and monotonic() >= self._next_trim_time:
            self.trim_heap()
        elif self._huge_range_size:
            self._release_huge_pages(size - self._trimmed_size)
        return True

    def _release_huge_pages(self, grown_size: int) -> None:
        """Release the free pages of the huge range. Unlike a trim, this keeps the advice."""
        allowed_size = (monotonic() - self._task_start_time) * _RELEASED_SIZE_PER_S
        size = self._huge_range_size
        if 2 * HUGE_PAGE_SIZE < grown_size <= allowed_size and (address := _malloc(size)):
            start = address + -address % HUGE_PAGE_SIZE
            madvise(start, (address + size - start) & -HUGE_PAGE_SIZE, mmap.MADV_DONTNEED)
            _free(address)

    def trim_heap(self) -> None:
        if self._huge_range_size:
            self._huge_range_size = 0
            _mallopt(_M_TOP_PAD, _DEFAULT_TOP_PAD_SIZE)
        release_free_pages()
        self.is_trim_pending = False
        self._trimmed_size = measure_anonymous_size(self._statm_descriptor)
        self._next_trim_time = monotonic() + TRIM_INTERVAL_S
