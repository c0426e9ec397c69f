"""Bounds the fetches in flight, in total and per holder."""

from collections import OrderedDict, deque
from typing import Generic, TypeVar

from caravel.protocol.identifiers import WorkerId

_Item = TypeVar("_Item")


class FetchWindow(Generic[_Item]):
    """Admits holders in round-robin order.

    Adjacent inputs of a join usually share a holder, so FIFO order would use one connection at a
    time. The limit per holder keeps a paused holder from filling the window.
    """

    def __init__(self, total_limit: int, holder_limit: int) -> None:
        self._free_count = total_limit
        self._holder_limit = holder_limit
        self._queues: dict[WorkerId | None, deque[_Item]] = {}
        self._active_counts: dict[WorkerId | None, int] = {}
        # The holders that have a queue and are below their limit.
        self._ready_holders: OrderedDict[WorkerId | None, None] = OrderedDict()

    def add_item(self, holder: WorkerId | None, item: _Item) -> None:
        self._queues.setdefault(holder, deque()).append(item)
        if self._active_counts.get(holder, 0) < self._holder_limit:
            self._ready_holders[holder] = None

    def has_admissible_item(self) -> bool:
        return bool(self._free_count and self._ready_holders)

    def admit_item(self) -> _Item:
        holder, _ = self._ready_holders.popitem(last=False)
        self._free_count -= 1
        active_count = self._active_counts[holder] = self._active_counts.get(holder, 0) + 1
        queue = self._queues[holder]
        if len(queue) == 1:
            del self._queues[holder]
        elif active_count < self._holder_limit:
            self._ready_holders[holder] = None
        return queue.popleft()

    def finish_item(self, holder: WorkerId | None) -> None:
        self._free_count += 1
        if active_count := self._active_counts.pop(holder) - 1:
            self._active_counts[holder] = active_count
        if holder in self._queues:
            self._ready_holders[holder] = None
