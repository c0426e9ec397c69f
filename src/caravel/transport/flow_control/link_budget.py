"""How many bytes one direction of a link may have in flight.

More would wait in the network's queues, where they delay or displace commits, heartbeats and more
urgent transfers. See journal/transfer-scheduling.md.
"""

from caravel.protocol.transfer_limits import MAX_WINDOW_COUNT, MAX_WINDOW_SIZE, MIN_WINDOW_SIZE
from caravel.transport.flow_control.link_meter import LinkMeter

# A window covers this much delay in the event loops of both ends, and some of a peer's latencies:
# a new connection is slower than the link for that long.
_WINDOW_MARGIN_S = 0.008
_LATENCY_COUNT = 4
_UNMEASURED_RATE = 6e7
# Below this share of the link's rate, the selected peers are too slow to fill the link.
_MIN_UTILIZATION = 0.8


class LinkBudget:
    """One window fills the link if its peer keeps up. Windows are added while the link idles."""

    def __init__(self, meter: LinkMeter) -> None:
        self.window_s = _WINDOW_MARGIN_S
        self.window_size = MIN_WINDOW_SIZE
        self.is_exhausted = False  # Another window would admit another transfer.
        self._has_urgent_flow = False  # Fewer windows would give it more of the link.
        self._meter = meter
        self._window_count = 1
        self._interval_start = 0.0, 0

    def compute_size(self, now: float) -> int:
        meter = self._meter
        self.window_s = _WINDOW_MARGIN_S + _LATENCY_COUNT * meter.latency_s
        size = int(self.window_s * (meter.rate if meter.has_rate_sample() else _UNMEASURED_RATE))
        self.window_size = max(min(size, MAX_WINDOW_SIZE), MIN_WINDOW_SIZE)
        start_time, start_size = self._interval_start
        if not (self.is_exhausted or self._has_urgent_flow):
            self._interval_start = now, meter.delivered_size
        elif now - start_time >= self.window_s:
            rate = (meter.delivered_size - start_size) / (now - start_time)
            is_idle = rate < _MIN_UTILIZATION * meter.rate
            step = int(self.is_exhausted) if is_idle else -1 - self._window_count // 4
            self._window_count = min(max(self._window_count + step, 1), MAX_WINDOW_COUNT)
            self._interval_start = now, meter.delivered_size
        return self._window_count * self.window_size

    def record_demand(
        self, used_size: int, is_exhausted: bool, has_urgent_flow: bool = False
    ) -> None:
        self.is_exhausted, self._has_urgent_flow = is_exhausted, has_urgent_flow
        self._window_count = min(self._window_count, used_size // self.window_size + 1)
