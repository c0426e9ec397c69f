"""The objects of one worker, within its memory limit.

No allocation waits for memory, so none can deadlock: it evicts what is evictable and otherwise gets
a spill file. Spilling in the background keeps that rare. A spilled object is never loaded again;
executors map its file.
"""

import asyncio
import functools
import logging
from collections.abc import Iterable
from pathlib import Path

from caravel.file_system import write_fully
from caravel.protocol.errors import StorageFullError
from caravel.protocol.identifiers import RunId
from caravel.protocol.limits import MAX_HEAP_OBJECT_SIZE, MIB
from caravel.protocol.tasks import OutputReference
from caravel.worker.data.arena import Arena, round_to_pages
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.objects import ObjectKey, ObjectQueue, StoredObject, is_spill_file_intact
from caravel.worker.data.spill import DISK_THREAD_COUNT, SpillDirectory

logger = logging.getLogger(__name__)

# Shares of the memory limit, compared with the memory that eviction cannot free.
_SCARCE_SHARE = 0.5
_SPILL_SHARE = 0.8
_PREFETCH_SHARE = 0.75  # Including the prefetched objects.
_SPILL_RETRY_DELAY_S = 5.0
# A cache beyond both of these is evicted before an allocation, because fresh pages are costly.
_CACHE_SHARE = 1 / 16
_MIN_CACHE_LIMIT = 128 * MIB
# Where fresh pages are slow, as in a VM, more threads only take the CPU from the event loop.
_POPULATE_THREAD_COUNT = 8


class _RunObjects:
    __slots__ = ("by_key", "primaries")

    def __init__(self) -> None:
        self.by_key: dict[ObjectKey, StoredObject] = {}
        self.primaries: dict[int, ObjectKey] = {}  # By task index.


