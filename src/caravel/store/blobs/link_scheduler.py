"""Decides which senders may use a replica's inbound link.

The bytes in flight are bounded, so they fill no queue in which a commit would wait or be dropped.
"""

import asyncio
import contextlib
import dataclasses
import itertools
import time
from collections.abc import AsyncIterator, Callable, Iterator

from caravel.protocol import limits
from caravel.protocol.blob_messages import UploadBlob
from caravel.store_client.blobs.download import SizeRecorder
from caravel.transport.flow_control.grant_window import GrantWindow
from caravel.transport.flow_control.link_meter import LinkMeter

# A run's transfers are due when a link of this rate would finish them, so small runs go first.
# It must be below a run's real share, or that run's transfers become overdue and precede them.
_NOMINAL_RATE = 1e6
_MAX_UPLOAD_DELAY_S = 300.0
_BACKGROUND_DELAY_S = 2 * _MAX_UPLOAD_DELAY_S
_OVERDUE_REPAIR_DELAY_S = 100.0
_MAX_PATH_SIZE = 6 * limits.MIB


@dataclasses.dataclass(eq=False, slots=True)
class Flow:
    """An inbound transfer. `on_grant` gets the total size that the sender may have sent."""

    due_at: float
    unreceived_size: int  # Of what the sender has so far.
    on_grant: Callable[[int], None]
    min_round_trip_s: float = 0.0
    is_background: bool = False
    # A relay gets grants for bytes that it still lacks, so it forwards each without a round trip.
    total_size: int = 0
    granted_size: int = 0
    received_size: int = 0
    sequence_number: int = dataclasses.field(default_factory=itertools.count().__next__)

    @property
    def queue_key(self) -> int:
        return self.sequence_number


class LinkScheduler:
    def __init__(self) -> None:
        self._meter = LinkMeter()
        self._window = GrantWindow[Flow](self._meter)
        self._flows: set[Flow] = set()
        self._group_due_times: dict[bytes, float] = {}  # Least recently used first.
        self._unwritten_size = 0
        self._lone_grant: tuple[Flow, float] | None = None  # Until its first bytes arrive.
        self._timer: asyncio.Handle | None = None

    def compute_due_time(self, group_id: bytes, request: UploadBlob) -> float:
        now, due_times = asyncio.get_running_loop().time(), self._group_due_times
        if request.is_background:
            return now + _BACKGROUND_DELAY_S
        while due_times and due_times[oldest_id := next(iter(due_times))] < now:
            del due_times[oldest_id]
        start_time = max(now, due_times.pop(group_id, now))
        max_time = now + _MAX_UPLOAD_DELAY_S
        due_times[group_id] = min(start_time + request.blob_size / _NOMINAL_RATE, max_time)
        # This replica sees only a few blobs of a result that is spread over all shards.
        return max(due_times[group_id], min(now + request.result_size / _NOMINAL_RATE, max_time))

    def estimate_delay_s(self, size: int) -> float:
        """Return when a further upload of `size` bytes would end, if it went last."""
        size += sum([flow.unreceived_size for flow in self._flows if not flow.is_background])
        return (size + self._unwritten_size) / self._meter.rate

    @contextlib.contextmanager
    def open_flow(self, flow: Flow) -> Iterator[None]:
        self._flows.add(flow)
        self._window.add_flow(flow)
        self.send_grants()
        try:
            yield
        finally:
            self.close_flow(flow)

    def close_flow(self, flow: Flow) -> None:
        if flow in self._flows:
            self._flows.remove(flow)
            self._window.remove_flow(flow)
            self.send_grants()

    @contextlib.asynccontextmanager
    async def reserve_link(self, due_time: float, size: int) -> AsyncIterator[SizeRecorder]:
        """Wait until a repair may request `size` bytes. From `due_time`, large runs yield."""
        is_granted = asyncio.Event()
        for delay_s, timeout_at in (_BACKGROUND_DELAY_S, due_time), (_OVERDUE_REPAIR_DELAY_S, None):
            due_at = asyncio.get_running_loop().time() + delay_s
            with self.open_flow(Flow(due_at, size, lambda _: is_granted.set(), is_background=True)):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout_at(timeout_at):
                        await is_granted.wait()
                if is_granted.is_set():
                    yield self._window.record_arrival
                    return

    def record_arrival(self, flow: Flow, size: int) -> None:
        if self._lone_grant is not None and self._lone_grant[0] is flow:
            duration_s, self._lone_grant = time.monotonic() - self._lone_grant[1], None
            path_s = flow.min_round_trip_s + size / self._meter.rate
            self._meter.record_latency(max(duration_s - path_s, 0.0))
        flow.received_size += size
        flow.unreceived_size = max(flow.unreceived_size - size, 0)
        self._window.record_arrival(size)
        self.send_grants()

    def add_unwritten_size(self, size: int) -> None:
        """Count bytes that wait for storage. With a slow disk, the order still is this class's."""
        was_full = self._unwritten_size >= limits.MAX_UNWRITTEN_BLOB_SIZE
        self._unwritten_size += size
        if was_full:
            self.send_grants()

    def send_grants(self) -> None:
        now, window = time.monotonic(), self._window
        if self._unwritten_size >= limits.MAX_UNWRITTEN_BLOB_SIZE:
            self._meter.discard_sample()
            return
        self._meter.record_state(now, is_busy=bool(self._flows))
        for flow in window.select_flows(now):
            available_size = max(flow.received_size + flow.unreceived_size, flow.total_size)
            start = flow.received_size + self._compute_path_size(flow)
            end = window.compute_grant(start, flow.granted_size, available_size)
            if end > flow.granted_size:
                is_awaited = flow.unreceived_size and flow.granted_size == flow.received_size
                if len(self._flows) == 1 and is_awaited:
                    self._lone_grant = flow, now
                flow.granted_size = end
                flow.on_grant(end)
        if window.needs_timer() and self._timer is None:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(window.budget.window_s, self._handle_timer)

    def _compute_path_size(self, flow: Flow) -> int:
        """Senders' distances differ, and the bytes on a long path are in no queue."""
        return min(int(4 * flow.min_round_trip_s * self._meter.rate), _MAX_PATH_SIZE)

    def _handle_timer(self) -> None:
        self._timer = None
        self.send_grants()
