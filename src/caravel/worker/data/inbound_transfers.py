"""Opens, grants and closes the transfers of a reader, most urgent first, without I/O."""

import itertools
from collections.abc import Callable

from caravel.protocol.identifiers import WorkerId
from caravel.transport.flow_control.grant_window import GrantWindow
from caravel.transport.flow_control.link_meter import LinkMeter
from caravel.worker.data import wire
from caravel.worker.data.clock import Clock
from caravel.worker.data.object_fetch import ObjectFetch, Transfer
from caravel.worker.data.sources import SourceMonitor

# Each may need a handshake, and commits wait for the event loop meanwhile.
_OPENED_TRANSFERS_PER_UPDATE = 16


class InboundTransfers:
    """`on_change` asks for a call of `renew_grants`, after which `outbox` must be sent.

    With `is_zero_copy`, the last byte of a bulk object is acknowledged.
    """

    def __init__(
        self,
        clock: Clock,
        sources: SourceMonitor,
        on_change: Callable[[], None],
        is_zero_copy: bool,
    ) -> None:
        self.meter = LinkMeter()
        # For placement: it samples only while a transfer from a holder is open. A relayed transfer
        # has the rate of its slowest upstream relay, and a rate that is too low prevents the moves
        # whose transfers would correct it.
        self.direct_meter = LinkMeter()
        self.window = GrantWindow[Transfer](self.meter)
        self.open_transfers: dict[int, Transfer] = {}
        self.outbox: dict[WorkerId, list[wire.ReaderMessage]] = {}
        self.numbers = itertools.count()
        self.is_zero_copy = is_zero_copy
        self._clock = clock
        self._sources = sources
        self._on_change = on_change

    def add_transfer(
        self, fetch: ObjectFetch, source: WorkerId, depth: int, offset: int, end_offset: int
    ) -> Transfer:
        size = end_offset - offset
        transfer = Transfer(
            fetch, source, depth, fetch.due_at, next(self.numbers), end_offset, size
        )
        self.window.add_flow(transfer)
        self._on_change()
        return transfer

    def remove_transfer(self, transfer: Transfer) -> None:
        if transfer.transfer_id is not None:
            self.close_transfer(transfer, notifies_source=True)
        self.window.remove_flow(transfer)
        self._on_change()

    def replace_head(self, fetch: ObjectFetch, source: WorkerId | None, depth: int) -> None:
        if (head := fetch.head) is not None:
            fetch.head, fetch.missing_range = None, (head.get_offset(), head.end_offset)
            self.remove_transfer(head)
        if source is not None:
            fetch.head = self.add_transfer(fetch, source, depth, *fetch.missing_range)

    def close_transfer(self, transfer: Transfer, notifies_source: bool) -> None:
        """The transfer stays in the window, which opens it again if it has bytes left."""
        assert transfer.transfer_id is not None
        if notifies_source:
            self.queue_message(transfer.source, wire.CloseTransfer(transfer.transfer_id))
        del self.open_transfers[transfer.transfer_id]
        self._sources.remove_transfer(transfer.source)
        transfer.transfer_id = None
        self._on_change()

    def expedite_transfer(self, transfer: Transfer, due_at: float) -> None:
        self.window.remove_flow(transfer)
        transfer.due_at = due_at
        self.window.add_flow(transfer)
        if transfer.transfer_id is not None:
            self._extend_grant(transfer, transfer.granted_size)
        self._on_change()

    def queue_message(self, source: WorkerId, message: wire.ReaderMessage) -> None:
        self.outbox.setdefault(source, []).append(message)

    def record_answer(self, transfer: Transfer) -> None:
        if transfer.opened_at is not None:
            self.meter.record_latency(self._clock.get_time() - transfer.opened_at)
            transfer.opened_at = None

    def record_data(self, transfer: Transfer, size: int) -> bool:
        """Close `transfer` after its last byte. Return whether `renew_grants` is due."""
        self.direct_meter.delivered_size += size
        transfer.unreceived_size -= size
        transfer.interruption_count = 0
        if not transfer.unreceived_size:
            object_size = transfer.fetch.reference.size
            is_retained = self.is_zero_copy and wire.is_bulk_size(object_size)
            self.close_transfer(transfer, is_retained or transfer.end_offset < object_size)
        return self.window.record_arrival(size)

    def renew_grants(self, prepare_transfer: Callable[[Transfer], int]) -> None:
        """`prepare_transfer` returns the offset up to which the download can take bytes."""
        now = self._clock.get_time()
        max_transfer_count = len(self.open_transfers) + _OPENED_TRANSFERS_PER_UPDATE
        for transfer in self.window.select_flows(now):
            available_size = min(prepare_transfer(transfer), transfer.end_offset)
            start = transfer.get_granted_offset()
            granted_size = self.window.compute_grant(transfer.get_offset(), start, available_size)
            if granted_size > start and transfer.transfer_id is None:
                self._open_transfer(transfer, granted_size)
            elif granted_size > start:
                self._extend_grant(transfer, granted_size)
            if len(self.open_transfers) == max_transfer_count:
                self._on_change()
                break
        self.meter.record_state(now, is_busy=bool(self.open_transfers))
        has_direct_transfer = any(item.depth <= 0 for item in self.open_transfers.values())
        self.direct_meter.record_state(now, is_busy=has_direct_transfer)

    def _open_transfer(self, transfer: Transfer, granted_size: int) -> None:
        transfer.transfer_id, now = next(self.numbers), self._clock.get_time()
        # Behind other transfers, the latency would grow with the window and the window with it.
        transfer.opened_at = None if self.open_transfers else now
        transfer.granted_size = granted_size
        transfer.fetch.is_spliced |= transfer.get_offset() > 0
        self.open_transfers[transfer.transfer_id] = transfer
        self._sources.add_transfer(transfer.source)
        message = wire.OpenTransfer(
            transfer.transfer_id,
            transfer.fetch.key,
            transfer.get_offset(),
            granted_size,
            transfer.due_at - now,
            transfer.depth,
            transfer.fetch.failed_sources,
        )
        self.queue_message(transfer.source, message)

    def _extend_grant(self, transfer: Transfer, granted_size: int) -> None:
        assert transfer.transfer_id is not None
        transfer.granted_size, slack_s = granted_size, transfer.due_at - self._clock.get_time()
        message = wire.ExtendGrant(transfer.transfer_id, granted_size, slack_s)
        self.queue_message(transfer.source, message)