class ObjectStore:
    def __init__(self, memory_limit: int, spill_directory: Path, counters: DataCounters) -> None:
        self.memory_limit = memory_limit
        self.memory_size = 0
        self.peak_unevictable_size = 0
        self.arena = Arena(memory_limit)
        self.arena_descriptor = self.arena.descriptor
        self.spill = SpillDirectory(spill_directory, counters)
        self._counters = counters
        self._runs: dict[RunId, _RunObjects] = {}
        self._evictable = ObjectQueue()
        self._prefetched = ObjectQueue()  # Evicted only if nothing else can be.
        self._spillable = ObjectQueue()
        self._evictable_files = ObjectQueue()
        self._populate_slots = asyncio.Semaphore(_POPULATE_THREAD_COUNT)
        self._spill_task: asyncio.Task[None] | None = None

    def try_allocate(self, size: int) -> Buffer | None:
        """Return an arena extent, or None if eviction cannot free one."""
        while self._evictable.size > max(_CACHE_SHARE * self.memory_limit, _MIN_CACHE_LIMIT):
            if self._evictable.size < 2 * self._evictable.get_oldest().size:
                break  # One large shared input would be fetched again for every reader.
            self._evict_oldest(self._evictable)
        charged_size = round_to_pages(size)
        if not self._reserve_memory(charged_size):
            return None
        while (offset := self.arena.allocate(size)) is None:
            if not self._evict_from_memory():
                self.memory_size -= charged_size
                return None
        view = self.arena.view[offset : offset + size]
        return Buffer(size, self._free_extent, offset=offset, arena_view=view)

    def has_fresh_pages(self, extent: Buffer) -> bool:
        return bool(self.arena.mapping.list_missing_huge_pages(extent.offset, extent.size))

    async def populate_extent(self, extent: Buffer) -> None:
        """Allocate the pages of `extent` outside the event loop."""
        async with self._populate_slots:
            await asyncio.to_thread(self.arena.mapping.populate_range, extent.offset, extent.size)
        extent.has_fresh_pages = self.has_fresh_pages(extent)

    async def allocate(self, size: int) -> Buffer:
        """Return an arena extent or else a spill file. Raises `StorageFullError`."""
        return self.try_allocate(size) or await self._create_file(size, None)

    def add_buffer(self, key: ObjectKey, buffer: Buffer, is_primary: bool = True) -> None:
        """Store the filled `buffer`, taking over the caller's reference."""
        self._add_object(StoredObject(key, buffer, is_primary))

    def add_bytes(self, key: ObjectKey, data: bytes, is_primary: bool = True) -> bool:
        """Store small `data` on the heap. If memory is full, return False: use `add_data`."""
        if not self._reserve_memory(len(data)):
            return False
        self._add_object(StoredObject(key, data, is_primary))
        return True

    def add_input(self, key: ObjectKey, data: bytes, is_cacheable: bool) -> bool:
        """Store small `data` that a local task awaits. Return False if memory is full."""
        if not self._reserve_memory(len(data)):
            return False
        stored = StoredObject(key, data, False)
        stored.is_cacheable = is_cacheable
        self._add_object(stored)
        return True

    def cache_bytes(self, key: ObjectKey, data: bytes) -> None:
        """Store small `data` as an evictable copy, unless memory is full."""
        if self._reserve_memory(len(data)):
            stored = StoredObject(key, data, is_primary=False)
            stored.is_awaited = False
            self._add_object(stored)

    async def add_data(
        self, key: ObjectKey, data: bytes | memoryview, is_primary: bool = True
    ) -> None:
        """Store a copy of `data`, of any size. Raises `StorageFullError`."""
        size = len(data)
        if size <= MAX_HEAP_OBJECT_SIZE and self.add_bytes(key, bytes(data), is_primary):
            return
        run = self._runs.setdefault(key[0], _RunObjects())
        buffer = self.try_allocate(size) or await self._create_file(size, data)
        try:
            if buffer.path is None:
                copy = functools.partial(write_fully, self.arena_descriptor, data, buffer.offset)
                await self.spill.run_in_thread(copy, buffer)
            if self._runs.get(key[0]) is run:  # Otherwise the run was released meanwhile.
                buffer.retain()
                self.add_buffer(key, buffer, is_primary)
        finally:
            buffer.release()

    def get_object(self, key: ObjectKey) -> StoredObject | None:
        run = self._runs.get(key[0])
        return None if run is None else run.by_key.get(key)

    def get_heap_data(self, key: ObjectKey) -> bytes | None:
        """Return the content of `key` if it is on the heap, where it needs no pin."""
        run = self._runs.get(key[0])
        stored = None if run is None else run.by_key.get(key)
        return stored.content if stored and isinstance(stored.content, bytes) else None

    def mark_awaited(self, key: ObjectKey) -> bool:
        """Return whether `key` is stored, and if so prevent its eviction until it is pinned.

        Otherwise a join that is larger than memory would evict its own inputs forever.
        """
        stored = self.get_object(key)
        if stored is None:
            return False
        stored.is_awaited = True
        if not stored.is_primary:
            self._requeue_object(stored)
        return True

    def mark_prefetched(self, key: ObjectKey) -> bool:
        """Return whether `key` is stored, and if so evict it last until its next use."""
        stored = self.get_object(key)
        if stored is None:
            return False
        if not (stored.pin_count or stored.is_primary or stored.is_awaited or stored.is_spilled):
            stored.leave_queue()
            self._prefetched.append(stored)
        return True

    def unmark_prefetched(self, key: ObjectKey) -> None:
        if (stored := self.get_object(key)) and stored.queue is self._prefetched:
            self._requeue_object(stored)

    def mark_primary(self, key: ObjectKey) -> bool:
        """Return whether `key` is stored, and if so prevent its eviction until it is consumed."""
        stored = self.get_object(key)
        if stored is None:
            return False
        stored.is_primary = True
        self._runs[key[0]].primaries[key[1]] = key
        self._requeue_object(stored)
        return True

    def pin_objects(self, keys: Iterable[ObjectKey]) -> list[StoredObject] | None:
        """Pin the objects of all `keys`, or pin none and return None if one is absent."""
        objects = []
        for key in keys:
            stored = self.get_object(key)
            if stored is None:
                return None
            objects.append(stored)
        for stored in objects:
            stored.pin_count += 1
            stored.is_awaited = False
            stored.leave_queue()
        return objects

    def read_heap_inputs(
        self, run_id: RunId, references: list[OutputReference]
    ) -> list[bytes] | None:
        """Like a pin, a read and an unpin. Return None unless all are inline or on the heap."""
        objects, contents = [], []
        for reference in references:
            if reference.inline_data is not None:
                contents.append(reference.inline_data)
                continue
            stored = self.get_object((run_id, reference.task_index, reference.digest))
            if stored is None or type(stored.content) is not bytes:
                return None
            objects.append(stored)
            contents.append(stored.content)
        for stored in objects:
            stored.is_awaited = False
            if not stored.is_primary:
                self._requeue_object(stored)
        return contents

    def unpin_objects(self, objects: Iterable[StoredObject]) -> None:
        for stored in objects:
            stored.pin_count -= 1
            if stored.pin_count:
                continue
            if stored.is_removed:
                self._release_content(stored.content)
            else:
                self._requeue_object(stored)

    async def verify_spilled(self, objects: Iterable[StoredObject]) -> bool:
        """Check the digests of the spilled ones of the pinned `objects`; remove corrupt ones."""
        spilled = [stored for stored in objects if stored.is_spilled]
        shares = [
            spilled[index::DISK_THREAD_COUNT]
            for index in range(min(len(spilled), DISK_THREAD_COUNT))
        ]
        return all(await asyncio.gather(*map(self._verify_files, shares)))

    def discard_object(self, key: ObjectKey) -> None:
        if stored := self.get_object(key):
            self._remove_object(stored)

    def mark_consumed(self, run_id: RunId, task_indices: Iterable[int]) -> None:
        """Evict, or allow the eviction of, the outputs whose successors have all committed."""
        run = self._runs.get(run_id)
        if run is None:
            return
        for task_index in task_indices:
            if (key := run.primaries.pop(task_index, None)) and (stored := run.by_key.get(key)):
                stored.is_primary = stored.is_awaited = False
                self._requeue_object(stored)

    def release_run(self, run_id: RunId) -> None:
        """Remove the run's objects. The memory of a pinned one is freed when it is unpinned."""
        if run := self._runs.pop(run_id, None):
            for stored in run.by_key.values():
                self._mark_removed(stored)

    def is_memory_scarce(self) -> bool:
        return self._get_unevictable_size() > _SCARCE_SHARE * self.memory_limit

    def has_spare_memory(self, size: int) -> bool:
        return self.memory_size - self._evictable.size + size <= _PREFETCH_SHARE * self.memory_limit

    def count_objects(self) -> int:
        return sum(len(run.by_key) for run in self._runs.values())

    def close(self) -> None:
        if self._spill_task is not None:
            self._spill_task.cancel()
        self.spill.close()
        self.arena.close()

    def _get_unevictable_size(self) -> int:
        return self.memory_size - self._evictable.size - self._prefetched.size

    def _reserve_memory(self, size: int) -> bool:
        unevictable_size = self.memory_size - self._evictable.size - self._prefetched.size + size
        if unevictable_size > _SPILL_SHARE * self.memory_limit:
            if self._spill_task is None and self._spillable.objects:
                self._spill_task = asyncio.create_task(self._spill_objects())
            if unevictable_size > self.memory_limit:
                return False
        while self.memory_size + size > self.memory_limit:
            if not self._evict_from_memory():  # Transfers still retain the evicted buffers.
                return False
        self.memory_size += size
        if unevictable_size > self.peak_unevictable_size:
            self.peak_unevictable_size = unevictable_size
        return True

    def _add_object(self, stored: StoredObject) -> None:
        run_id, task_index, _ = key = stored.key
        run = self._runs.get(run_id)
        if run is None:
            run = self._runs[run_id] = _RunObjects()
        if stored.is_primary:
            run.primaries[task_index] = key
        existing = run.by_key.setdefault(key, stored)
        if existing is not stored:
            existing.is_primary |= stored.is_primary
            existing.is_awaited |= stored.is_awaited
            self._release_content(stored.content)
        self._requeue_object(existing)

    def _requeue_object(self, stored: StoredObject) -> None:
        if stored.pin_count:
            return
        stored.leave_queue()
        if stored.is_primary or stored.is_awaited:
            if not stored.is_spilled:
                self._spillable.append(stored)
        elif not stored.is_cacheable:
            self._remove_object(stored)
        elif stored.is_spilled:
            while self._evictable_files.size > self.memory_limit:
                self._evict_oldest(self._evictable_files)
            self._evictable_files.append(stored)
        else:
            self._evictable.append(stored)

    def _evict_from_memory(self) -> bool:
        for queue in (self._evictable, self._prefetched):
            if queue.objects:
                self._evict_oldest(queue)
                return True
        return False

    def _evict_oldest(self, queue: ObjectQueue) -> None:
        stored = queue.get_oldest()
        self._counters.evicted_bytes += stored.size
        self._remove_object(stored)

    def _remove_object(self, stored: StoredObject) -> None:
        if not stored.is_removed:
            del self._runs[stored.key[0]].by_key[stored.key]
            self._mark_removed(stored)

    def _mark_removed(self, stored: StoredObject) -> None:
        stored.is_removed = True
        if not stored.pin_count:
            stored.leave_queue()
            self._release_content(stored.content)

    def _release_content(self, content: bytes | Buffer) -> None:
        if isinstance(content, bytes):
            self.memory_size -= len(content)
        else:
            content.release()

    def _free_extent(self, buffer: Buffer) -> None:
        self.memory_size -= round_to_pages(buffer.size)
        self.arena.free(buffer.offset, buffer.size)

    async def _verify_files(self, objects: list[StoredObject]) -> bool:
        is_intact = True
        for stored in objects:
            assert isinstance(stored.content, Buffer)
            check = functools.partial(is_spill_file_intact, stored.key, stored.content)
            if not await self.spill.run_in_thread(check, stored.content):
                logger.warning("discarding the corrupt spill file path=%s", stored.content.path)
                self._counters.digest_mismatches += 1
                self._remove_object(stored)
                is_intact = False
        return is_intact

    async def _create_file(self, size: int, data: bytes | memoryview | None) -> Buffer:
        try:
            return await self.spill.create_file(size, data)
        except StorageFullError:
            while self._evictable_files.objects:
                self._evict_oldest(self._evictable_files)
        await self.spill.wait_for_removals()
        return await self.spill.create_file(size, data)

    async def _spill_objects(self) -> None:
        threshold = _SPILL_SHARE * self.memory_limit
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
            file = await self._create_file(stored.size, data)
            if stored.pin_count > 1:  # An executor began to read the extent meanwhile.
                file.release()
            else:
                stored.content, stored.is_spilled = file, True
                self._release_content(content)
        finally:
            self.unpin_objects([stored])
