"""Bounds the chunks that one reader has in flight from all shards.

Many replicas together are faster than the reader's link. Their excess would wait in front of it,
and so would the replies to the reader's submissions. See journal/striped-outputs.md.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import AsyncIterator

from caravel.protocol.identifiers import RunId

# Chunks in flight together share the link, so only a small window shows the lowest latency.
PROBE_CHUNK_COUNT = 2
_PROBE_INTERVAL_S = 10.0
MIN_CHUNK_COUNT = 4
MAX_CHUNK_COUNT = 128
# The link has a queue if even the fastest chunk of a round exceeds the lowest latency by these.
_QUEUE_FACTOR = 1.5
_QUEUE_MARGIN_S = 0.01
# A chunk that is this late waits for its replica, not for the link, and so frees its slot.
_EXPIRY_FACTOR = 8
MIN_EXPIRY_S = 0.25


class ReadWindow:
    """Shrinks while the link has a queue, and grows otherwise. Runs take turns."""

    def __init__(self) -> None:
        self.chunk_count = PROBE_CHUNK_COUNT
        self._next_probe_time = -math.inf
        self._slots: set[asyncio.Future[None]] = set()
        self._waiters: dict[RunId, deque[asyncio.Future[None]]] = {}  # The next turn comes first.
        self._min_latency_s: float | None = None  # Since the last probe.
        self._round_latencies_s: list[float] = []

    @contextlib.asynccontextmanager
    async def reserve_chunk(self, run_id: RunId) -> AsyncIterator[None]:
        loop = asyncio.get_running_loop()
        if loop.time() > self._next_probe_time:
            self._next_probe_time = loop.time() + _PROBE_INTERVAL_S
            self.chunk_count, self._min_latency_s = PROBE_CHUNK_COUNT, None
        self._waiters.setdefault(run_id, deque()).append(slot := loop.create_future())
        self._admit_waiters()
        timer = None
        try:
            await slot
            expiry_s = max(_EXPIRY_FACTOR * (self._min_latency_s or 0.0), MIN_EXPIRY_S)
            timer, start_time = loop.call_later(expiry_s, self._release_slot, slot), loop.time()
            yield
            self.record_latency(loop.time() - start_time)
        finally:
            if timer is not None:
                timer.cancel()
            self._release_slot(slot)

    def record_latency(self, latency_s: float) -> None:
        min_latency_s = math.inf if self._min_latency_s is None else self._min_latency_s
        self._min_latency_s = min_latency_s = min(min_latency_s, latency_s)
        self._round_latencies_s.append(latency_s)
        if len(self._round_latencies_s) < self.chunk_count:
            return
        # A slow replica delays only its own chunks, and a queue delays all.
        if min(self._round_latencies_s) > _QUEUE_FACTOR * min_latency_s + _QUEUE_MARGIN_S:
            self.chunk_count = max(self.chunk_count * 3 // 4, MIN_CHUNK_COUNT)
        elif self._waiters:
            self.chunk_count = min(max(self.chunk_count * 3 // 2, MIN_CHUNK_COUNT), MAX_CHUNK_COUNT)
        self._round_latencies_s.clear()

    def _release_slot(self, slot: asyncio.Future[None]) -> None:
        self._slots.discard(slot)
        self._admit_waiters()

    def _admit_waiters(self) -> None:
        while self._waiters and len(self._slots) < self.chunk_count:
            queue = self._waiters.pop(run_id := next(iter(self._waiters)))
            if not (slot := queue.popleft()).cancelled():
                self._slots.add(slot)
                slot.set_result(None)
            if queue:
                self._waiters[run_id] = queue
