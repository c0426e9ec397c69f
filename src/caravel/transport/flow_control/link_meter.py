"""Estimates the rate and the latency of a link from its transfers."""

from collections import deque

from caravel.protocol.limits import MIB

INITIAL_LINK_RATE = 5e8
_SAMPLE_COUNT = 32
_FIRST_SAMPLE_INTERVAL_S = 0.03
# Whole frames are counted, so a shorter interval would often overestimate the rate.
_SAMPLE_INTERVAL_S = 0.2
_MIN_SAMPLE_SIZE = 1 * MIB
# Busy sources make most samples worse than the link, and bursts make a few better.
_QUANTILE = 0.2
_PEAK_INTERVAL_S = 0.1
_PEAK_INTERVAL_COUNT = 4


class PeakRate:
    """The best rate of the last few intervals of transfers, which peers may have limited."""

    def __init__(self) -> None:
        self.rate = 0  # Bytes per second, or 0 until it is measured.
        self._rates: deque[int] = deque(maxlen=_PEAK_INTERVAL_COUNT)
        self._size, self._duration_s = 0, 0.0

    def add_sample(self, size: int, duration_s: float) -> None:
        self._size += size
        self._duration_s += duration_s
        if self._duration_s >= _PEAK_INTERVAL_S:
            self._add_rate(int(self._size / self._duration_s))

    def reset_rate(self, rate: int) -> None:
        self._rates.clear()
        self._add_rate(rate)

    def _add_rate(self, rate: int) -> None:
        self._rates.append(rate)
        self.rate, self._size, self._duration_s = max(self._rates), 0, 0.0


class LinkMeter:
    def __init__(self) -> None:
        self.rate = INITIAL_LINK_RATE  # Bytes per second.
        self.latency_s = 0.0  # The median time from a request to the start of its answer.
        self.delivered_size = 0
        self.peak = PeakRate()
        self._rates: deque[float] = deque(maxlen=_SAMPLE_COUNT)
        self._latencies_s: deque[float] = deque(maxlen=_SAMPLE_COUNT)
        self._sample_start: tuple[float, int] | None = None

    def record_latency(self, latency_s: float) -> None:
        self._latencies_s.append(latency_s)
        self.latency_s = sorted(self._latencies_s)[(len(self._latencies_s) - 1) // 2]

    def has_rate_sample(self) -> bool:
        return bool(self._rates)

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
                self._rates.append(size / duration_s)
                self.rate = sorted(self._rates, reverse=True)[int(_QUANTILE * len(self._rates))]
                self.peak.add_sample(size, duration_s)
        self._sample_start = (now, self.delivered_size) if is_busy else None
