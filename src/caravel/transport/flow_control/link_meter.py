"""Estimates the rate and the latency of a link from its transfers."""

from collections import deque
from collections.abc import Collection

from caravel.protocol.limits import MIB

INITIAL_LINK_RATE = 5e8
_SAMPLE_COUNT = 32
_FIRST_SAMPLE_INTERVAL_S = 0.03
# Whole frames are counted, so a shorter interval would often overestimate the rate.
_SAMPLE_INTERVAL_S = 0.2
_MIN_SAMPLE_SIZE = 1 * MIB
# Busy sources make most samples worse than the link, and bursts make a few better.
_QUANTILE = 0.2
# A worker with a slow link gets no tasks, and so no samples. It is tried again once they expire.
RECENT_SAMPLE_AGE_S = 30.0
MIN_RECENT_SAMPLE_COUNT = 4


def _estimate_rate(rates: Collection[float]) -> float:
    return sorted(rates, reverse=True)[int(_QUANTILE * len(rates))]


class LinkMeter:
    def __init__(self) -> None:
        self.rate = INITIAL_LINK_RATE  # Bytes per second.
        self.latency_s = 0.0  # The median time from a request to the start of its answer.
        self.delivered_size = 0
        self._rates: deque[float] = deque(maxlen=_SAMPLE_COUNT)
        self._sample_times: deque[float] = deque(maxlen=_SAMPLE_COUNT)  # Of `_rates`.
        self._recent_rate, self._recent_rate_expiry_time = 0, 0.0
        self._latencies_s: deque[float] = deque(maxlen=_SAMPLE_COUNT)
        self._sample_start: tuple[float, int] | None = None

    def record_latency(self, latency_s: float) -> None:
        self._latencies_s.append(latency_s)
        self.latency_s = sorted(self._latencies_s)[(len(self._latencies_s) - 1) // 2]

    def has_rate_sample(self) -> bool:
        return bool(self._rates)

    def get_recent_rate(self, now: float) -> int:
        """Return the rate of the recent samples, or 0 once too few of them are recent."""
        return self._recent_rate if now < self._recent_rate_expiry_time else 0

    def discard_sample(self) -> None:
        self._sample_start = None

    def record_state(self, now: float, is_busy: bool) -> None:
        """A sample covers only time in which transfers were open throughout."""
        if self._sample_start is not None:
            start_time, start_size = self._sample_start
            duration_s, size = now - start_time, self.delivered_size - start_size
            interval_s = min(_FIRST_SAMPLE_INTERVAL_S * (1 + len(self._rates)), _SAMPLE_INTERVAL_S)
            if is_busy and (duration_s < interval_s or size < _MIN_SAMPLE_SIZE):
                return
            if size >= _MIN_SAMPLE_SIZE and duration_s > 0:
                self._add_rate_sample(now, size / duration_s)
        self._sample_start = (now, self.delivered_size) if is_busy else None

    def _add_rate_sample(self, now: float, rate: float) -> None:
        self._rates.append(rate)
        self._sample_times.append(now)
        self.rate = _estimate_rate(self._rates)
        recent_count = sum([now - time < RECENT_SAMPLE_AGE_S for time in self._sample_times])
        if recent_count >= MIN_RECENT_SAMPLE_COUNT:
            self._recent_rate = int(_estimate_rate(list(self._rates)[-recent_count:]))
            sampled_at = self._sample_times[-MIN_RECENT_SAMPLE_COUNT]
            self._recent_rate_expiry_time = sampled_at + RECENT_SAMPLE_AGE_S
