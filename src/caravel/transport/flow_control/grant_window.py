"""Selects the inbound transfers that may receive bytes now: the most urgent that fill the link."""

import heapq
from bisect import bisect_left, insort
from collections.abc import Hashable, Iterator
from typing import Generic, Protocol, TypeVar

from caravel.protocol.transfer_limits import MAX_FLOW_COUNT_PER_WINDOW, MAX_SELECTED_FLOW_COUNT
from caravel.transport.flow_control.link_budget import LinkBudget
from caravel.transport.flow_control.link_meter import LinkMeter

# Each grant wakes its sender, so a transfer gets a new one only after this part of a window.
_GRANTS_PER_WINDOW = 3
# Flows whose due times differ by less may keep sharing a budget that admits them all.
_MIN_URGENT_LEAD_S = 1.0


class InboundFlow(Protocol):
    """Only `unreceived_size` may change while the flow is in a window."""

    due_at: float
    sequence_number: int
    unreceived_size: int

    @property
    def queue_key(self) -> Hashable:
        """Flows with equal keys share one window, as their sender is their common limit."""


FlowT = TypeVar("FlowT", bound=InboundFlow)


class GrantWindow(Generic[FlowT]):
    def __init__(self, meter: LinkMeter) -> None:
        self.budget = LinkBudget(meter)
        self._meter = meter
        self._queues: dict[Hashable, list[tuple[float, int, FlowT]]] = {}  # Each is sorted.
        self._heads: list[tuple[float, int, FlowT]] = []  # The first entry of each queue, sorted.
        self._size_at_selection = 0

    def __iter__(self) -> Iterator[FlowT]:
        return (flow for queue in self._queues.values() for _, _, flow in queue)

    def add_flow(self, flow: FlowT) -> None:
        entry = flow.due_at, flow.sequence_number, flow
        queue = self._queues.setdefault(flow.queue_key, [])
        insort(queue, entry)
        if queue[0] is entry:
            if len(queue) > 1:
                del self._heads[bisect_left(self._heads, queue[1])]
            insort(self._heads, entry)

    def remove_flow(self, flow: FlowT) -> None:
        entry, queue = (flow.due_at, flow.sequence_number, flow), self._queues[flow.queue_key]
        index = bisect_left(queue, entry)
        del queue[index]
        if not index:
            del self._heads[bisect_left(self._heads, entry)]
            if queue:
                insort(self._heads, queue[0])
            else:
                del self._queues[flow.queue_key]

    def record_arrival(self, size: int) -> bool:
        """Return whether enough has arrived since the last selection for another."""
        self._meter.delivered_size += size
        arrived_size = self._meter.delivered_size - self._size_at_selection
        return arrived_size * _GRANTS_PER_WINDOW >= self.budget.window_size

    def needs_timer(self) -> bool:
        """Return whether a selection must follow after `budget.window_s` without an arrival."""
        return self.budget.is_exhausted or self._meter.delivered_size > self._size_at_selection

    def compute_grant(self, received_size: int, granted_size: int, available_size: int) -> int:
        """Return the offset up to which a selected flow's sender may send."""
        window_size = self.budget.window_size
        end = min(received_size + window_size, available_size)
        is_due = end == available_size or (end - granted_size) * _GRANTS_PER_WINDOW >= window_size
        return max(end, granted_size) if is_due else granted_size

    def select_flows(self, now: float) -> list[FlowT]:
        """Return the flows that may each have a window in flight, most urgent first."""
        self._size_at_selection = self._meter.delivered_size
        total_size = free_size = self.budget.compute_size(now)
        size, heads = self.budget.window_size, self._heads
        min_charge = size // MAX_FLOW_COUNT_PER_WINDOW + 1
        selected: list[FlowT] = []
        # A lazy merge of the queues: (entry, its index in its queue, its queue's free bytes).
        candidates, head_index = [(entry, 0, size) for entry in heads[:1]], 1
        while candidates and free_size > 0 and len(selected) < MAX_SELECTED_FLOW_COUNT:
            (_, _, flow), index, queue_size = heapq.heappop(candidates)
            selected.append(flow)
            charge = min(max(flow.unreceived_size, min_charge), queue_size)
            free_size -= charge
            queue = self._queues[flow.queue_key]
            if charge < queue_size and index + 1 < len(queue):
                heapq.heappush(candidates, (queue[index + 1], index + 1, queue_size - charge))
            if not index and head_index < len(heads):
                heapq.heappush(candidates, (heads[head_index], 0, size))
                head_index += 1
        is_exhausted = bool(candidates) and free_size <= 0
        lead_s = selected[-1].due_at - selected[0].due_at if selected else 0.0
        self.budget.record_demand(total_size - free_size, is_exhausted, lead_s > _MIN_URGENT_LEAD_S)
        return selected
