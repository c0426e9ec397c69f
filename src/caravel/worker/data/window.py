"""Selects the fetches that may receive bytes now: the most urgent ones that fill the link."""

import heapq
from bisect import bisect_left, insort

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.transfer_limits import (
    MAX_FETCH_COUNT_PER_WINDOW,
    MAX_SELECTED_FETCH_COUNT,
)
from caravel.worker.data.link_budget import LinkBudget
from caravel.worker.data.link_meter import LinkMeter
from caravel.worker.data.object_fetch import ObjectFetch

_Entry = tuple[float, int, ObjectFetch]


class FetchWindow:
    """Each source gets at most one window."""

    def __init__(self, meter: LinkMeter) -> None:
        self.budget = LinkBudget(meter)
        self._queues: dict[WorkerId | None, list[_Entry]] = {}  # By source, sorted.
        self._heads: list[_Entry] = []  # The first entry of each queue, sorted.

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
        """Return the fetches that may each have a window in flight, most urgent first."""
        total_size = free_size = self.budget.compute_size(now)
        size, heads = self.budget.window_size, self._heads
        min_charge = size // MAX_FETCH_COUNT_PER_WINDOW + 1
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
        self.budget.record_demand(total_size - free_size, bool(candidates) and free_size <= 0)
        return selected
