"""Serves stored objects, and objects that are still arriving, most urgent first, without I/O."""

import functools
import heapq
import itertools
import logging
import math
from dataclasses import dataclass, field
from typing import Protocol

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.limits import KIB, MIB
from caravel.protocol.transfer_limits import (
    MAX_BULK_BODY_SIZE,
    MAX_DIRECT_READER_COUNT,
    MAX_WATCHER_COUNT,
    MIN_DIRECT_READER_COUNT,
    MIN_SPLIT_OBJECT_SIZE,
)
from caravel.worker.data import wire
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.clock import Clock
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.download import Download
from caravel.worker.data.fetcher import Fetcher
from caravel.worker.data.object_fetch import ObjectFetch
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import BLOB_TASK_INDEX, BUNDLE_TASK_INDEX, ObjectKey
from caravel.worker.data.part_requests import Bundler
from caravel.worker.data.part_server import ServedBundles
from caravel.worker.data.relay_tree import RelayTree
from caravel.worker.data.send_window import SendQueue, SendWindow

logger = logging.getLogger(__name__)

# A reader that neither reads nor sends for this long stops retaining buffers. It may resume later.
READER_TIMEOUT_S = 30.0
# Each frame wakes its reader, but a long one delays more urgent transfers and a relay's readers.
_FRAMES_PER_WINDOW = 4
_MIN_FRAME_SIZE = 256 * KIB
_SIZE_PER_ITERATION = 2 * MIB
_POLLS_PER_WINDOW = 2
_CONTENT_TREE_LIFETIME_S = 60.0


class ReaderLink(SendQueue, Protocol):
    """The connection to one reader. No method calls back into the sender before it returns."""

    def is_blocked(self) -> bool:
        """If so, `Sender.handle_unblocked` follows."""

    def send_messages(self, messages: list[wire.SourceMessage]) -> None: ...

    def send_data(
        self, transfer_id: int, content: bytes | Buffer, offset: int, size: int
    ) -> None: ...

    def close(self) -> None: ...


@dataclass(slots=True, eq=False)
class Reader:
    worker_id: WorkerId
    link: ReaderLink
    transfers: dict[int, "_Transfer"] = field(default_factory=dict)
    blocked_transfers: list["_Transfer"] = field(default_factory=list)
    idle_tick_count: int = 0
    has_sent: bool = False  # Since the last tick.
    bundles: ServedBundles | None = None

    def is_waiting(self) -> bool:
        return bool(self.transfers or (self.bundles and self.bundles.pending_ids))


@dataclass(slots=True, eq=False)
class _Transfer:
    reader: Reader
    transfer_id: int
    content: bytes | Buffer
    size: int
    download: Download | None  # Fills `content`, if this worker is a relay.
    offset: int
    granted_size: int
    due_at: float
    depth: int
    file_data: bytes = b""  # The bytes at `offset` of a spill file.
    is_scheduled: bool = False  # It is ready, or an awaited event will make it so.
    is_closed: bool = False


