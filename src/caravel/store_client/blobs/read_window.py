"""Bounds the chunks that one reader has in flight from all shards.

Many replicas together are faster than the reader's link. Their excess would wait in front of it,
and so would the replies to the reader's submissions. See journal/striped-outputs.md.
"""

import asyncio
import contextlib
import heapq
import itertools
import math
from collections.abc import AsyncIterator, Iterator

from caravel.protocol.identifiers import RunId
from caravel.store_client.blobs.download import SizeRecorder

# Chunks in flight together share the link, so only a small window shows the lowest latency.
PROBE_CHUNK_COUNT = 2
_PROBE_INTERVAL_S = 10.0
MIN_CHUNK_COUNT = 3
MAX_CHUNK_COUNT = 128
# The link has a queue if even the fastest chunk of a round exceeds the lowest latency by these.
_QUEUE_SHARE = 0.25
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
        # A heap per run, by chunk index. The run of the next turn comes first.
        self._waiters: dict[RunId, list[tuple[int, int, asyncio.Future[None]]]] = {}
        self._sequence_numbers = itertools.count()
        # Since the last probe: the largest chunk, and the lowest latency of one of that size.
        self._max_size, self._min_latency_s = 0, 0.0
        self._round_latencies_s: list[float] = []

    @contextlib.asynccontextmanager
    async def reserve_chunk(
        self, run_id: RunId, chunk_indices: Iterator[int]
    ) -> AsyncIterator[SizeRecorder]:
        """Blobs advance together by their `chunk_indices`, so that many replicas share the work."""
        loop = asyncio.get_running_loop()
        if loop.time() > self._next_probe_time:
            self._next_probe_time = loop.time() + _PROBE_INTERVAL_S
            self.chunk_count, self._max_size = PROBE_CHUNK_COUNT, 0
        slot = loop.create_future()
        entry = next(chunk_indices), next(self._sequence_numbers), slot
        heapq.heappush(self._waiters.setdefault(run_id, []), entry)
        self._admit_waiters()
        timer = None
        try:
            await slot
            expiry_s = max(_EXPIRY_FACTOR * self._min_latency_s, MIN_EXPIRY_S)
            timer, start_time = loop.call_later(expiry_s, self._release_slot, slot), loop.time()
            yield lambda size: self.record_chunk(size, loop.time() - start_time)
        finally:
            if timer is not None:
                timer.cancel()
            self._release_slot(slot)

    def record_chunk(self, size: int, latency_s: float) -> None:
        # Beside a blob's short last chunk, all others would seem to have waited in a queue.
        if size > self._max_size or (size == self._max_size and latency_s < self._min_latency_s):
            self._max_size, self._min_latency_s = size, latency_s
        self._round_latencies_s.append(latency_s)
        if len(self._round_latencies_s) < self.chunk_count:
            return
        # A slow replica delays only its own chunks, and a queue delays all.
        queue_s = min(self._round_latencies_s) - self._min_latency_s
        max_queue_s = _QUEUE_SHARE * self._min_latency_s + _QUEUE_MARGIN_S
        if queue_s > max_queue_s:
            self.chunk_count = max(self.chunk_count * 3 // 4, MIN_CHUNK_COUNT)
        elif self._waiters and queue_s < max_queue_s / 2:
            self.chunk_count = min(max(self.chunk_count * 3 // 2, MIN_CHUNK_COUNT), MAX_CHUNK_COUNT)
        self._round_latencies_s.clear()

    def _release_slot(self, slot: asyncio.Future[None]) -> None:
        self._slots.discard(slot)
        self._admit_waiters()

    def _admit_waiters(self) -> None:
        while self._waiters and len(self._slots) < self.chunk_count:
            queue = self._waiters.pop(run_id := next(iter(self._waiters)))
            if not (slot := heapq.heappop(queue)[2]).cancelled():
                self._slots.add(slot)
                slot.set_result(None)
            if queue:
                self._waiters[run_id] = queue
