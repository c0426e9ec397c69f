"""Keeps a worker's objects within its memory limit, by eviction and spilling, without I/O.

No allocation waits for memory, so none can deadlock: it evicts what is evictable and otherwise gets
a spill file. Spilling in the background keeps that rare. A spilled object is never loaded again;
executors map its file.
"""

import logging
from collections.abc import Callable, Iterable
from typing import Protocol

from caravel.protocol.errors import StorageFullError
from caravel.protocol.limits import MIB
from caravel.protocol.recovery_messages import LINEAGE_COPY_SHARE
from caravel.worker.data.arena import round_to_pages
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.clock import Clock
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.objects import ObjectQueue, StoredObject

logger = logging.getLogger(__name__)

# Shares of the memory limit, compared with the memory that eviction cannot free.
_SCARCE_SHARE = 0.5
_SPILL_SHARE = 0.8
_PREFETCH_SHARE = 0.75  # Including the prefetched objects.
_SPILL_RETRY_DELAY_S = 5.0
# Beyond both of these, copies that are unlikely to be read again are evicted before an allocation,
# because fresh pages are costly.
_CACHE_SHARE = 1 / 16
_MIN_CACHE_LIMIT = 128 * MIB

FileCallback = Callable[[StorageFullError | None], None]


class ExtentSource(Protocol):
    def allocate(self, size: int) -> int | None: ...

    def free(self, offset: int, size: int) -> None: ...

    def get_view(self, offset: int, size: int) -> memoryview: ...


class SpillDisk(Protocol):
    """An operation retains its file, and calls `on_done` after the method has returned."""

    def allocate_file(self, size: int) -> Buffer: ...

    def write_file(
        self, file: Buffer, data: bytes | memoryview | None, on_done: FileCallback
    ) -> None:
        """Write `data`, or reserve the file's size, once all released files are removed."""

    def read_file(
        self, file: Buffer, offset: int, size: int, on_done: Callable[[bytes | None], None]
    ) -> None:
        """`on_done` receives None if the file is damaged."""


class MemoryManager:
    def __init__(
        self,
        memory_limit: int,
        clock: Clock,
        arena: ExtentSource,
        spill: SpillDisk,
        counters: DataCounters,
        remove_object: Callable[[StoredObject], None],
        unpin_objects: Callable[[Iterable[StoredObject]], None],
    ) -> None:
        self.used_size = 0
        self.peak_unevictable_size = 0
        self.spill = spill
        self.prefetched = ObjectQueue()  # Evicted only if nothing else can be.
        self._limit = memory_limit
        self._clock = clock
        self._arena = arena
        self._counters = counters
        self._remove_object = remove_object
        self._unpin_objects = unpin_objects
        self._evictable = ObjectQueue()
        self._reusable = ObjectQueue()
        self._lineage_copies = ObjectQueue()
        self._spillable = ObjectQueue()
        self._evictable_files = ObjectQueue()
        self._is_spilling = False

    def reserve_memory(self, size: int) -> bool:
        """Charge `size` bytes to the limit, or return False if eviction cannot free them."""
        unevictable_size = self._get_unevictable_size() + size
        if unevictable_size > _SPILL_SHARE * self._limit:
            if not self._is_spilling and self._spillable.objects:
                self._is_spilling = True
                self._clock.call_later(0, self._spill_next_object)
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
        while (offset := self._arena.allocate(size)) is None:
            if not self._evict_from_memory():
                self.used_size -= charged_size
                return None
        view = self._arena.get_view(offset, size)
        return Buffer(size, self._free_extent, offset=offset, view=view)

    def truncate_extent(self, buffer: Buffer, size: int) -> None:
        kept_size = round_to_pages(size)
        if freed_size := round_to_pages(buffer.size) - kept_size:
            self.used_size -= freed_size
            self._arena.free(buffer.offset + kept_size, freed_size)
        buffer.truncate(size)

    def has_unused_memory(self, size: int) -> bool:
        """Return whether `size` more bytes would cause neither an eviction nor a shortage."""
        return self.used_size + size <= _SCARCE_SHARE * self._limit

    def create_file(
        self, size: int, data: bytes | memoryview | None, on_done: FileCallback
    ) -> Buffer:
        """Return a file that holds `data`, or `size` reserved bytes, once `on_done` gets None."""

        def handle_first_attempt(error: StorageFullError | None) -> None:
            if error is None:
                on_done(None)
            else:
                while self._evictable_files.objects:
                    self._evict_oldest(self._evictable_files)
                self.spill.write_file(file, data, on_done)
            file.release()

        file = self.spill.allocate_file(size)
        file.retain()
        self.spill.write_file(file, data, handle_first_attempt)
        return file

    def release_reservation(self, buffer: Buffer) -> None:
        self.used_size -= buffer.size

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
        elif not (stored.is_cacheable or stored.is_lineage_copy):
            self._remove_object(stored)
        elif stored.is_spilled:
            while self._evictable_files.size > self._limit:
                self._evict_oldest(self._evictable_files)
            self._evictable_files.append(stored)
        elif stored.is_lineage_copy:
            self._lineage_copies.append(stored)
            while self._lineage_copies.size > LINEAGE_COPY_SHARE * self._limit:
                self._evict_oldest(self._lineage_copies)
        else:
            (self._reusable if stored.is_reusable else self._evictable).append(stored)

    def is_memory_scarce(self) -> bool:
        return self._get_unevictable_size() > _SCARCE_SHARE * self._limit

    def has_spare_memory(self, size: int) -> bool:
        needed_size = self._get_unevictable_size() + self.prefetched.size
        return needed_size + size <= _PREFETCH_SHARE * self._limit

    def _get_unevictable_size(self) -> int:
        cached_size = self._evictable.size + self._reusable.size + self._lineage_copies.size
        return self.used_size - cached_size - self.prefetched.size

    def _evict_from_memory(self) -> bool:
        for queue in (self._evictable, self._reusable, self._lineage_copies, self.prefetched):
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
        self._arena.free(buffer.offset, buffer.size)

    def _spill_next_object(self) -> None:
        is_needed = self._get_unevictable_size() > _SPILL_SHARE * self._limit
        self._is_spilling = is_needed and bool(self._spillable.objects)
        if not self._is_spilling:
            return

        def handle_file(error: StorageFullError | None) -> None:
            if error or stored.pin_count > 1:  # An executor may have begun to read the extent.
                file.release()
            else:
                stored.content, stored.is_spilled = file, True
                self.release_content(content)
            self._unpin_objects([stored])
            if error:
                logger.warning("cannot spill: %s", error)
            self._clock.call_later(_SPILL_RETRY_DELAY_S if error else 0, self._spill_next_object)

        stored = self._spillable.get_oldest()
        content = stored.content
        stored.pin_count += 1
        stored.leave_queue()
        data = content.map_view() if isinstance(content, Buffer) else content
        file = self.create_file(stored.size, data, handle_file)
