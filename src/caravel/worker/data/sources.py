"""Decides when a silent source is lost, without I/O.

Silence alone is weak evidence, because a congested link or a starved machine causes it too. So a
reader gives up quickly only on a source that a shard has lost as well.
"""

import logging
from collections.abc import Callable, Iterable

from caravel.protocol.identifiers import WorkerId
from caravel.worker.data.clock import Clock

logger = logging.getLogger(__name__)

# Silence is counted in ticks, so a stall of this process counts as one tick at most.
TICK_INTERVAL_S = 0.25
# It outlasts five consecutive retransmissions by TCP.
SILENT_TICK_LIMIT = 28
SUSPECTED_SILENT_TICK_LIMIT = 2  # Any message ends the suspicion, so one keepalive must arrive.
SUSPICION_DURATION_S = 60.0
# For this time, fetches from a lost source fail at once.
LOSS_DURATION_S = 2.0


def _add_expiring(
    expiry_times: dict[WorkerId, float], sources: Iterable[WorkerId], now: float, duration_s: float
) -> None:
    for source in sources:
        expiry_times.pop(source, None)
        expiry_times[source] = now + duration_s
    while expiry_times and expiry_times[oldest := next(iter(expiry_times))] <= now:
        del expiry_times[oldest]


class SourceMonitor:
    def __init__(self, clock: Clock, on_silence: Callable[[WorkerId], None]) -> None:
        self.transfer_counts: dict[WorkerId, int] = {}  # Of open transfers.
        self._clock = clock
        self._on_silence = on_silence
        self._silent_tick_counts: dict[WorkerId, int] = {}
        self._suspected_until: dict[WorkerId, float] = {}
        self._lost_until: dict[WorkerId, float] = {}
        self._announced_until: dict[WorkerId, float] = {}
        self._is_ticking = False

    def add_transfer(self, source: WorkerId) -> None:
        self.transfer_counts[source] = self.transfer_counts.get(source, 0) + 1
        if not self._is_ticking:
            self._is_ticking = True
            self._clock.call_later(TICK_INTERVAL_S, self._count_silence)

    def remove_transfer(self, source: WorkerId) -> None:
        self.transfer_counts[source] -= 1
        if not self.transfer_counts[source]:
            del self.transfer_counts[source]
            self._silent_tick_counts.pop(source, None)

    def record_activity(self, source: WorkerId) -> None:
        self._silent_tick_counts.pop(source, None)
        self._suspected_until.pop(source, None)

    def suspect_sources(self, sources: list[WorkerId], are_lost: bool = False) -> None:
        """`are_lost` counts once per source, or its repeats could hide a reachable source."""
        now = self._clock.get_time()
        _add_expiring(self._suspected_until, sources, now, SUSPICION_DURATION_S)
        if are_lost:
            sources = [item for item in sources if self._announced_until.get(item, now) <= now]
            _add_expiring(self._announced_until, sources, now, SUSPICION_DURATION_S)
            _add_expiring(self._lost_until, sources, now, LOSS_DURATION_S)

    def record_loss(self, source: WorkerId, reason: str) -> None:
        logger.info("cannot fetch from worker=%s: %s", source, reason)
        _add_expiring(self._lost_until, [source], self._clock.get_time(), LOSS_DURATION_S)
        self.suspect_sources([source])

    def clear_loss(self, holder: WorkerId) -> None:
        self._lost_until.pop(holder, None)

    def is_lost(self, source: WorkerId) -> bool:
        return source in self._lost_until and self._clock.get_time() < self._lost_until[source]

    def is_suspected(self, source: WorkerId) -> bool:
        expiry_time = self._suspected_until.get(source)
        return expiry_time is not None and self._clock.get_time() < expiry_time

    def _count_silence(self) -> None:
        self._is_ticking = bool(self.transfer_counts)
        if self._is_ticking:
            self._clock.call_later(TICK_INTERVAL_S, self._count_silence)
        for source in list(self.transfer_counts):
            count = self._silent_tick_counts[source] = self._silent_tick_counts.get(source, 0) + 1
            limit = SUSPECTED_SILENT_TICK_LIMIT if self.is_suspected(source) else SILENT_TICK_LIMIT
            if count >= limit:
                self.record_loss(source, f"silent for {count * TICK_INTERVAL_S} s")
                self._on_silence(source)
