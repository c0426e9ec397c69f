"""Finds the sources that tasks would wait for much longer, without I/O."""

from collections import Counter, defaultdict
from collections.abc import Callable

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.late_fetch_messages import LateFetch
from caravel.worker.data.clock import Clock
from caravel.worker.data.inbound_transfers import InboundTransfers
from caravel.worker.data.object_fetch import Transfer
from caravel.worker.data.objects import parse_content_key

CHECK_INTERVAL_S = 0.25
MIN_REMAINING_S = 1.0
BUSY_LINK_SHARE = 0.5  # Of this worker's usual rate. Above it, no other source would help.
TRICKLE_RATE_SHARE = 0.125  # Likewise. Below it, a blob that the store has is read from there.
MAX_REPORTED_OUTPUT_COUNT = 32  # Per source and check.


class LateSources:
    """`report_fetch` asks the run's leader for alternatives, and `abandon_source` needs none."""

    def __init__(
        self, clock: Clock, transfers: InboundTransfers, abandon_source: Callable[[Transfer], None]
    ) -> None:
        self.report_fetch: Callable[[LateFetch], object] = lambda report: None
        self.received_sizes = Counter[WorkerId]()  # In this interval.
        self._clock = clock
        self._transfers = transfers
        self._abandon_source = abandon_source
        self._sources: dict[WorkerId, None] = {}  # Those with open transfers at the last check.
        self._is_checking = False

    def start_checks(self) -> None:
        if not self._is_checking:
            self._is_checking, self._sources = True, {}
            self.received_sizes.clear()
            self._clock.call_later(CHECK_INTERVAL_S, self._check_sources)

    def _check_sources(self) -> None:
        sizes, self.received_sizes = self.received_sizes, Counter()
        sources = {item.source: None for item in self._transfers.open_transfers.values()}
        rates = {x: sizes[x] / CHECK_INTERVAL_S for x in self._sources if x in sources}
        self._sources = sources
        self._is_checking = bool(sources)
        if self._is_checking:
            self._clock.call_later(CHECK_INTERVAL_S, self._check_sources)
        link_rate = self._transfers.meter.rate
        # If the only source has given the only samples, `link_rate` can be that of a trickle.
        is_busy = len(sizes) > 1 and sizes.total() > BUSY_LINK_SHARE * link_rate * CHECK_INTERVAL_S
        if is_busy or not rates:
            return
        awaited_transfers = defaultdict[WorkerId, list[Transfer]](list)
        for transfer in self._transfers.window:
            fetch = transfer.fetch
            if transfer.source in rates and transfer is fetch.head and fetch.waiters:
                awaited_transfers[transfer.source].append(transfer)
        for source, transfers in awaited_transfers.items():
            missing_size = sum([transfer.unreceived_size for transfer in transfers])
            if missing_size > MIN_REMAINING_S * rates[source]:
                is_trickling = rates[source] < TRICKLE_RATE_SHARE * link_rate
                self._handle_late_source(transfers, missing_size, is_trickling)

    def _handle_late_source(
        self, transfers: list[Transfer], missing_size: int, is_trickling: bool
    ) -> None:
        task_indices = defaultdict[RunId, list[int]](list)
        for transfer in transfers[:MAX_REPORTED_OUTPUT_COUNT]:
            fetch = transfer.fetch
            is_content = parse_content_key(fetch.key) is not None
            if (is_content or fetch.reference.is_stored) and is_trickling and not transfer.depth:
                self._abandon_source(transfer)
            elif fetch.key[1] >= 0:  # The leader knows no bundle or blob.
                task_indices[fetch.key[0]].append(fetch.key[1])
        for run_id, indices in task_indices.items():
            self.report_fetch(LateFetch(run_id, indices, missing_size))
