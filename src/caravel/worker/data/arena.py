"""A shared-memory file whose pages are reused, because a page fault costs far more than a copy."""

import asyncio
import mmap
import os
from bisect import bisect_left, bisect_right, insort
from concurrent.futures import ThreadPoolExecutor

import psutil

from caravel.executor.mappings import HUGE_PAGE_SIZE, AlignedMapping, create_memfd
from caravel.protocol.errors import ConfigurationError
from caravel.worker.data.shared_memory_peak import SharedMemoryPeak

# Pages that stay free for 30 s go back to the kernel. Sooner, each burst of tasks would fault them
# in again. See journal/arena-retention.md.
TRIM_INTERVAL_S = 0.25
_TRIM_DELAY_TICK_COUNT = 120
# While other arenas raise the machine's peak, free pages beyond this share of the capacity go back
# at once, so that those arenas reuse them. See journal/idle-memory.md.
_RETAINED_SHARE = 1 / 16
# The unit of trimming: one event loop iteration releases at most this many bytes.
_REGION_SIZE = HUGE_PAGE_SIZE
# Where fresh pages are slow, as in a VM, more threads only take the CPU from the event loop.
_POPULATE_THREAD_COUNT = 8


def round_to_pages(size: int) -> int:
    return (max(size, 1) + mmap.PAGESIZE - 1) & -mmap.PAGESIZE


