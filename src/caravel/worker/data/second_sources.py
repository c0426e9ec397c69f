"""Fetches the tail of a shared object from another reader's copy, without I/O.

The holder names a few of its other readers, which answer once they have the whole object. If the
link has spare capacity, one of them sends the second half of what is missing. The source that ends
first takes half of the other's rest. See journal/second-sources.md.
"""

import functools

from caravel.protocol.identifiers import WorkerId
from caravel.worker.data import wire
from caravel.worker.data.clock import Clock
from caravel.worker.data.inbound_transfers import InboundTransfers
from caravel.worker.data.object_fetch import ObjectFetch, Transfer
from caravel.worker.data.sources import SourceMonitor

# A rest of under two windows is not split. An idle source takes it over after this many.
_TAKEOVER_WINDOW_COUNT = 4


class SecondSources:
    def __init__(self, clock: Clock, sources: SourceMonitor, transfers: InboundTransfers) -> None:
        self._clock = clock
        self._sources = sources
        self._transfers = transfers
        self._watches: dict[int, tuple[ObjectFetch, WorkerId]] = {}

    def watch_copies(self, fetch: ObjectFetch, worker_ids: list[WorkerId]) -> None:
        for worker_id in worker_ids:
            if worker_id not in fetch.watch_ids and not self._sources.is_suspected(worker_id):
                watch_id = fetch.watch_ids[worker_id] = next(self._transfers.numbers)
                self._watches[watch_id] = fetch, worker_id
                self._transfers.queue_message(worker_id, wire.WatchObject(watch_id, fetch.key))

    def add_copy(self, watch_id: int) -> None:
        if watch := self._watches.pop(watch_id, None):
            fetch, worker_id = watch
            fetch.idle_sources.append(worker_id)
            self.add_tail(fetch)

    def cancel_watches(self, fetch: ObjectFetch) -> None:
        for watch_id in fetch.watch_ids.values():
            self._watches.pop(watch_id, None)
        fetch.idle_sources.clear()

    def add_tail(self, fetch: ObjectFetch) -> None:
        """Let an idle source compete for the link. It gets its range in `split_head`."""
        head, download = fetch.head, fetch.download
        if fetch.tail or not (head and download and download.accepts_tail):
            return
        if source := self._pop_idle_source(fetch):
            fetch.tail = self._transfers.add_transfer(
                fetch, source, wire.COMPLETE_COPY_DEPTH, head.get_offset(), head.end_offset
            )

    def replace_head(self, fetch: ObjectFetch) -> bool:
        """Continue from a complete copy. Return False if none is known."""
        if fetch.tail is not None and not (fetch.idle_sources and fetch.has_split()):
            fetch.idle_sources.append(fetch.tail.source)
            self.discard_tail(fetch)
        if (source := self._pop_idle_source(fetch)) is None:
            return False
        self._transfers.replace_head(fetch, source, wire.COMPLETE_COPY_DEPTH)
        self.add_tail(fetch)
        return True

    def split_head(self, tail: Transfer) -> bool:
        """The window has selected `tail`. Return whether it has a range of its own."""
        fetch, budget = tail.fetch, self._transfers.window.budget
        if (head := fetch.head) is None or fetch.tail is not tail:
            return False
        if fetch.has_split():
            return True
        offset = max(head.end_offset - head.unreceived_size // 2, head.get_granted_offset())
        if head.end_offset - offset >= budget.window_size:
            tail.unreceived_size = head.end_offset - offset
            head.move_end(offset)
            return True
        self.discard_tail(fetch)
        take_over = functools.partial(self._take_over_head, head, tail.source)
        self._clock.call_later(_TAKEOVER_WINDOW_COUNT * budget.window_s, take_over)
        return False

    def discard_tail(self, fetch: ObjectFetch) -> None:
        """The head takes the tail's range back, also the bytes of it that have arrived."""
        if (tail := fetch.tail) is not None:
            assert fetch.head is not None
            fetch.head.move_end(tail.end_offset)
            fetch.tail = None
            self._transfers.remove_transfer(tail)

    def finish_range(self, transfer: Transfer) -> None:
        """Join the received range of `transfer` to its neighbor, and reuse its source."""
        fetch = transfer.fetch
        assert fetch.download is not None
        if transfer is fetch.tail:
            fetch.tail = None
        elif fetch.has_split():
            assert fetch.tail is not None
            fetch.download.record_tail(fetch.tail.get_offset())
            fetch.head, fetch.tail = fetch.tail, None
        else:
            if transfer.end_offset < fetch.reference.size:
                fetch.download.record_tail(fetch.reference.size)
            self.discard_tail(fetch)
            self.cancel_watches(fetch)
            return
        self._transfers.remove_transfer(transfer)
        if transfer.depth > 0:
            self.watch_copies(fetch, [transfer.source])
        else:
            fetch.idle_sources.append(transfer.source)
        self.add_tail(fetch)

    def _take_over_head(self, head: Transfer, source: WorkerId) -> None:
        fetch = head.fetch
        if fetch.head is head and head.unreceived_size and not fetch.has_split():
            fetch.idle_sources.insert(0, source)
            self.replace_head(fetch)

    def _pop_idle_source(self, fetch: ObjectFetch) -> WorkerId | None:
        while fetch.idle_sources:
            source = fetch.idle_sources.pop(0)
            if not (self._sources.is_lost(source) or (fetch.head and source == fetch.head.source)):
                return source
        return None
