"""Brings the inputs of tasks into the local object store, without I/O."""

import functools
from collections.abc import Callable, Iterable
from typing import Protocol

from caravel.protocol.errors import StorageFullError
from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.late_fetch_messages import FetchAlternatives
from caravel.protocol.tasks import OutputReference
from caravel.protocol.transfer_limits import MAX_QUEUED_PREFETCH_COUNT
from caravel.worker.data import wire
from caravel.worker.data.clock import Clock
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.download import Download, DownloadTail
from caravel.worker.data.inbound_transfers import InboundTransfers
from caravel.worker.data.late_sources import LateSources
from caravel.worker.data.object_fetch import FetchCallback, FetchWaiter, ObjectFetch, Transfer
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import ObjectKey
from caravel.worker.data.relay_tree import is_relayed_in_fan_out
from caravel.worker.data.second_sources import SecondSources
from caravel.worker.data.sources import SourceMonitor

# Allows for a stale pooled connection and two resets.
_MAX_INTERRUPTION_COUNT = 3


class FetchNetwork(Protocol):
    """No method calls back into the fetcher before it returns."""

    def send_messages(self, source: WorkerId, messages: list[wire.ReaderMessage]) -> None:
        """Send in order, on a new connection if there is none."""

    def disconnect_source(self, source: WorkerId) -> None: ...


class FetchStorage(Protocol):
    """No method calls back into the fetcher before it returns."""

    def create_download(self, key: ObjectKey, size: int, may_spill: bool) -> Download | None:
        """Return None if the object fits only in a spill file and `may_spill` is false."""

    def read_stored_output(
        self,
        key: ObjectKey,
        reference: OutputReference,
        on_done: Callable[[StorageFullError | None], None],
    ) -> Callable[[], object]:
        """Try to add the shard's copy to the object store. Return a function that cancels that."""


