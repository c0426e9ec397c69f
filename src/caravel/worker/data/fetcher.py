"""Brings the inputs of tasks into the local object store."""

import asyncio
from collections.abc import Iterable

from caravel.protocol import limits
from caravel.protocol.errors import StorageFullError
from caravel.protocol.identifiers import (
    RunId,
    WorkerId,
    compute_digest,
)
from caravel.protocol.tasks import OutputReference
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.datagrams import DatagramEndpoint
from caravel.worker.data.download import Download
from caravel.worker.data.object_fetch import (
    BlobReader,
    FetchCallback,
    FetchContext,
    FetchWaiter,
    ObjectFetch,
)
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import ObjectKey
from caravel.worker.data.pool import ConnectionPool
from caravel.worker.data.sources import SourceSelector
from caravel.worker.data.window import FetchWindow

_STARTS_PER_ITERATION = 16


class Fetcher:
    """Keeps one fetch per object, however many tasks wait for it."""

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
        self._context = FetchContext(store, pool, blob_client, counters, self._handle_fetch_end)
        self._counters = counters
        self._loop = asyncio.get_running_loop()
        self._fetches: dict[ObjectKey, ObjectFetch] = {}
        # Most fetches end with one datagram from the holder, and never get an `ObjectFetch`.
        self._datagram_waiters: dict[ObjectKey, list[tuple[FetchWaiter, OutputReference]]] = {}
        datagrams.on_result = self._handle_datagram_result
        self._small_window = FetchWindow[ObjectFetch](
            limits.MAX_SMALL_FETCH_COUNT, limits.MAX_SMALL_FETCH_COUNT_PER_HOLDER
        )
        self._bulk_window = FetchWindow[ObjectFetch](
            limits.MAX_BULK_FETCH_COUNT, limits.MAX_BULK_FETCH_COUNT_PER_HOLDER
        )
        self._is_start_scheduled = False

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
                waiter = FetchWaiter(on_done, source_hint)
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
        waiter = FetchWaiter(on_done, source_hint)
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
            self._fetches.pop(key).cancel()
        for key in [key for key in self._datagram_waiters if key[0] == run_id]:
            del self._datagram_waiters[key]

    def close(self) -> None:
        self._datagram_waiters.clear()
        while self._fetches:
            self._fetches.popitem()[1].cancel()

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

    def _join_fetch(self, key: ObjectKey, waiter: FetchWaiter, reference: OutputReference) -> None:
        fetch = self._fetches.get(key)
        if fetch is None:
            sources = SourceSelector(self._worker_id, reference, waiter.source_hint)
            fetch = self._fetches[key] = ObjectFetch(key, sources, self._context)
            self._get_window(fetch).add_item(fetch.initial_holder, fetch)
            self._schedule_start()
        else:
            fetch.sources.update_reference(reference)
        fetch.waiters.append((waiter, reference))

    def _get_window(self, fetch: ObjectFetch) -> FetchWindow[ObjectFetch]:
        return self._bulk_window if fetch.is_bulk else self._small_window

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
                window.admit_item().start()
            else:
                self._schedule_start()

    def _handle_fetch_end(self, fetch: ObjectFetch, error: StorageFullError | None) -> None:
        window = self._get_window(fetch)
        window.finish_item(fetch.initial_holder)
        if window.has_admissible_item():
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
