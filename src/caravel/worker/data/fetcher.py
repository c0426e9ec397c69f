"""Brings the inputs of tasks into the local object store."""

import asyncio
import functools
import logging
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, Protocol

from caravel.protocol import limits
from caravel.protocol.errors import CaravelError, StorageFullError
from caravel.protocol.identifiers import (
    BlobId,
    RunId,
    WorkerId,
    build_output_blob_id,
    compute_digest,
)
from caravel.protocol.tasks import OutputReference
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.datagrams import DatagramEndpoint
from caravel.worker.data.download import Download, Outcome
from caravel.worker.data.file_download import FileDownload
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import ObjectKey
from caravel.worker.data.pool import ConnectionPool
from caravel.worker.data.sources import SourceSelector
from caravel.worker.data.window import FetchWindow
from caravel.worker.data.wire import is_bulk_size

logger = logging.getLogger(__name__)

FetchCallback = Callable[[list[OutputReference], StorageFullError | None], None]

_STORED_READ_TIMEOUT_S = 30.0
# A read that times out starts again from its first byte, so a large one needs more time.
_MIN_STORED_READ_SIZE_PER_S = 256 * limits.KIB
_STARTS_PER_ITERATION = 16


class BlobReader(Protocol):
    async def read_blob(
        self,
        run_id: RunId,
        blob_id: BlobId,
        timeout_s: float,
        allocate: Callable[[int], memoryview] | None = None,
    ) -> memoryview: ...


class _Waiter:
    """One call of `fetch_inputs` or `prefetch_output`."""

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


class _Fetch:
    """The only fetch of one object on this worker."""

    __slots__ = (
        "buffer",
        "download",
        "is_cancelled",
        "key",
        "sources",
        "unstored_data",
        "waiters",
        "window",
        "window_holder",
    )

    def __init__(
        self, key: ObjectKey, sources: SourceSelector, window: "FetchWindow[_Fetch]"
    ) -> None:
        self.key = key
        self.sources = sources
        self.window = window
        self.window_holder = sources.reference.holder
        self.waiters: list[tuple[_Waiter, OutputReference]] = []
        self.buffer: Buffer | None = None
        self.download: Download | None = None
        self.unstored_data = b""  # Arrived in a datagram while memory was full.
        self.is_cancelled = False

    def is_prefetch(self) -> bool:
        return all(waiter.is_prefetch for waiter, _ in self.waiters)


