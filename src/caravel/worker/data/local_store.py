"""The object store on a real arena and disk, with the operations that wait for I/O."""

import asyncio
import functools
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from caravel.protocol.errors import StorageFullError
from caravel.protocol.limits import MAX_HEAP_OBJECT_SIZE
from caravel.system.file_system import write_fully
from caravel.worker.data.arena import Arena
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.clock import LoopClock
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import ObjectKey, StoredObject
from caravel.worker.data.shared_reads import SharedReads
from caravel.worker.data.spill import SpillDirectory
from caravel.worker.data.spill_verification import find_corrupt_objects

COPY_THREAD_COUNT = 2


class LocalStore(ObjectStore):
    def __init__(self, memory_limit: int, spill_directory: Path, counters: DataCounters) -> None:
        self.arena = Arena(memory_limit)
        self._copy_threads = ThreadPoolExecutor(COPY_THREAD_COUNT, "caravel-copy")
        self.spill = SpillDirectory(spill_directory, counters)
        super().__init__(memory_limit, LoopClock(), self.arena, self.spill, counters)
        self.reads = SharedReads(self)

    async def allocate_buffer(self, size: int) -> Buffer:
        """Return an arena extent or else a spill file. Raises `StorageFullError`."""
        return self.memory.try_allocate(size) or await self._create_file(size, None)

    async def add_data(
        self, key: ObjectKey, data: bytes | memoryview, is_primary: bool = True
    ) -> None:
        """Store a copy of `data`, of any size. Raises `StorageFullError`."""
        size = len(data)
        if size <= MAX_HEAP_OBJECT_SIZE and self.add_bytes(key, bytes(data), is_primary):
            return
        run = self._track_run(key[0])
        buffer = self.memory.try_allocate(size) or await self._create_file(size, data)
        try:
            if buffer.path is None:
                copy = functools.partial(write_fully, self.arena.descriptor, data, buffer.offset)
                # Not in a disk thread, since those may hang. It outlives a cancellation.
                result = asyncio.get_running_loop().run_in_executor(self._copy_threads, copy)
                if not result.done():
                    buffer.retain()
                    result.add_done_callback(lambda _: buffer.release())
                await asyncio.shield(result)
            if self._runs.get(key[0]) is run:  # Otherwise the run was released meanwhile.
                buffer.retain()
                self.add_buffer(key, buffer, is_primary)
        finally:
            buffer.release()

    def record_store_read(self, key: ObjectKey, size: int) -> None:
        """The store has begun to send the `size` bytes of `key`."""
        self._counters.store_read_bytes += size
        self.reads.record_first_chunk(key, size)

    async def verify_spilled(
        self, objects: Iterable[StoredObject], is_replaceable: bool = False
    ) -> bool:
        """Check the digests of the spilled ones of the pinned `objects`; remove corrupt ones."""
        corrupt_objects = await find_corrupt_objects(self.spill, objects, is_replaceable)
        self._counters.digest_mismatches += len(corrupt_objects)
        for stored in corrupt_objects:
            self._remove_object(stored)
        return not corrupt_objects

    def close(self) -> None:
        self.spill.close()
        self._copy_threads.shutdown(cancel_futures=True)
        self.arena.close()

    async def _create_file(self, size: int, data: bytes | memoryview | None) -> Buffer:
        outcome: asyncio.Future[StorageFullError | None] = asyncio.Future()
        file = self.memory.create_file(size, data, outcome.set_result)
        try:
            if error := await asyncio.shield(outcome):
                raise error
            file.retain()
        finally:
            file.release()
        return file
