"""The objects of one worker, and the pins and flags that keep them from eviction."""

import functools
from collections.abc import Iterable
from pathlib import Path

from caravel.file_system import write_fully
from caravel.protocol.identifiers import RunId
from caravel.protocol.limits import MAX_HEAP_OBJECT_SIZE
from caravel.protocol.tasks import OutputReference
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.memory_manager import MemoryManager
from caravel.worker.data.objects import ObjectKey, StoredObject
from caravel.worker.data.spill_verification import find_corrupt_objects


class _RunObjects:
    __slots__ = ("by_key", "primaries")

    def __init__(self) -> None:
        self.by_key: dict[ObjectKey, StoredObject] = {}
        self.primaries: dict[int, ObjectKey] = {}  # By task index.


class ObjectStore:
    def __init__(self, memory_limit: int, spill_directory: Path, counters: DataCounters) -> None:
        self.memory = MemoryManager(
            memory_limit, spill_directory, counters, self._remove_object, self.unpin_objects
        )
        self._counters = counters
        self._runs: dict[RunId, _RunObjects] = {}

    def add_buffer(self, key: ObjectKey, buffer: Buffer, is_primary: bool = True) -> None:
        """Store the filled `buffer`, taking over the caller's reference."""
        self._add_object(StoredObject(key, buffer, is_primary))

    def add_bytes(self, key: ObjectKey, data: bytes, is_primary: bool = True) -> bool:
        """Store small `data` on the heap. If memory is full, return False: use `add_data`."""
        if not self.memory.reserve_memory(len(data)):
            return False
        self._add_object(StoredObject(key, data, is_primary))
        return True

    def add_input(self, key: ObjectKey, data: bytes, is_cacheable: bool) -> bool:
        """Store small `data` that a local task awaits. Return False if memory is full."""
        if not self.memory.reserve_memory(len(data)):
            return False
        stored = StoredObject(key, data, False)
        stored.is_cacheable = is_cacheable
        self._add_object(stored)
        return True

    def cache_bytes(self, key: ObjectKey, data: bytes) -> None:
        """Store small `data` as an evictable copy, unless memory is full."""
        if self.memory.reserve_memory(len(data)):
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
        buffer = self.memory.try_allocate(size) or await self.memory.create_file(size, data)
        try:
            if buffer.path is None:
                descriptor = self.memory.arena.descriptor
                copy = functools.partial(write_fully, descriptor, data, buffer.offset)
                await self.memory.spill.run_in_thread(copy, buffer)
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
            self.memory.requeue_object(stored)
        return True

    def mark_prefetched(self, key: ObjectKey) -> bool:
        """Return whether `key` is stored, and if so evict it last until its next use."""
        stored = self.get_object(key)
        if stored is None:
            return False
        if not (stored.pin_count or stored.is_primary or stored.is_awaited or stored.is_spilled):
            stored.leave_queue()
            self.memory.prefetched.append(stored)
        return True

    def unmark_prefetched(self, key: ObjectKey) -> None:
        if (stored := self.get_object(key)) and stored.queue is self.memory.prefetched:
            self.memory.requeue_object(stored)

    def mark_primary(self, key: ObjectKey) -> bool:
        """Return whether `key` is stored, and if so prevent its eviction until it is consumed."""
        stored = self.get_object(key)
        if stored is None:
            return False
        stored.is_primary = True
        self._runs[key[0]].primaries[key[1]] = key
        self.memory.requeue_object(stored)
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
                self.memory.requeue_object(stored)
        return contents

    def unpin_objects(self, objects: Iterable[StoredObject]) -> None:
        for stored in objects:
            stored.pin_count -= 1
            if stored.pin_count:
                continue
            if stored.is_removed:
                self.memory.release_content(stored.content)
            else:
                self.memory.requeue_object(stored)

    async def verify_spilled(self, objects: Iterable[StoredObject]) -> bool:
        """Check the digests of the spilled ones of the pinned `objects`; remove corrupt ones."""
        corrupt_objects = await find_corrupt_objects(self.memory.spill, objects)
        self._counters.digest_mismatches += len(corrupt_objects)
        for stored in corrupt_objects:
            self._remove_object(stored)
        return not corrupt_objects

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
                self.memory.requeue_object(stored)

    def release_run(self, run_id: RunId) -> None:
        """Remove the run's objects. The memory of a pinned one is freed when it is unpinned."""
        if run := self._runs.pop(run_id, None):
            for stored in run.by_key.values():
                self._mark_removed(stored)

    def count_objects(self) -> int:
        return sum(len(run.by_key) for run in self._runs.values())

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
            self.memory.release_content(stored.content)
        self.memory.requeue_object(existing)

    def _remove_object(self, stored: StoredObject) -> None:
        if not stored.is_removed:
            del self._runs[stored.key[0]].by_key[stored.key]
            self._mark_removed(stored)

    def _mark_removed(self, stored: StoredObject) -> None:
        stored.is_removed = True
        if not stored.pin_count:
            stored.leave_queue()
            self.memory.release_content(stored.content)