class Fetcher:
    def __init__(
        self,
        worker_id: WorkerId,
        store: ObjectStore,
        pool: ConnectionPool,
        datagrams: DatagramEndpoint,
        blob_client: BlobReader,
        counters: DataCounters,
    ) -> None:
        self._worker_id = worker_id
        self._store = store
        self._pool = pool
        self._datagrams = datagrams
        self._blob_client = blob_client
        self._counters = counters
        self._loop = asyncio.get_running_loop()
        self._fetches: dict[ObjectKey, _Fetch] = {}
        # Most fetches end with one datagram from the holder, and never get a `_Fetch`.
        self._datagram_waiters: dict[ObjectKey, list[tuple[_Waiter, OutputReference]]] = {}
        datagrams.on_result = self._handle_datagram_result
        self._small_window = FetchWindow[_Fetch](
            limits.MAX_SMALL_FETCH_COUNT, limits.MAX_SMALL_FETCH_COUNT_PER_HOLDER
        )
        self._bulk_window = FetchWindow[_Fetch](
            limits.MAX_BULK_FETCH_COUNT, limits.MAX_BULK_FETCH_COUNT_PER_HOLDER
        )
        self._is_start_scheduled = False
        self._tasks: set[asyncio.Task[None]] = set()

    def fetch_inputs(
        self,
        run_id: RunId,
        references: Iterable[OutputReference],
        source_hint: WorkerId | None,
        on_done: FetchCallback,
    ) -> bool:
        """Return True if all `references` are local. Otherwise `on_done` is called later.

        It receives the references that no source supplied, and an error if storage is full.
        """
        waiter = None
        for reference in references:
            key = run_id, reference.task_index, reference.digest
            if reference.inline_data is not None or self._store.mark_awaited(key):
                continue
            if waiter is None:
                waiter = _Waiter(on_done, source_hint)
            waiter.remaining_count += 1
            holder = reference.holder
            if key in self._datagram_waiters:
                self._datagram_waiters[key].append((waiter, reference))
            elif (
                key not in self._fetches
                and holder is not None
                and holder != self._worker_id
                and not self._pool.has_short_timeout(holder)
                and self._datagrams.request_object(key, holder, reference.size)
            ):
                self._datagram_waiters[key] = [(waiter, reference)]
            else:
                self._join_fetch(key, waiter, reference)
        return waiter is None

    def prefetch_output(
        self,
        key: ObjectKey,
        reference: OutputReference,
        source_hint: WorkerId | None,
        on_done: FetchCallback,
    ) -> None:
        """Fetch an absent bulk object, unless it needs a spill file. `on_done` is called later."""
        waiter = _Waiter(on_done, source_hint)
        waiter.is_prefetch, waiter.remaining_count = True, 1
        self._join_fetch(key, waiter, reference)

    def get_download(self, key: ObjectKey) -> Download | None:
        fetch = self._fetches.get(key)
        return None if fetch is None else fetch.download

    def count_fetches(self) -> int:
        return len(self._fetches) + len(self._datagram_waiters)

    def release_run(self, run_id: RunId) -> None:
        """Cancel the run's fetches, with no callback. Downloads in flight are discarded later."""
        for key in [key for key in self._fetches if key[0] == run_id]:
            self._fetches.pop(key).is_cancelled = True
        for key in [key for key in self._datagram_waiters if key[0] == run_id]:
            del self._datagram_waiters[key]

    def close(self) -> None:
        self._datagram_waiters.clear()
        while self._fetches:
            self._fetches.popitem()[1].is_cancelled = True
        for task in self._tasks:
            task.cancel()

    def _handle_datagram_result(self, key: ObjectKey, data: bytes) -> None:
        self._counters.received_bytes += len(data)
        waiters = self._datagram_waiters.pop(key, None)
        if waiters is None:  # The run was released.
            return
        is_intact = compute_digest(data) == key[2]
        if is_intact and self._store.add_input(key, data, waiters[0][1].reader_count > 1):
            self._counters.fetches += 1
            for waiter, _ in waiters:
                waiter.finish_input()
            return
        for waiter, reference in waiters:
            self._join_fetch(key, waiter, reference)
        if is_intact:
            self._fetches[key].unstored_data = data
        elif data:
            self._counters.digest_mismatches += 1

    def _join_fetch(self, key: ObjectKey, waiter: _Waiter, reference: OutputReference) -> None:
        fetch = self._fetches.get(key)
        if fetch is None:
            window = self._bulk_window if is_bulk_size(reference.size) else self._small_window
            sources = SourceSelector(self._worker_id, reference, waiter.source_hint)
            fetch = self._fetches[key] = _Fetch(key, sources, window)
            window.add_item(fetch.window_holder, fetch)
            self._schedule_start()
        else:
            fetch.sources.update_reference(reference)
        fetch.waiters.append((waiter, reference))

    def _schedule_start(self) -> None:
        if not self._is_start_scheduled:
            self._is_start_scheduled = True
            self._loop.call_soon(self._start_fetches)

    def _start_fetches(self) -> None:
        self._is_start_scheduled = False
        for window in (self._small_window, self._bulk_window):
            for _ in range(_STARTS_PER_ITERATION):
                if not window.has_admissible_item():
                    break
                self._start_fetch(window.admit_item())
            else:
                self._schedule_start()

    def _start_fetch(self, fetch: _Fetch) -> None:
        if fetch.is_cancelled or all(waiter.error for waiter, _ in fetch.waiters):
            self._finish_fetch(fetch)
            return
        if fetch.unstored_data:
            self._store_object(fetch, fetch.unstored_data)
            return
        if fetch.window is self._bulk_window:
            size, is_prefetch = fetch.sources.reference.size, fetch.is_prefetch()
            if not is_prefetch or self._store.has_spare_memory(size):
                fetch.buffer = self._store.try_allocate(size)
            if fetch.buffer is None:
                if is_prefetch:
                    self._finish_fetch(fetch)
                else:
                    self._start_task(fetch, self._allocate_file(fetch))
                return
            if self._store.has_fresh_pages(fetch.buffer):
                self._start_task(fetch, self._populate_extent(fetch, fetch.buffer))
                return
        self._start_download(fetch)

    def _start_download(self, fetch: _Fetch) -> None:
        if fetch.is_cancelled:
            self._finish_fetch(fetch)
            return
        sources = fetch.sources
        if source := sources.select_source(self._pool.is_suspected):
            on_end = functools.partial(self._handle_download_end, fetch)
            request = sources.build_request(fetch.key, source)
            if fetch.buffer is None or fetch.buffer.path is None:
                download = Download(source, request, sources.reference.size, fetch.buffer, on_end)
            else:
                download = FileDownload(source, request, fetch.buffer, self._store.spill, on_end)
            fetch.download = download
            self._pool.start_download(download)
        elif sources.reference.is_stored:
            self._start_task(fetch, self._read_stored_output(fetch))
        else:
            self._finish_fetch(fetch)

    def _handle_download_end(self, fetch: _Fetch, download: Download) -> None:
        fetch.download = None
        self._counters.received_bytes += download.received_size
        if download.outcome is Outcome.COMPLETE:
            self._store_object(fetch, download.data)
            return
        self._counters.redirects += download.outcome is Outcome.REDIRECTED
        self._counters.digest_mismatches += download.outcome is Outcome.CORRUPT
        fetch.sources.record_outcome(download)
        self._start_download(fetch)

    def _store_object(self, fetch: _Fetch, small_data: bytes) -> None:
        if fetch.is_cancelled:
            self._finish_fetch(fetch)
        elif fetch.buffer is not None:
            fetch.buffer.retain()
            self._store.add_buffer(fetch.key, fetch.buffer, is_primary=False)
            self._finish_fetch(fetch)
        elif self._store.add_bytes(fetch.key, small_data, is_primary=False):
            self._finish_fetch(fetch)
        else:
            self._start_task(fetch, self._spill_small_object(fetch, small_data))

    def _finish_fetch(self, fetch: _Fetch, error: StorageFullError | None = None) -> None:
        if fetch.buffer is not None:
            fetch.buffer.release()
        fetch.window.finish_item(fetch.window_holder)
        if fetch.window.has_admissible_item():
            self._schedule_start()
        if fetch.is_cancelled:
            return
        stored = self._store.get_object(fetch.key)
        if stored is None:
            self._counters.failed_fetches += not fetch.is_prefetch()
        else:
            stored.is_cacheable = fetch.sources.reference.reader_count > 1
            if fetch.is_prefetch():
                stored.is_awaited = False
                self._store.mark_prefetched(fetch.key)
                self._counters.prefetched_bytes += stored.size
        self._counters.fetches += 1
        del self._fetches[fetch.key]
        for waiter, reference in fetch.waiters:
            waiter.error = waiter.error or error
            if stored is None:
                waiter.missing.append(reference)
            waiter.finish_input()

    def _start_task(self, fetch: _Fetch, step: Coroutine[Any, Any, None]) -> None:
        task = self._loop.create_task(step)
        self._tasks.add(task)
        task.add_done_callback(functools.partial(self._handle_task_end, fetch))

    def _handle_task_end(self, fetch: _Fetch, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if task.cancelled():
            return
        try:
            task.result()
        except StorageFullError as error:
            self._finish_fetch(fetch, error)
        except CaravelError as error:
            logger.warning("cannot read a stored output of run_id=%s: %s", fetch.key[0], error)
            self._finish_fetch(fetch)

    async def _allocate_file(self, fetch: _Fetch) -> None:
        fetch.buffer = await self._store.allocate(fetch.sources.reference.size)
        self._start_download(fetch)

    async def _populate_extent(self, fetch: _Fetch, extent: Buffer) -> None:
        await self._store.populate_extent(extent)
        self._start_download(fetch)

    async def _spill_small_object(self, fetch: _Fetch, data: bytes) -> None:
        if not fetch.is_cancelled:
            await self._store.add_data(fetch.key, data, is_primary=False)
        self._finish_fetch(fetch)

    async def _read_stored_output(self, fetch: _Fetch) -> None:
        run_id, _, digest = fetch.key
        buffer = fetch.buffer
        data = await self._blob_client.read_blob(
            run_id,
            build_output_blob_id(run_id, digest),
            _STORED_READ_TIMEOUT_S + fetch.sources.reference.size / _MIN_STORED_READ_SIZE_PER_S,
            None if buffer is None else lambda size: buffer.map_view(),
        )
        self._store_object(fetch, bytes(data) if buffer is None else b"")
