"""Keeps a worker's objects within its memory limit, by eviction and spilling.

No allocation waits for memory, so none can deadlock: it evicts what is evictable and otherwise gets
a spill file. Spilling in the background keeps that rare. A spilled object is never loaded again;
executors map its file.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable
from pathlib import Path

from caravel.protocol.errors import StorageFullError
from caravel.protocol.limits import MIB
from caravel.worker.data.arena import Arena, round_to_pages
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.objects import ObjectQueue, StoredObject
from caravel.worker.data.spill import SpillDirectory

logger = logging.getLogger(__name__)

# Shares of the memory limit, compared with the memory that eviction cannot free.
_SCARCE_SHARE = 0.5
_SPILL_SHARE = 0.8
_PREFETCH_SHARE = 0.75  # Including the prefetched objects.
_SPILL_RETRY_DELAY_S = 5.0
# A cache beyond both of these is evicted before an allocation, because fresh pages are costly.
_CACHE_SHARE = 1 / 16
_MIN_CACHE_LIMIT = 128 * MIB


class MemoryManager:
    def __init__(
        self,
        memory_limit: int,
        spill_directory: Path,
        counters: DataCounters,
        remove_object: Callable[[StoredObject], None],
        unpin_objects: Callable[[Iterable[StoredObject]], None],
    ) -> None:
        self.used_size = 0
        self.peak_unevictable_size = 0
        self.arena = Arena(memory_limit)
        self.spill = SpillDirectory(spill_directory, counters)
        self.prefetched = ObjectQueue()  # Evicted only if nothing else can be.
        self._limit = memory_limit
        self._counters = counters
        self._remove_object = remove_object
        self._unpin_objects = unpin_objects
        self._evictable = ObjectQueue()
        self._spillable = ObjectQueue()
        self._evictable_files = ObjectQueue()
        self._spill_task: asyncio.Task[None] | None = None

    def reserve_memory(self, size: int) -> bool:
        """Charge `size` bytes to the limit, or return False if eviction cannot free them."""
        unevictable_size = self.used_size - self._evictable.size - self.prefetched.size + size
        if unevictable_size > _SPILL_SHARE * self._limit:
            if self._spill_task is None and self._spillable.objects:
                self._spill_task = asyncio.create_task(self._spill_objects())
            if unevictable_size > self._limit:
                return False
        while self.used_size + size > self._limit:
            if not self._evict_from_memory():  # Transfers still retain the evicted buffers.
                return False
        self.used_size += size
        if unevictable_size > self.peak_unevictable_size:
            self.peak_unevictable_size = unevictable_size
        return True

    def try_allocate(self, size: int) -> Buffer | None:
        """Return an arena extent, or None if eviction cannot free one."""
        while self._evictable.size > max(_CACHE_SHARE * self._limit, _MIN_CACHE_LIMIT):
            if self._evictable.size < 2 * self._evictable.get_oldest().size:
                break  # One large shared input would be fetched again for every reader.
            self._evict_oldest(self._evictable)
        charged_size = round_to_pages(size)
        if not self.reserve_memory(charged_size):
            return None
        while (offset := self.arena.allocate(size)) is None:
            if not self._evict_from_memory():
                self.used_size -= charged_size
                return None
        view = self.arena.view[offset : offset + size]
        return Buffer(size, self._free_extent, offset=offset, arena_view=view)

    async def allocate(self, size: int) -> Buffer:
        """Return an arena extent or else a spill file. Raises `StorageFullError`."""
        return self.try_allocate(size) or await self.create_file(size, None)

    async def create_file(self, size: int, data: bytes | memoryview | None) -> Buffer:
        try:
            return await self.spill.create_file(size, data)
        except StorageFullError:
            while self._evictable_files.objects:
                self._evict_oldest(self._evictable_files)
        await self.spill.wait_for_removals()
        return await self.spill.create_file(size, data)

    def release_content(self, content: bytes | Buffer) -> None:
        if isinstance(content, bytes):
            self.used_size -= len(content)
        else:
            content.release()

    def requeue_object(self, stored: StoredObject) -> None:
        """Move an unpinned object to the end of the queue for its flags, or remove it."""
        if stored.pin_count:
            return
        stored.leave_queue()
        if stored.is_primary or stored.is_awaited:
            if not stored.is_spilled:
                self._spillable.append(stored)
        elif not stored.is_cacheable:
            self._remove_object(stored)
        elif stored.is_spilled:
            while self._evictable_files.size > self._limit:
                self._evict_oldest(self._evictable_files)
            self._evictable_files.append(stored)
        else:
            self._evictable.append(stored)

    def is_memory_scarce(self) -> bool:
        return self._get_unevictable_size() > _SCARCE_SHARE * self._limit

    def has_spare_memory(self, size: int) -> bool:
        return self.used_size - self._evictable.size + size <= _PREFETCH_SHARE * self._limit

    def close(self) -> None:
        if self._spill_task is not None:
            self._spill_task.cancel()
        self.spill.close()
        self.arena.close()

    def _get_unevictable_size(self) -> int:
        return self.used_size - self._evictable.size - self.prefetched.size

    def _evict_from_memory(self) -> bool:
        for queue in (self._evictable, self.prefetched):
            if queue.objects:
                self._evict_oldest(queue)
                return True
        return False

    def _evict_oldest(self, queue: ObjectQueue) -> None:
        stored = queue.get_oldest()
        self._counters.evicted_bytes += stored.size
        self._remove_object(stored)

    def _free_extent(self, buffer: Buffer) -> None:
        self.used_size -= round_to_pages(buffer.size)
        self.arena.free(buffer.offset, buffer.size)

    async def _spill_objects(self) -> None:
        threshold = _SPILL_SHARE * self._limit
        try:
            while self._spillable.objects and self._get_unevictable_size() > threshold:
                await self._spill_object(self._spillable.get_oldest())
        except StorageFullError as error:
            logger.warning("cannot spill: %s", error)
            await asyncio.sleep(_SPILL_RETRY_DELAY_S)
        finally:
            self._spill_task = None

    async def _spill_object(self, stored: StoredObject) -> None:
        content = stored.content
        stored.pin_count += 1
        stored.leave_queue()
        try:
            data = content.map_view() if isinstance(content, Buffer) else content
            file = await self.create_file(stored.size, data)
            if stored.pin_count > 1:  # An executor began to read the extent meanwhile.
                file.release()
            else:
                stored.content, stored.is_spilled = file, True
                self.release_content(content)
        finally:
            self._unpin_objects([stored])
