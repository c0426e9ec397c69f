"""The holder's record of who supplies each reader of an object, without I/O."""

from collections import Counter, deque

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.tasks import OutputReference
from caravel.protocol.transfer_limits import (
    MAX_FAILED_RELAY_COUNT,
    MAX_FAN_OUT_OBJECT_SIZE,
    MIN_FAN_OUT_RELAY_COUNT,
)

# Positions among the earlier readers, which end first and are mostly in distinct subtrees.
_SECOND_SOURCE_SHARES = 0.27, 0.58, 0.83


def is_relayed_in_fan_out(output: OutputReference) -> bool:
    """A redirect would cost the holder of a small output nearly as much as a copy."""
    is_small = output.size < MAX_FAN_OUT_OBJECT_SIZE
    return is_small and output.reader_count >= MIN_FAN_OUT_RELAY_COUNT**2


class RelayTree:
    """A balanced tree whose root, None, is the holder. A reader needs one redirect to join it.

    Only a leaf moves to another subtree, so a reader's depth exceeds that of its parent.
    """

    __slots__ = (
        "_arity",
        "_available_parents",
        "_child_counts",
        "_depths",
        "_failed_relays",
        "_parents",
        "_readers",
    )

    def __init__(self, arity: int) -> None:
        self._arity = arity
        self._parents: dict[WorkerId, WorkerId | None] = {}
        self._readers: list[WorkerId] = []  # In the order of their first requests.
        self._depths: dict[WorkerId | None, int] = {None: -1}
        self._child_counts: Counter[WorkerId | None] = Counter()
        self._available_parents: deque[WorkerId | None] = deque([None] * arity)
        self._failed_relays: set[WorkerId] = set()

    def select_relay(self, reader: WorkerId, failed_relays: list[WorkerId]) -> WorkerId | None:
        """Return the worker that `reader` should ask, or None if the holder serves it."""
        self._failed_relays.update(failed_relays)
        self._failed_relays.discard(reader)
        is_new = reader not in self._parents
        parent = self._parents.get(reader)
        if not is_new:
            self._child_counts[parent] -= 1
        if len(failed_relays) >= MAX_FAILED_RELAY_COUNT:
            parent = None
        elif is_new or (parent in self._failed_relays and not self._child_counts[reader]):
            parent = self._pop_available_parent(reader)
        while parent in self._failed_relays:
            parent = self._parents[parent]
        self._parents[reader] = parent
        self._depths[reader] = self._depths[parent] + 1
        self._child_counts[parent] += 1
        if is_new:
            self._readers.append(reader)
            self._available_parents += [reader] * self._arity
        return parent

    def mark_failed(self, relay: WorkerId) -> None:
        self._failed_relays.add(relay)

    def get_depth(self, reader: WorkerId) -> int:
        return self._depths[reader]

    def select_second_sources(self, reader: WorkerId) -> list[WorkerId]:
        """Return other readers from across the tree. Each is named to a few readers in all."""
        count = len(self._readers) - 1
        sources = {self._readers[int(share * count)]: None for share in _SECOND_SOURCE_SHARES}
        excluded_sources = reader, self._parents[reader]
        return [
            item
            for item in sources
            if item not in excluded_sources and item not in self._failed_relays
        ]

    def _pop_available_parent(self, reader: WorkerId) -> WorkerId | None:
        available_parents = self._available_parents
        for _ in range(len(available_parents)):
            parent = available_parents.popleft()
            if parent == reader:
                available_parents.append(parent)
            elif parent not in self._failed_relays:
                return parent
        return None
