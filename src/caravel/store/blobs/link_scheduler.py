"""Decides which senders may use a replica's inbound link.

The bytes in flight are bounded, so they fill no queue in which a commit would wait or be dropped.
"""

import asyncio
import bisect
import contextlib
import dataclasses
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterator

from caravel.protocol import limits

# The bytes in flight are those that arrive in this time, which therefore bounds the link's queue.
WINDOW_DURATION_S = 0.01
_MIN_WINDOW_SIZE = 4 * limits.MIB
# Senders with a shorter round trip need this part of it and no urgent window. More causes losses.
_NEAR_ROUND_TRIP_S = 0.0003
_NEAR_WINDOW_DIVISOR = 6
# From this round trip on, bytes are in flight for long without being in a queue.
_DISTANT_ROUND_TRIP_S = 0.0075
_MAX_WINDOW_SIZE = 12 * limits.MIB
# Senders on busy links answer grants late, so more may be granted while this link has no queue.
_EXTRA_WINDOW_STEP_SIZE = 512 * limits.KIB
_MAX_EXTRA_WINDOW_SIZE = 32 * limits.MIB
_INITIAL_RATE = 200e6
_RATE_INTERVAL_S = 0.02
_RATE_DECAY = 0.9
# A run's transfers are due when a link of this rate would finish them, so small runs go first.
# It must be below a run's real share, or that run's transfers become overdue and precede them.
_NOMINAL_RATE = 1e6
# A run's first bytes, which are due within this time, have a window beyond the shared one.
_URGENT_DELAY_S = 6.0
_URGENT_WINDOW_SIZE = 6 * limits.MIB
_MAX_UPLOAD_DELAY_S = 300.0
_BACKGROUND_DELAY_S = 2 * _MAX_UPLOAD_DELAY_S
_OVERDUE_REPAIR_DELAY_S = 100.0
# A grant that is still unused after this time does not count: its sender is slow or paused.
_GRANT_TIMEOUT_S = 0.1
_MIN_GRANT_SIZE = 128 * limits.KIB


@dataclasses.dataclass(eq=False, slots=True)
class Flow:
    """An inbound transfer. `on_grant` gets the total size that the sender may have sent."""

    deadline: float
    available_size: int  # What the sender has so far.
    on_grant: Callable[[int], None]
    min_round_trip_s: float = 0.0
    is_urgent: bool = False
    granted_size: int = 0
    received_size: int = 0
    grants: deque[tuple[int, float]] = dataclasses.field(default_factory=deque)  # (end, time)

    @property
    def is_distant(self) -> bool:
        return self.min_round_trip_s >= _DISTANT_ROUND_TRIP_S

    @property
    def is_near(self) -> bool:
        return self.min_round_trip_s < _NEAR_ROUND_TRIP_S


