"""Holds back a frame while more urgent ones, which the kernel has accepted, fill the link."""

import math
from typing import Protocol

from caravel.transport.flow_control.link_budget import LinkBudget
from caravel.transport.flow_control.link_meter import LinkMeter


class SendQueue(Protocol):
    def get_queued_size(self) -> int:
        """Return the bytes that were sent, and that the peer's kernel has not acknowledged."""


class SendWindow:
    def __init__(self, receive_meter: LinkMeter) -> None:
        self._receive_meter = receive_meter
        self.meter = LinkMeter()
        self.budget = LinkBudget(self.meter)
        # The due time of each queue's last frame, and an upper bound of its size.
        self._queues: dict[SendQueue, tuple[float, int]] = {}

    def add_frame(self, queue: SendQueue, due_at: float, size: int) -> None:
        self._queues[queue] = due_at, self._queues.get(queue, (0, 0))[1] + size

    def remove_queue(self, queue: SendQueue) -> None:
        self._queues.pop(queue, None)

    def admit_frame(self, queue: SendQueue, due_at: float, now: float) -> bool:
        """The reader's grant, not this window, bounds what `queue` itself holds."""
        self._measure_queues(now)
        self.meter.latency_s = self._receive_meter.latency_s
        budget_size, used_size = self.budget.compute_size(now), self._sum_sizes(due_at, queue)
        if used_size >= budget_size:
            self.budget.record_demand(used_size, is_exhausted=True)
        return used_size < budget_size

    def record_idle(self) -> None:
        """No frame waits for admission."""
        self.budget.record_demand(self._sum_sizes(math.inf), is_exhausted=False)

    def _measure_queues(self, now: float) -> None:
        for queue, (due_at, previous_size) in list(self._queues.items()):
            size = min(queue.get_queued_size(), previous_size)
            self.meter.delivered_size += previous_size - size
            if size:
                self._queues[queue] = due_at, size
            else:
                del self._queues[queue]
        if self._queues or self.budget.is_exhausted:
            self.meter.record_state(now, is_busy=True)
        else:  # The link has been idle for an unknown time.
            self.meter.discard_sample()

    def _sum_sizes(self, max_due_at: float, excluded_queue: SendQueue | None = None) -> int:
        window_size = self.budget.window_size
        return sum(
            min(size, window_size)
            for queue, (due_at, size) in self._queues.items()
            if due_at <= max_due_at and queue is not excluded_queue
        )