class Fetcher:
    """Keeps one fetch per object, however many tasks wait for it.

    A fetch asks the holder, which may redirect it to a relay, and last the shard. It continues at
    the same offset when its source changes.
    """

    network: FetchNetwork

    def __init__(
        self,
        worker_id: WorkerId,
        clock: Clock,
        store: ObjectStore,
        storage: FetchStorage,
        counters: DataCounters,
        is_zero_copy: bool,
    ) -> None:
        self.sources = SourceMonitor(clock, self._handle_silence)
        self.transfers = InboundTransfers(clock, self.sources, self._schedule_update, is_zero_copy)
        self.meter, self.direct_meter = self.transfers.meter, self.transfers.direct_meter
        self.late_sources = LateSources(clock, self.transfers, self._replace_source)
        self.fetch_count = 0
        # `PartFetcher` sets these. It shares the connections.
        self.handle_other_message: Callable[[wire.SourceMessage], None] = lambda _: None
        self.on_disconnect: Callable[[WorkerId], None] = lambda _: None
        self._worker_id = worker_id
        self._clock = clock
        self._store = store
        self._storage = storage
        self._counters = counters
        self._second_sources = SecondSources(clock, self.sources, self.transfers)
        self._fetches: dict[RunId, dict[ObjectKey, ObjectFetch]] = {}
        self._finished_waiters: list[tuple[RunId, FetchWaiter]] = []
        self._is_selection_due = self._is_update_scheduled = self._is_timer_scheduled = False

    def fetch_inputs(
        self,
        run_id: RunId,
        references: Iterable[OutputReference],
        urgency_key: float,
        on_done: FetchCallback,
        task_index: int | None = None,
        relay: WorkerId | None = None,
    ) -> bool:
        """Return True if all `references` are local. Otherwise `on_done` is called later.

        It receives the references that no source supplied, and an error if storage is full.
        `relay` is asked first for the small outputs that many workers read.
        """
        waiter = None
        for reference in references:
            key = run_id, reference.task_index, reference.digest
            if reference.inline_data is None and not self._store.mark_awaited(key):
                waiter = waiter or FetchWaiter(on_done, task_index)
                waiter.remaining_count += 1
                fetch = self._request_object(key, reference, urgency_key, relay)
                fetch.waiters.append((waiter, reference))
        return waiter is None

    def prefetch_outputs(
        self, run_id: RunId, references: Iterable[OutputReference], urgency_key: float
    ) -> None:
        """Fetch into spare memory. A failure has no effect: a task fetches what it lacks."""
        for reference in references:
            key = run_id, reference.task_index, reference.digest
            is_local = reference.inline_data is not None or self._store.mark_prefetched(key)
            if not is_local and self.fetch_count < MAX_QUEUED_PREFETCH_COUNT:
                self._request_object(key, reference, urgency_key, None)

    def release_inputs(
        self, run_id: RunId, references: Iterable[OutputReference], task_index: int
    ) -> None:
        """Undo `fetch_inputs` for a task that will not start here soon."""
        for reference in references:
            key = run_id, reference.task_index, reference.digest
            self._store.unmark_awaited(key)
            if (fetch := self.get_fetch(key)) and fetch.waiters:
                fetch.waiters = [item for item in fetch.waiters if item[0].task_index != task_index]
                # The holder may have made this worker a relay.
                if not fetch.waiters and (fetch.download is None or reference.reader_count == 1):
                    self._remove_fetch(fetch)

    def release_run(self, run_id: RunId) -> None:
        """Cancel the run's fetches, with no callback."""
        for fetch in list(self._fetches.get(run_id, {}).values()):
            self._remove_fetch(fetch)
        self._finished_waiters[:] = [item for item in self._finished_waiters if item[0] != run_id]

    def close(self) -> None:
        for run_id in list(self._fetches):
            self.release_run(run_id)
        self._finished_waiters.clear()
        self.transfers.outbox.clear()

    def get_fetch(self, key: ObjectKey) -> ObjectFetch | None:
        fetches = self._fetches.get(key[0])
        return None if fetches is None else fetches.get(key)

    def get_download(self, transfer_id: int) -> Download | DownloadTail | None:
        """Return the destination of the transfer's next bytes, or None if it was closed."""
        transfer = self.transfers.open_transfers.get(transfer_id)
        if transfer is None or (download := transfer.fetch.download) is None:
            return None
        is_head = transfer is transfer.fetch.head
        return download if is_head else DownloadTail(download, transfer.get_offset())

    def expedite_fetch(self, fetch: ObjectFetch, due_at: float) -> None:
        if due_at < fetch.due_at and fetch.head is not None:
            fetch.due_at = due_at
            for transfer in filter(None, (fetch.head, fetch.tail)):
                self.transfers.expedite_transfer(transfer, due_at)

    def handle_message(self, message: wire.SourceMessage) -> None:
        transfer = self.transfers.open_transfers.get(message.transfer_id)
        if transfer is None:
            if type(message) is wire.ObjectAvailable:
                self._second_sources.add_copy(message.transfer_id)
            else:
                self.handle_other_message(message)
            return
        self.transfers.record_answer(transfer)
        if type(message) is wire.ObjectMissing:
            self.transfers.close_transfer(transfer, notifies_source=False)
            self._replace_source(transfer)
        elif type(message) is wire.RedirectTransfer:
            self._counters.redirects += 1
            self.transfers.close_transfer(transfer, notifies_source=False)
            self._ask_relay(transfer.fetch, message.relay, message.depth)
        elif type(message) is wire.OtherReaders and transfer.fetch.may_split:
            self._second_sources.watch_copies(transfer.fetch, message.worker_ids)
            self._schedule_update()

    def handle_alternatives(self, message: FetchAlternatives) -> None:
        fetch = self.get_fetch((message.run_id, message.task_index, message.digest))
        if fetch is None or (head := fetch.head) is None or not head.unreceived_size:
            return
        # The next report shows whether a copy of a new reader has made this unnecessary.
        has_new_reader = fetch.may_split and any(
            x not in fetch.watch_ids and not self.sources.is_suspected(x)
            for x in message.reader_ids
        )
        if has_new_reader:
            self._second_sources.watch_copies(fetch, message.reader_ids)
            self._schedule_update()
        elif head.source == message.abandoned_holder:
            self._replace_source(head)

    def handle_data(self, transfer_id: int, size: int) -> None:
        """The download of the open transfer `transfer_id` has received `size` more bytes."""
        transfer = self.transfers.open_transfers[transfer_id]
        fetch, is_due = transfer.fetch, self._is_selection_due
        self._counters.received_bytes += size
        self.late_sources.received_sizes[transfer.source] += size
        if transfer.depth == wire.COMPLETE_COPY_DEPTH:
            self._counters.second_source_bytes += size
        is_due |= self.transfers.record_data(transfer, size)
        if not transfer.unreceived_size:
            if fetch.watch_ids:
                self._second_sources.finish_range(transfer)
            self._handle_download_change(fetch)
            if fetch.head is None and transfer.source in self.sources.transfer_counts:
                self._is_selection_due = is_due
        elif is_due:
            self._schedule_update()

    def handle_disconnect(self, source: WorkerId) -> None:
        """The connection to `source` has ended, and with it the open transfers."""
        is_lost = self.sources.is_lost(source)
        for transfer in [item for item in self.transfers.window if item.source == source]:
            if transfer.transfer_id is not None:
                self.transfers.close_transfer(transfer, notifies_source=False)
                transfer.interruption_count += 1
            is_exhausted = transfer.interruption_count > _MAX_INTERRUPTION_COUNT
            is_current = transfer in (transfer.fetch.head, transfer.fetch.tail)
            if is_current and transfer.unreceived_size and (is_lost or is_exhausted):
                self._replace_source(transfer)
            self._schedule_update()
        self.on_disconnect(source)

    def queue_message(self, source: WorkerId, message: wire.ReaderMessage) -> None:
        self.transfers.queue_message(source, message)
        self._schedule_update()

    def _handle_silence(self, source: WorkerId) -> None:
        self.network.disconnect_source(source)
        self.transfers.outbox.pop(source, None)
        self.handle_disconnect(source)

    def _request_object(
        self, key: ObjectKey, reference: OutputReference, urgency_key: float, relay: WorkerId | None
    ) -> ObjectFetch:
        due_at = self._clock.get_time() + wire.compute_slack_s(urgency_key)
        fetch = self.get_fetch(key)
        if fetch is None:
            fetch = ObjectFetch(key, reference, due_at, (0, reference.size))
            self._fetches.setdefault(key[0], {})[key] = fetch
            self.fetch_count += 1
            if relay and relay != self._worker_id and is_relayed_in_fan_out(reference):
                self._ask_relay(fetch, relay, depth=1)
            else:
                self._ask_holder(fetch)
        elif reference.generation > fetch.reference.generation:
            fetch.reference, fetch.failed_sources = reference, []
            if fetch.head is not None and fetch.head.unreceived_size:
                self._ask_holder(fetch)
        self.expedite_fetch(fetch, due_at)
        return fetch

    def _replace_source(self, transfer: Transfer) -> None:
        fetch = transfer.fetch
        if transfer is fetch.tail:
            self._second_sources.discard_tail(fetch)
            self._second_sources.add_tail(fetch)
            return
        # The holder learns only of the failures in its tree, and is asked again after any other.
        if transfer.depth != wire.COMPLETE_COPY_DEPTH:
            fetch.failed_sources.append(transfer.source)
        self._ask_holder(fetch)

    def _ask_relay(self, fetch: ObjectFetch, relay: WorkerId, depth: int) -> None:
        self._set_source(fetch, relay, 0 if relay == fetch.reference.holder else depth)
        if relay != fetch.reference.holder and self.sources.is_suspected(relay):
            assert fetch.head is not None
            self._replace_source(fetch.head)

    def _find_holder(self, fetch: ObjectFetch) -> WorkerId | None:
        holder = fetch.reference.holder
        if holder is None or holder == self._worker_id or holder in fetch.failed_sources:
            return None
        return None if self.sources.is_lost(holder) else holder

    def _ask_holder(self, fetch: ObjectFetch) -> None:
        if holder := self._find_holder(fetch):
            self._set_source(fetch, holder)
        elif not self._second_sources.replace_head(fetch):
            self._set_source(fetch, None)
            self._clock.call_later(0, functools.partial(self._ask_shard, fetch))

    def _ask_shard(self, fetch: ObjectFetch) -> None:
        if self.get_fetch(fetch.key) is not fetch:
            return
        if self._find_holder(fetch):  # The output was restored meanwhile.
            self._ask_holder(fetch)
        elif fetch.reference.is_stored and fetch.waiters:
            self._discard_download(fetch)
            fetch.cancel_stored_read = self._storage.read_stored_output(
                fetch.key, fetch.reference, functools.partial(self._finish_fetch, fetch)
            )
        else:
            self._finish_fetch(fetch)

    def _set_source(self, fetch: ObjectFetch, source: WorkerId | None, depth: int = 0) -> None:
        if source is None:
            self._second_sources.discard_tail(fetch)
        self.transfers.replace_head(fetch, source, depth)
        is_deeper, fetch.depth = depth > fetch.depth, depth
        if is_deeper and fetch.download is not None:
            fetch.download.notify_relays()  # Readers that are no longer deeper must leave.
        self._schedule_update()

    def _schedule_update(self) -> None:
        self._is_selection_due = True
        if not self._is_update_scheduled:
            self._is_update_scheduled = True
            self._clock.call_later(0, self._update_transfers)

    def _handle_timer(self) -> None:
        self._is_timer_scheduled = False
        self._schedule_update()

    def _update_transfers(self) -> None:
        """Run the callbacks, which may add fetches, and then grant what the window admits."""
        while self._finished_waiters:
            _, waiter = self._finished_waiters.pop(0)
            waiter.on_done([] if waiter.error else waiter.missing, waiter.error)
        self._is_update_scheduled = False
        if self._is_selection_due:
            self._is_selection_due = False
            self.transfers.renew_grants(self._prepare_transfer)
            if self.transfers.open_transfers:
                self.late_sources.start_checks()
            outbox, self.transfers.outbox = self.transfers.outbox, {}
            for source, messages in outbox.items():
                self.network.send_messages(source, messages)
        window = self.transfers.window
        if window.needs_timer() and not self._is_timer_scheduled:
            self._is_timer_scheduled = True
            self._clock.call_later(window.budget.window_s, self._handle_timer)

    def _prepare_transfer(self, transfer: Transfer) -> int:
        fetch = transfer.fetch
        if transfer is not fetch.head and not self._second_sources.split_head(transfer):
            return 0
        if download := fetch.download or self._create_download(fetch):
            return download.writable_size
        self._finish_fetch(fetch)
        return 0

    def _create_download(self, fetch: ObjectFetch) -> Download | None:
        size = fetch.reference.size
        is_needed = any(waiter.error is None for waiter, _ in fetch.waiters)
        if self._store.get_object(fetch.key) is None and (
            is_needed or (not fetch.waiters and self._store.memory.has_spare_memory(size))
        ):
            fetch.download = self._storage.create_download(fetch.key, size, may_spill=is_needed)
        if fetch.download is not None:
            fetch.download.on_change = functools.partial(self._handle_download_change, fetch)
        return fetch.download

    def _handle_download_change(self, fetch: ObjectFetch) -> None:
        download = fetch.download
        assert download is not None
        self._schedule_update()
        if download.error is not None:
            self._finish_fetch(fetch, download.error)
        elif download.readable_size < fetch.reference.size:
            return
        elif download.is_intact():
            download.store_object(self._store)
            self._finish_fetch(fetch)
        else:
            self._counters.digest_mismatches += 1
            self._restart_fetch(fetch)

    def _restart_fetch(self, fetch: ObjectFetch) -> None:
        """Fetch from one source at a time from now on, so that the next mismatch has a cause."""
        assert fetch.head is not None
        source, depth, is_spliced = fetch.head.source, fetch.head.depth, fetch.is_spliced
        fetch.may_split = False
        self._discard_download(fetch)
        self.transfers.replace_head(fetch, source, depth)
        if not is_spliced:
            assert fetch.head is not None
            self._replace_source(fetch.head)

    def _discard_download(self, fetch: ObjectFetch) -> None:
        self._second_sources.discard_tail(fetch)
        self._second_sources.cancel_watches(fetch)
        self.transfers.replace_head(fetch, None, 0)
        if fetch.download is not None:
            fetch.download.close()
        fetch.download, fetch.missing_range, fetch.is_spliced = (
            None,
            (0, fetch.reference.size),
            False,
        )

    def _remove_fetch(self, fetch: ObjectFetch) -> None:
        self._discard_download(fetch)
        self._schedule_update()
        if fetch.cancel_stored_read is not None:
            fetch.cancel_stored_read()
        run_id = fetch.key[0]
        del self._fetches[run_id][fetch.key]
        if not self._fetches[run_id]:
            del self._fetches[run_id]
        self.fetch_count -= 1
        for callback in fetch.end_callbacks:
            callback()

    def _finish_fetch(self, fetch: ObjectFetch, error: StorageFullError | None = None) -> None:
        self._remove_fetch(fetch)
        self._counters.fetches += 1
        is_local = self._store.mark_fetched(
            fetch.key, fetch.reference.reader_count, is_awaited=bool(fetch.waiters)
        )
        if fetch.waiters:
            self._counters.failed_fetches += not is_local
        elif is_local:
            self._counters.prefetched_bytes += fetch.reference.size
        for waiter, reference in fetch.waiters:
            waiter.error = waiter.error or error
            if not is_local:
                waiter.missing.append(reference)
            waiter.remaining_count -= 1
            if not waiter.remaining_count:
                self._finished_waiters.append((fetch.key[0], waiter))
