"""Gives fetches their memory or spill files, and reads the outputs that a shard stores."""

import asyncio
import functools
import logging
from collections.abc import Callable
from typing import Protocol

from caravel.protocol.content_messages import is_worth_relaying
from caravel.protocol.errors import CaravelError, StorageFullError
from caravel.protocol.identifiers import BlobId, RunId
from caravel.protocol.limits import KIB, MIB
from caravel.protocol.tasks import OutputReference
from caravel.protocol.transfer_limits import MAX_STORED_OUTPUT_READ_COUNT
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.download import Download, HeapDownload
from caravel.worker.data.file_download import FileDownload
from caravel.worker.data.local_store import LocalStore
from caravel.worker.data.objects import ObjectKey
from caravel.worker.data.wire import is_bulk_size

logger = logging.getLogger(__name__)

# A transfer starts once this much of a fresh extent has its pages.
_POPULATED_CHUNK_SIZE = 8 * MIB
_STORED_READ_TIMEOUT_S = 30.0
# A read that times out starts again from its first byte, so a large one needs more time.
_MIN_STORED_READ_SIZE_PER_S = 256 * KIB


class BlobReader(Protocol):
    async def read_blob(
        self,
        run_id: RunId,
        blob_id: BlobId,
        timeout_s: float,
        allocate: Callable[[int], memoryview] | None = None,
    ) -> memoryview: ...


class LocalFetchStorage:
    """Implements `FetchStorage`."""

    def __init__(self, store: LocalStore, blob_reader: BlobReader) -> None:
        self._store = store
        self._blob_reader = blob_reader
        self._read_slots = asyncio.Semaphore(MAX_STORED_OUTPUT_READ_COUNT)

    def create_download(self, key: ObjectKey, size: int, may_spill: bool) -> Download | None:
        memory = self._store.memory
        if not is_bulk_size(size):
            if memory.reserve_memory(size):
                view = memoryview(bytearray(size))
                return HeapDownload(key, Buffer(size, memory.release_reservation, view=view))
        elif extent := memory.try_allocate(size):
            download = Download(key, extent)
            download.writable_size = 0
            self._populate_download(download)
            return download
        return FileDownload(key, size, memory, self._store.spill) if may_spill else None

    def read_stored_output(
        self,
        key: ObjectKey,
        reference: OutputReference,
        on_done: Callable[[StorageFullError | None], None],
    ) -> Callable[[], object]:
        async def read_and_report() -> None:
            storage_error = None
            try:
                is_relayed = is_worth_relaying(reference.size, reference.reader_count)
                async with self._store.reads.acquire_read(key, is_relayed) as is_needed:
                    if is_needed:
                        async with self._read_slots:
                            await self._read_stored_output(key, reference)
            except StorageFullError as error:
                storage_error = error
            except (CaravelError, OSError) as error:
                logger.warning("cannot read a stored output of run_id=%s: %s", key[0], error)
            on_done(storage_error)

        return asyncio.create_task(read_and_report()).cancel

    def _populate_download(self, download: Download) -> None:
        """Extend `writable_size` over resident pages, so that the event loop takes no fault."""
        arena, extent = self._store.arena, download.buffer
        end = extent.offset + extent.size
        start = arena.find_fresh_page(extent.offset + download.writable_size, end)
        download.writable_size = start - extent.offset
        if start < end:
            size = min(end - start, _POPULATED_CHUNK_SIZE)
            extent.retain()
            on_done = functools.partial(self._handle_populated, download, size)
            arena.populate_range(start, size).add_done_callback(on_done)

    def _handle_populated(self, download: Download, size: int, _: object) -> None:
        if not download.is_closed:
            download.writable_size += size
            self._populate_download(download)
            download.on_change()
        download.buffer.release()

    async def _read_stored_output(self, key: ObjectKey, reference: OutputReference) -> None:
        run_id, size = key[0], reference.size
        timeout_s = _STORED_READ_TIMEOUT_S + size / _MIN_STORED_READ_SIZE_PER_S
        blob_id = reference.get_blob_id(run_id)
        if not is_bulk_size(size):
            data = await self._blob_reader.read_blob(run_id, blob_id, timeout_s)
            await self._store.add_data(key, data, is_primary=False)
            return
        buffer = await self._store.allocate_buffer(size)

        def get_view(_: int) -> memoryview:
            self._store.record_store_read(key, size)
            return buffer.map_view()

        try:
            await self._blob_reader.read_blob(run_id, blob_id, timeout_s, get_view)
            buffer.retain()
            self._store.add_buffer(key, buffer, is_primary=False)
        finally:
            buffer.release()