class Sender:
    """With `is_zero_copy`, a bulk object is retained until its reader closes the transfer."""

    bundler: Bundler

    def __init__(
        self,
        clock: Clock,
        store: ObjectStore,
        fetcher: Fetcher,
        counters: DataCounters,
        is_zero_copy: bool,
    ) -> None:
        self.relay_trees: dict[RunId, dict[ObjectKey, RelayTree]] = {}
        self._clock = clock
        self._store = store
        self._fetcher = fetcher
        self._counters = counters
        self._is_zero_copy = is_zero_copy
        self._ready: list[tuple[float, int, _Transfer]] = []
        self._numbers = itertools.count()
        self._busy_readers: dict[Reader, None] = {}
        self._served_bundles: dict[ServedBundles, None] = {}
        self._window = SendWindow(fetcher.meter)
        self.meter = self._window.meter
        self._is_send_scheduled = self._is_retry_scheduled = self._is_ticking = False

    def _compute_arity(self, size: int) -> int:
        """A redirect takes about as long as a window, so the copies that fit one need none."""
        copy_count = self._window.budget.window_size // size
        return min(max(copy_count, MIN_DIRECT_READER_COUNT), MAX_DIRECT_READER_COUNT)

    def _compute_frame_size(self, transfer: _Transfer) -> int:
        size = 0 if transfer.depth > 0 else self._window.budget.window_size // _FRAMES_PER_WINDOW
        return min(max(size, _MIN_FRAME_SIZE), MAX_BULK_BODY_SIZE)

    def handle_messages(self, reader: Reader, messages: list[wire.ReaderMessage]) -> None:
        reader.idle_tick_count, now = 0, self._clock.get_time()
        for message in messages:
            if type(message) is wire.OpenTransfer:
                self._open_transfer(reader, message, now + message.slack_s)
            elif type(message) is wire.WatchObject:
                self._watch_object(reader, message)
            elif type(message) is wire.SelectParts:
                self._get_bundles(reader).select_parts(message)
            elif transfer := reader.transfers.get(message.transfer_id):
                if type(message) is wire.ExtendGrant:
                    transfer.granted_size = message.granted_size
                    transfer.due_at = min(transfer.due_at, now + message.slack_s)
                    if not transfer.is_scheduled:
                        self._schedule_transfer(transfer)
                else:
                    self._close_transfer(transfer)
            elif reader.bundles is not None:
                reader.bundles.release_bundle(message.transfer_id)
        self._send_frames()
        if reader.is_waiting() and reader not in self._busy_readers:
            self._busy_readers[reader] = None
            reader.has_sent = False  # A reader that suspects this worker waits for one tick only.
            if not self._is_ticking:
                self._is_ticking = True
                self._clock.call_later(wire.KEEPALIVE_INTERVAL_S, self._handle_tick)

    def handle_unblocked(self, reader: Reader) -> None:
        reader.idle_tick_count = 0
        transfers, reader.blocked_transfers = reader.blocked_transfers, []
        for transfer in transfers:
            self._schedule_transfer(transfer)
        self._send_frames()

    def remove_reader(self, reader: Reader) -> None:
        for transfer in list(reader.transfers.values()):
            self._close_transfer(transfer)
        reader.blocked_transfers.clear()
        if reader.bundles is not None:
            reader.bundles.release_bundles()
            self._served_bundles.pop(reader.bundles, None)
            self._busy_readers.pop(reader, None)
        self._window.remove_queue(reader.link)

    def release_run(self, run_id: RunId) -> None:
        self.relay_trees.pop(run_id, None)
        for bundles in self._served_bundles:
            bundles.release_bundles(run_id)

    def _get_bundles(self, reader: Reader) -> ServedBundles:
        if reader.bundles is None:
            reader.bundles = ServedBundles(self._store, self.bundler, reader.link.send_messages)
            self._served_bundles[reader.bundles] = None
        return reader.bundles

    def _open_transfer(self, reader: Reader, request: wire.OpenTransfer, due_at: float) -> None:
        key, transfer_id, download = request.key, request.transfer_id, None
        if stored := self._store.get_object(key):
            content, size, stored.is_cacheable = stored.content, stored.size, True
            if wire.is_bulk_size(size) and not request.depth and key[1] != BUNDLE_TASK_INDEX:
                tree = self._track_tree(key, size)
                relay = self._select_relay(tree, reader.worker_id, request.failed_relays)
                if size >= MIN_SPLIT_OBJECT_SIZE and (
                    worker_ids := tree.select_second_sources(reader.worker_id)
                ):
                    reader.link.send_messages([wire.OtherReaders(transfer_id, worker_ids)])
                if relay:
                    depth = tree.get_depth(reader.worker_id)
                    reader.link.send_messages([wire.RedirectTransfer(transfer_id, relay, depth)])
                    return
        elif (fetch := self._get_relayable_fetch(key, request.depth)) and fetch.download:
            download = fetch.download
            content, size = download.buffer, download.buffer.size
            self._fetcher.expedite_fetch(fetch, due_at)
        else:
            reader.link.send_messages([wire.ObjectMissing(transfer_id)])
            return
        if isinstance(content, Buffer):
            content.retain()
        if not wire.is_bulk_size(size):
            due_at = -math.inf  # It delays other transfers by less than a frame.
        transfer = reader.transfers[transfer_id] = _Transfer(
            reader,
            transfer_id,
            content,
            size,
            download,
            request.offset,
            request.granted_size,
            due_at,
            request.depth,
        )
        self._schedule_transfer(transfer)

    def _track_tree(self, key: ObjectKey, size: int) -> RelayTree:
        trees = self.relay_trees.setdefault(key[0], {})
        if key not in trees:
            trees[key] = RelayTree(self._compute_arity(size))
            if key[1] == BLOB_TASK_INDEX:  # No run's release ends it, and its relays evict it.
                self._clock.call_later(_CONTENT_TREE_LIFETIME_S, lambda: trees.__delitem__(key))
        return trees[key]

    def _select_relay(
        self, tree: RelayTree, reader_id: WorkerId, failed_relays: list[WorkerId]
    ) -> WorkerId | None:
        """A reader that is new to the run has not been told which relays the shard has lost."""
        while relay := tree.select_relay(reader_id, failed_relays):
            if not self._fetcher.sources.is_suspected(relay):
                break
            tree.mark_failed(relay)
        return relay

    def _watch_object(self, reader: Reader, request: wire.WatchObject) -> None:
        if self._store.get_object(request.key):
            reader.link.send_messages([wire.ObjectAvailable(request.transfer_id)])
        elif (fetch := self._fetcher.get_fetch(request.key)) and (
            len(fetch.end_callbacks) < MAX_WATCHER_COUNT
        ):
            fetch.end_callbacks.append(functools.partial(self._watch_object, reader, request))

    def _get_relayable_fetch(self, key: ObjectKey, reader_depth: int) -> ObjectFetch | None:
        fetch = self._fetcher.get_fetch(key)
        return fetch if fetch is not None and fetch.depth < reader_depth else None

    def _schedule_transfer(self, transfer: _Transfer) -> None:
        """Make `transfer` ready if it has bytes to send, or else wait for them."""
        content, download = transfer.content, transfer.download
        transfer.is_scheduled = not transfer.is_closed and transfer.offset < transfer.granted_size
        if not transfer.is_scheduled:
            return
        if download is not None and download.is_closed and not download.is_stored:
            self._fail_transfer(transfer)
        elif download is not None and download.readable_size <= transfer.offset:
            if self._get_relayable_fetch(download.key, transfer.depth):
                download.relay_callbacks.append(functools.partial(self._resume_transfer, transfer))
            else:
                self._fail_transfer(transfer)
        elif isinstance(content, Buffer) and content.path and not transfer.file_data:
            on_done = functools.partial(self._handle_file_data, transfer)
            size = self._get_sendable_size(transfer, MAX_BULK_BODY_SIZE)
            self._store.memory.spill.read_file(content, transfer.offset, size, on_done)
        else:
            heapq.heappush(self._ready, (transfer.due_at, next(self._numbers), transfer))

    def _get_sendable_size(self, transfer: _Transfer, max_size: int) -> int:
        end = transfer.size if transfer.download is None else transfer.download.readable_size
        return min(min(end, transfer.granted_size) - transfer.offset, max_size)

    def _handle_file_data(self, transfer: _Transfer, data: bytes | None) -> None:
        if data is not None:
            transfer.file_data = data
            self._resume_transfer(transfer)
        elif not transfer.is_closed:
            self._fail_transfer(transfer)

    def _resume_transfer(self, transfer: _Transfer) -> None:
        self._schedule_transfer(transfer)
        self._schedule_send()

    def _schedule_send(self) -> None:
        if not self._is_send_scheduled:
            self._is_send_scheduled = True
            self._clock.call_later(0, self._continue_sending)

    def _continue_sending(self) -> None:
        self._is_send_scheduled = False
        self._send_frames()

    def _retry_sending(self) -> None:
        self._is_retry_scheduled = False
        self._send_frames()

    def _send_frames(self) -> None:
        ready, sent_size = self._ready, 0
        while ready and not self._is_send_scheduled:
            due_at, _, transfer = ready[0]
            if transfer.is_closed:
                heapq.heappop(ready)
            elif transfer.reader.link.is_blocked():
                heapq.heappop(ready)
                transfer.reader.blocked_transfers.append(transfer)
            elif due_at > -math.inf and not self._window.admit_frame(
                transfer.reader.link, due_at, self._clock.get_time()
            ):
                if not self._is_retry_scheduled:
                    self._is_retry_scheduled = True
                    delay_s = self._window.budget.window_s / _POLLS_PER_WINDOW
                    self._clock.call_later(delay_s, self._retry_sending)
                return
            elif sent_size >= _SIZE_PER_ITERATION:
                self._schedule_send()
            else:
                heapq.heappop(ready)
                sent_size += self._send_frame(transfer)
        if not ready:
            self._window.record_idle()

    def _send_frame(self, transfer: _Transfer) -> int:
        reader = transfer.reader
        if data := transfer.file_data:
            size, transfer.file_data = len(data), b""
            reader.link.send_data(transfer.transfer_id, data, 0, size)
        else:
            size = self._get_sendable_size(transfer, self._compute_frame_size(transfer))
            reader.link.send_data(transfer.transfer_id, transfer.content, transfer.offset, size)
        reader.has_sent, reader.idle_tick_count = True, 0
        transfer.offset += size
        self._counters.sent_bytes += size
        if wire.is_bulk_size(transfer.size):
            self._window.add_frame(reader.link, transfer.due_at, size)
        if transfer.offset < transfer.size:
            self._schedule_transfer(transfer)
        elif not (self._is_zero_copy and wire.is_bulk_size(transfer.size)):
            self._close_transfer(transfer)
        return size

    def _fail_transfer(self, transfer: _Transfer) -> None:
        transfer.reader.link.send_messages([wire.ObjectMissing(transfer.transfer_id)])
        self._close_transfer(transfer)

    def _close_transfer(self, transfer: _Transfer) -> None:
        transfer.is_closed = True
        del transfer.reader.transfers[transfer.transfer_id]
        if not transfer.reader.is_waiting():
            self._busy_readers.pop(transfer.reader, None)
        if isinstance(transfer.content, Buffer):
            transfer.content.release()

    def _handle_tick(self) -> None:
        self._is_ticking = bool(self._busy_readers)
        if self._is_ticking:
            self._clock.call_later(wire.KEEPALIVE_INTERVAL_S, self._handle_tick)
        for reader in list(self._busy_readers):
            reader.idle_tick_count += 1
            if not reader.is_waiting():
                del self._busy_readers[reader]
            elif reader.idle_tick_count * wire.KEEPALIVE_INTERVAL_S > READER_TIMEOUT_S:
                logger.info("reader=%s is idle for %s s", reader.worker_id, READER_TIMEOUT_S)
                reader.link.close()
                self.remove_reader(reader)
            elif not reader.has_sent and not reader.link.is_blocked():
                reader.link.send_messages([])
            reader.has_sent = False