class LinkScheduler:
    def __init__(self) -> None:
        self.is_window_full = asyncio.Event()
        self._extra_window_size = 0
        self._flows: list[Flow] = []  # In deadline order.
        self._granted_flows: set[Flow] = set()
        self._group_deadlines: dict[bytes, float] = {}  # Least recently used first.
        self._unwritten_size = 0
        self._rate = _INITIAL_RATE
        self._interval_start_time, self._interval_size = 0.0, 0
        self._timer: asyncio.Handle | None = None

    def compute_deadline(self, group_id: bytes, size: int, is_background: bool) -> float:
        now, deadlines = asyncio.get_running_loop().time(), self._group_deadlines
        if is_background:
            return now + _BACKGROUND_DELAY_S
        while deadlines and deadlines[oldest_id := next(iter(deadlines))] < now:
            del deadlines[oldest_id]
        start_time = max(now, deadlines.pop(group_id, now))
        deadlines[group_id] = min(start_time + size / _NOMINAL_RATE, now + _MAX_UPLOAD_DELAY_S)
        return deadlines[group_id]

    @contextlib.contextmanager
    def open_flow(self, flow: Flow) -> Iterator[None]:
        if not self._flows:
            self._extra_window_size //= 2
            self._interval_start_time, self._interval_size = time.monotonic(), 0
        flow.is_urgent = flow.deadline <= asyncio.get_running_loop().time() + _URGENT_DELAY_S
        bisect.insort(self._flows, flow, key=lambda item: item.deadline)
        self.send_grants()
        try:
            yield
        finally:
            self._flows.remove(flow)
            self._granted_flows.discard(flow)
            self.send_grants()

    @contextlib.asynccontextmanager
    async def reserve_link(self, due_time: float, size: int) -> AsyncIterator[None]:
        """Wait until a repair may request `size` bytes. From `due_time`, large runs yield."""
        is_granted = asyncio.Event()

        def take_whole_size(_: int) -> None:
            flow.granted_size = size
            is_granted.set()

        for delay_s, timeout_at in (_BACKGROUND_DELAY_S, due_time), (_OVERDUE_REPAIR_DELAY_S, None):
            flow = Flow(asyncio.get_running_loop().time() + delay_s, size, take_whole_size)
            with self.open_flow(flow):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout_at(timeout_at):
                        await is_granted.wait()
                if is_granted.is_set():
                    yield
                    return

    def record_arrival(self, flow: Flow, size: int) -> None:
        self._interval_size += size
        if (duration_s := time.monotonic() - self._interval_start_time) >= _RATE_INTERVAL_S:
            self._rate = max(self._interval_size / duration_s, _RATE_DECAY * self._rate)
            self._interval_start_time, self._interval_size = time.monotonic(), 0
        flow.received_size += size
        while flow.grants and flow.grants[0][0] <= flow.received_size:
            flow.grants.popleft()
        if not flow.grants:
            self._granted_flows.discard(flow)
        self.send_grants()

    def add_unwritten_size(self, size: int) -> None:
        """Count bytes that wait for storage. With a slow disk, the order still is this class's."""
        was_full = self._unwritten_size >= limits.MAX_UNWRITTEN_BLOB_SIZE
        self._unwritten_size += size
        if was_full:
            self.send_grants()

    def adjust_window(self, has_queue: bool) -> None:
        self.is_window_full.clear()
        grown_size = min(self._extra_window_size + _EXTRA_WINDOW_STEP_SIZE, _MAX_EXTRA_WINDOW_SIZE)
        self._extra_window_size = self._extra_window_size // 2 if has_queue else grown_size
        self.send_grants()

    def send_grants(self) -> None:
        if not self._flows or self._unwritten_size >= limits.MAX_UNWRITTEN_BLOB_SIZE:
            return
        loop = asyncio.get_running_loop()
        now = loop.time()
        min_window_size = _MIN_WINDOW_SIZE // (
            _NEAR_WINDOW_DIVISOR if self._flows[0].is_near else 1
        )
        window_size = max(int(self._rate * WINDOW_DURATION_S), min_window_size)
        window_size = min(window_size, _MAX_WINDOW_SIZE) + self._extra_window_size
        free_size = window_size - sum(
            flow.granted_size - flow.received_size
            for flow in self._granted_flows
            if flow.grants[0][1] > now - _GRANT_TIMEOUT_S and not flow.is_distant
        )
        for flow in self._flows:
            urgent_size = _URGENT_WINDOW_SIZE * (flow.is_urgent and not flow.is_near)
            if free_size + urgent_size < _MIN_GRANT_SIZE:
                self.is_window_full.set()
                self._timer = self._timer or loop.call_later(_GRANT_TIMEOUT_S, self._handle_timer)
                return
            # One sender may be unable to fill the link, so it leaves a part to the next.
            end = min(flow.received_size + window_size * 3 // 4, flow.granted_size + free_size)
            end += urgent_size
            if flow.is_distant:
                end = max(end, flow.received_size + _MAX_WINDOW_SIZE // 2)
            end = min(end, flow.available_size)
            if end < flow.available_size:
                self.is_window_full.set()
            size = end - flow.granted_size
            if size >= _MIN_GRANT_SIZE or (size > 0 and end == flow.available_size):
                free_size -= size
                flow.granted_size = end
                flow.grants.append((end, now))
                self._granted_flows.add(flow)
                flow.on_grant(end)

    def _handle_timer(self) -> None:
        self._timer = None
        self.send_grants()
