"""The steps of one fetch: allocate, try each source, then the store's copy, and keep the object."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any, Protocol

from caravel.protocol.errors import CaravelError, StorageFullError
from caravel.protocol.identifiers import BlobId, RunId, WorkerId, build_output_blob_id
from caravel.protocol.limits import KIB
from caravel.protocol.tasks import OutputReference
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.download import Download, Outcome
from caravel.worker.data.file_download import FileDownload
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import ObjectKey
from caravel.worker.data.pool import ConnectionPool
from caravel.worker.data.sources import SourceSelector
from caravel.worker.data.wire import is_bulk_size

logger = logging.getLogger(__name__)

FetchCallback = Callable[[list[OutputReference], StorageFullError | None], None]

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


class FetchWaiter:
    """One call of `Fetcher.fetch_inputs` or `Fetcher.prefetch_output`."""

    __slots__ = ("error", "is_prefetch", "missing", "on_done", "remaining_count", "source_hint")

    def __init__(self, on_done: FetchCallback, source_hint: WorkerId | None) -> None:
        self.source_hint = source_hint
        self.on_done = on_done
        self.is_prefetch = False
        self.remaining_count = 0
        self.missing: list[OutputReference] = []
        self.error: StorageFullError | None = None

    def finish_input(self) -> None:
        self.remaining_count -= 1
        if not self.remaining_count:
            self.on_done([] if self.error else self.missing, self.error)


@dataclass(slots=True, frozen=True)
class FetchContext:
    """The dependencies that all fetches of a worker share."""

    store: ObjectStore
    pool: ConnectionPool
    blob_client: BlobReader
    counters: DataCounters
    on_end: Callable[["ObjectFetch", StorageFullError | None], None]


class ObjectFetch:
    """After `start`, `context.on_end` is called exactly once, also if the fetch is cancelled."""

    __slots__ = (
        "_buffer",
        "_context",
        "_is_reading_blob",
        "_task",
        "download",
        "initial_holder",
        "is_bulk",
        "is_cancelled",
        "key",
        "sources",
        "unstored_data",
        "waiters",
    )

    def __init__(self, key: ObjectKey, sources: SourceSelector, context: FetchContext) -> None:
        self.key = key
        self.sources = sources
        self.initial_holder = sources.reference.holder
        self.is_bulk = is_bulk_size(sources.reference.size)
        self.waiters: list[tuple[FetchWaiter, OutputReference]] = []
        self.download: Download | None = None
        self.unstored_data = b""  # Arrived in a datagram while memory was full.
        self.is_cancelled = False
        self._context = context
        self._buffer: Buffer | None = None
        self._task: asyncio.Task[None] | None = None
        self._is_reading_blob = False

    def is_prefetch(self) -> bool:
        return all(waiter.is_prefetch for waiter, _ in self.waiters)

    def start(self) -> None:
        if self.is_cancelled or all(waiter.error for waiter, _ in self.waiters):
            self._finish_fetch()
        elif self.unstored_data:
            self._store_object(self.unstored_data)
        elif self.is_bulk:
            self._allocate_buffer(self.sources.reference.size)
        else:
            self._start_download()

    def cancel(self) -> None:
        """Store nothing. A thread or a download writes to the buffer, so it runs to its end."""
        self.is_cancelled = True
        if self._is_reading_blob and self._task is not None:
            self._task.cancel()  # The blob of a deleted run would be retried until the timeout.

    def _allocate_buffer(self, size: int) -> None:
        memory, is_prefetch = self._context.store.memory, self.is_prefetch()
        if not is_prefetch or memory.has_spare_memory(size):
            self._buffer = memory.try_allocate(size)
        if self._buffer is None:
            if is_prefetch:
                self._finish_fetch()
            else:
                self._start_task(self._allocate_file(size))
        elif memory.arena.has_fresh_pages(self._buffer):
            self._start_task(self._populate_extent(self._buffer))
        else:
            self._start_download()

    def _start_download(self) -> None:
        sources, buffer, pool = self.sources, self._buffer, self._context.pool
        if self.is_cancelled:
            self._finish_fetch()
        elif source := sources.select_source(pool.is_suspected):
            request, on_end = sources.build_request(self.key, source), self._handle_download_end
            if buffer is None or buffer.path is None:
                self.download = Download(source, request, sources.reference.size, buffer, on_end)
            else:
                spill = self._context.store.memory.spill
                self.download = FileDownload(source, request, buffer, spill, on_end)
            pool.start_download(self.download)
        elif sources.reference.is_stored:
            self._is_reading_blob = True
            self._start_task(self._read_stored_output())
        else:
            self._finish_fetch()

    def _handle_download_end(self, download: Download) -> None:
        self.download = None
        counters = self._context.counters
        counters.received_bytes += download.received_size
        if download.outcome is Outcome.COMPLETE:
            self._store_object(download.data)
            return
        counters.redirects += download.outcome is Outcome.REDIRECTED
        counters.digest_mismatches += download.outcome is Outcome.CORRUPT
        self.sources.record_outcome(download)
        self._start_download()

    def _store_object(self, small_data: bytes) -> None:
        store = self._context.store
        if self.is_cancelled:
            self._finish_fetch()
        elif self._buffer is not None:
            self._buffer.retain()
            store.add_buffer(self.key, self._buffer, is_primary=False)
            self._finish_fetch()
        elif store.add_bytes(self.key, small_data, is_primary=False):
            self._finish_fetch()
        else:
            self._start_task(self._spill_small_object(small_data))

    def _finish_fetch(self, error: StorageFullError | None = None) -> None:
        if self._buffer is not None:
            self._buffer.release()
        self._context.on_end(self, error)

    def _start_task(self, step: Coroutine[Any, Any, None]) -> None:
        self._task = asyncio.create_task(step)
        self._task.add_done_callback(self._handle_task_end)

    def _handle_task_end(self, task: asyncio.Task[None]) -> None:
        try:
            task.result()
        except asyncio.CancelledError:
            self._finish_fetch()
        except StorageFullError as error:
            self._finish_fetch(error)
        except (CaravelError, OSError) as error:
            logger.warning("cannot read a stored output of run_id=%s: %s", self.key[0], error)
            self._finish_fetch()

    async def _allocate_file(self, size: int) -> None:
        self._buffer = await self._context.store.memory.allocate(size)
        self._start_download()

    async def _populate_extent(self, extent: Buffer) -> None:
        await self._context.store.memory.arena.populate_extent(extent)
        self._start_download()

    async def _spill_small_object(self, data: bytes) -> None:
        if not self.is_cancelled:
            await self._context.store.add_data(self.key, data, is_primary=False)
        self._finish_fetch()

    async def _read_stored_output(self) -> None:
        run_id, _, digest = self.key
        buffer = self._buffer
        data = await self._context.blob_client.read_blob(
            run_id,
            build_output_blob_id(run_id, digest),
            _STORED_READ_TIMEOUT_S + self.sources.reference.size / _MIN_STORED_READ_SIZE_PER_S,
            None if buffer is None else lambda size: buffer.map_view(),
        )
        self._store_object(bytes(data) if buffer is None else b"")