def _list_regions(offset: int, size: int) -> range:
    return range(offset // _REGION_SIZE, (offset + size - 1) // _REGION_SIZE + 1)


class ExtentAllocator:
    """Best-fit allocation of ranges in `[0, capacity)`. Adjacent free ranges are merged."""

    def __init__(self, capacity: int) -> None:
        self._sizes: dict[int, int] = {}
        self._offsets: list[int] = []
        self._by_size: list[tuple[int, int]] = []
        self._add_extent(0, capacity)

    def allocate(self, size: int) -> int | None:
        index = bisect_left(self._by_size, (size, 0))
        if index == len(self._by_size):
            return None
        offset = self._by_size[index][1]
        free_size = self._remove_extent(offset)
        if free_size > size:
            self._add_extent(offset + size, free_size - size)
        return offset

    def free(self, offset: int, size: int) -> None:
        if offset + size in self._sizes:
            size += self._remove_extent(offset + size)
        index = bisect_left(self._offsets, offset)
        if index:
            previous_offset = self._offsets[index - 1]
            if previous_offset + self._sizes[previous_offset] == offset:
                offset = previous_offset
                size += self._remove_extent(previous_offset)
        self._add_extent(offset, size)

    def is_free(self, start: int, size: int) -> bool:
        if not (index := bisect_right(self._offsets, start)):
            return False
        offset = self._offsets[index - 1]
        return start + size <= offset + self._sizes[offset]

    def _add_extent(self, offset: int, size: int) -> None:
        self._sizes[offset] = size
        insort(self._offsets, offset)
        insort(self._by_size, (size, offset))

    def _remove_extent(self, offset: int) -> int:
        size = self._sizes.pop(offset)
        del self._offsets[bisect_left(self._offsets, offset)]
        del self._by_size[bisect_left(self._by_size, (size, offset))]
        return size


class Arena:
    """Page-aligned extents of one sparse memfd, which the size of /dev/shm does not limit."""

    def __init__(self, capacity: int) -> None:
        capacity = round_to_pages(capacity)
        self.descriptor = create_memfd(b"caravel-arena")
        try:
            os.ftruncate(self.descriptor, capacity)
            self.mapping = AlignedMapping(self.descriptor, mmap.MAP_SHARED)
        except OSError as error:
            raise ConfigurationError(
                f"cannot map memory_limit={capacity} bytes of shared memory ({error.strerror}); "
                "lower memory_limit, or raise `ulimit -v`, `ulimit -d` and `ulimit -f` above it"
            ) from error
        self.view = self.mapping.view
        self._allocator = ExtentAllocator(capacity)
        self._threads = ThreadPoolExecutor(_POPULATE_THREAD_COUNT, "caravel-pages")
        self._populations: dict[int, asyncio.Future[None]] = {}  # By region, while in progress.
        self._allocated_size = 0
        self._machine_peak = SharedMemoryPeak()
        self._tick_count = 0
        self._trim_ticks: dict[int, int] = {}  # When to trim each region that had an extent freed.
        self._trim_timer: asyncio.Handle | None = None

    def allocate(self, size: int) -> int | None:
        """Return the offset of `size` bytes, or None if no free extent is large enough."""
        if (offset := self._allocator.allocate(size := round_to_pages(size))) is not None:
            self._allocated_size += size
        return offset

    def free(self, offset: int, size: int) -> None:
        size = round_to_pages(size)
        self._allocator.free(offset, size)
        self._allocated_size -= size
        for region in _list_regions(offset, size):
            self._trim_ticks[region] = self._tick_count + _TRIM_DELAY_TICK_COUNT
        if self._trim_timer is None:
            self._start_interval()

    def get_view(self, offset: int, size: int) -> memoryview:
        return self.view[offset : offset + size]

    def find_fresh_page(self, start: int, end: int) -> int:
        """Return the first offset from `start` on that lacks its huge page, or else `end`."""
        offsets = self.mapping.list_missing_huge_pages(start, end - start)
        return max(offsets[0], start) if offsets else end

    def populate_range(self, offset: int, size: int) -> asyncio.Future[list[None]]:
        """Allocate the pages of a range outside the event loop.

        Ranges that share a huge page wait for one thread. A second thread would return at once,
        and the event loop's first write would then block until the page is zeroed.
        """
        regions = _list_regions(offset, size)
        if new_regions := [region for region in regions if region not in self._populations]:
            start, end = new_regions[0] * _REGION_SIZE, (new_regions[-1] + 1) * _REGION_SIZE
            future = asyncio.get_running_loop().run_in_executor(
                self._threads, self.mapping.populate_range, start, end - start
            )
            self._populations.update(dict.fromkeys(new_regions, future))
            future.add_done_callback(lambda _: list(map(self._populations.pop, new_regions)))
        return asyncio.gather(*{self._populations[region] for region in regions})

    def get_resident_size(self) -> int:
        return os.fstat(self.descriptor).st_blocks * 512

    def close(self) -> None:
        """Close the descriptor. The mapping lasts until its last view is dropped."""
        if self._trim_timer is not None:
            self._trim_timer.cancel()
        self._threads.shutdown(cancel_futures=True)
        os.close(self.descriptor)

    def _start_interval(self) -> None:
        self._trim_timer = asyncio.get_running_loop().call_later(TRIM_INTERVAL_S, self._handle_tick)

    def _handle_tick(self) -> None:
        self._tick_count += 1
        self._expire_excess_regions()
        self._trim_regions(
            [region for region, tick in self._trim_ticks.items() if tick <= self._tick_count]
        )

    def _expire_excess_regions(self) -> None:
        resident_size = self.get_resident_size()
        if (excess_size := resident_size - int(_RETAINED_SHARE * self.mapping.size)) <= 0:
            return
        now, machine_size = asyncio.get_running_loop().time(), psutil.virtual_memory().shared
        if self._machine_peak.record_sample(now, machine_size, resident_size):
            # Allocations start at the low end of a free range.
            regions = sorted(filter(self._is_region_free, self._trim_ticks), reverse=True)
            for region in regions[: max(excess_size - self._allocated_size, 0) // _REGION_SIZE]:
                self._trim_ticks[region] = self._tick_count

    def _get_region_range(self, region: int) -> tuple[int, int]:
        start = region * _REGION_SIZE
        return start, min(_REGION_SIZE, self.mapping.size - start)

    def _is_region_free(self, region: int) -> bool:
        start, size = self._get_region_range(region)
        return region not in self._populations and self._allocator.is_free(start, size)

    def _trim_regions(self, regions: list[int]) -> None:
        if regions:
            self._trim_region(regions.pop())
            self._trim_timer = asyncio.get_running_loop().call_soon(self._trim_regions, regions)
        elif self._trim_ticks:
            self._start_interval()
        else:
            self._trim_timer = None

    def _trim_region(self, region: int) -> None:
        if self._trim_ticks[region] <= self._tick_count:
            del self._trim_ticks[region]
            if self._is_region_free(region):  # Releasing a part would split a huge page.
                self.mapping.advise_range(mmap.MADV_REMOVE, *self._get_region_range(region))
