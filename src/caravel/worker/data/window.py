"""Selects the fetches that may receive bytes now: the most urgent ones that fill the link.

More bytes in flight would wait in the network's queues, where they delay or displace commits,
heartbeats and more urgent transfers. See journal/transfer-scheduling.md.
"""

import heapq
from bisect import bisect_left, insort

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.transfer_limits import (
    MAX_FETCH_COUNT_PER_WINDOW,
    MAX_FETCH_WINDOW_COUNT,
    MAX_SELECTED_FETCH_COUNT,
    MIN_FETCH_WINDOW_SIZE,
)
from caravel.worker.data.link_meter import LinkMeter
from caravel.worker.data.object_fetch import ObjectFetch

# A window covers two round trips, and this much delay in the event loops of both ends.
_WINDOW_MARGIN_S = 0.008
# Below this share of the link's rate, the selected sources are too slow to fill the link.
_MIN_UTILIZATION = 0.8

_Entry = tuple[float, int, ObjectFetch]


class FetchWindow:
    """Each source gets at most one window. The number of windows grows while the link idles."""

    def __init__(self, meter: LinkMeter) -> None:
        self.duration_s = _WINDOW_MARGIN_S
        self.size = MIN_FETCH_WINDOW_SIZE
        self.is_full = False  # Another window would admit another fetch.
        self._meter = meter
        self._queues: dict[WorkerId | None, list[_Entry]] = {}  # By source, sorted.
        self._heads: list[_Entry] = []  # The first entry of each queue, sorted.
        self._window_count = 1
        self._interval_start = 0.0, 0

    def add_fetch(self, fetch: ObjectFetch) -> None:
        """`fetch.source` and `fetch.due_at` must not change until `remove_fetch`."""
        entry = fetch.due_at, fetch.sequence_number, fetch
        queue = self._queues.setdefault(fetch.source, [])
        insort(queue, entry)
        if queue[0] is entry:
            if len(queue) > 1:
                del self._heads[bisect_left(self._heads, queue[1])]
            insort(self._heads, entry)

    def remove_fetch(self, fetch: ObjectFetch) -> None:
        entry, queue = (fetch.due_at, fetch.sequence_number, fetch), self._queues[fetch.source]
        index = bisect_left(queue, entry)
        del queue[index]
        if not index:
            del self._heads[bisect_left(self._heads, entry)]
            if queue:
                insort(self._heads, queue[0])
            else:
                del self._queues[fetch.source]

    def list_fetches(self, source: WorkerId) -> list[ObjectFetch]:
        return [fetch for _, _, fetch in self._queues.get(source, ())]

    def select_fetches(self, now: float) -> list[ObjectFetch]:
        """Return the fetches that may each have `size` bytes in flight, most urgent first."""
        self._adapt_windows(now)
        size, heads = self.size, self._heads
        min_charge = size // MAX_FETCH_COUNT_PER_WINDOW + 1
        free_size = self._window_count * size
        selected: list[ObjectFetch] = []
        # A lazy merge of the queues: (entry, its index in its queue, its source's free bytes).
        candidates, head_index = [(entry, 0, size) for entry in heads[:1]], 1
        while candidates and free_size > 0 and len(selected) < MAX_SELECTED_FETCH_COUNT:
            (_, _, fetch), index, source_size = heapq.heappop(candidates)
            selected.append(fetch)
            charge = min(max(fetch.unreceived_size, min_charge), source_size)
            free_size -= charge
            queue = self._queues[fetch.source]
            if charge < source_size and index + 1 < len(queue):
                heapq.heappush(candidates, (queue[index + 1], index + 1, source_size - charge))
            if not index and head_index < len(heads):
                heapq.heappush(candidates, (heads[head_index], 0, size))
                head_index += 1
        self.is_full = bool(candidates) and free_size <= 0
        if free_size >= size:
            self._window_count = max(self._window_count - free_size // size, 1)
        return selected

    def _adapt_windows(self, now: float) -> None:
        meter = self._meter
        self.duration_s = _WINDOW_MARGIN_S + 2 * meter.latency_s
        self.size = max(int(meter.rate * self.duration_s), MIN_FETCH_WINDOW_SIZE)
        if self.is_full:
            start_time, start_size = self._interval_start
            if now - start_time < self.duration_s:
                return
            rate = (meter.received_size - start_size) / (now - start_time)
            step = 1 if rate < _MIN_UTILIZATION * meter.rate else -1
            self._window_count = min(max(self._window_count + step, 1), MAX_FETCH_WINDOW_COUNT)
        self._interval_start = now, meter.received_size
