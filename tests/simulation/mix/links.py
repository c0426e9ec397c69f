"""A fluid model of full-duplex links. The most urgent transfer goes first at both ends."""

from dataclasses import dataclass, field
from operator import attrgetter

TICK_S = 0.005
RELAY_ARITY = 2
SECOND_SOURCE_PROBABILITY = 0.25  # Per tick in which a reader has spare capacity.


@dataclass(slots=True, eq=False)
class Link:
    rate: float  # Bytes per second, in each direction.
    tick: int = -1  # In which the budgets were last renewed.
    send_budget: float = 0.0
    receive_budget: float = 0.0


@dataclass(slots=True, eq=False)
class Copy:
    """One machine's copy of an output, which may be incomplete."""

    link: Link
    size: int
    received_size: float
    copies: list["Copy"]  # All of this output. The first is the holder's.
    source: "Copy | None" = None
    second_source: "Copy | None" = None
    reader_count: int = 0
    due_at: float = 0.0
    waiters: dict = field(default_factory=dict)  # Callbacks.

    @property
    def is_complete(self):
        return self.received_size >= self.size


class Links:
    def __init__(self, clock, pair_rate):
        self._clock, self._pair_size = clock, pair_rate * TICK_S
        self._transfers = {}
        self._tick = 0
        self._has_timer = False

    def start_transfer(self, copy, due_at):
        if copy.source is None:
            sources = [item for item in copy.copies if item.is_complete or item.source]
            copy.source = next((x for x in sources if x.reader_count < RELAY_ARITY), sources[0])
            copy.source.reader_count += 1
            copy.due_at, self._transfers[copy] = due_at, None
        while copy.source and due_at < copy.due_at:
            copy.due_at, copy = due_at, copy.source
        if not self._has_timer:
            self._has_timer = True
            self._clock.call_later(TICK_S, self._advance_transfers)

    def stop_transfer(self, copy):
        copy.source.reader_count -= 1
        copy.source = None
        del self._transfers[copy]

    def _advance_transfers(self):
        self._tick += 1
        random, pair_sizes = self._clock.random, {}
        for copy in sorted(self._transfers, key=attrgetter("due_at")):
            self._send_bytes(copy.source, copy, pair_sizes)
            if len(copy.copies) > 2 and copy.link.receive_budget:
                has_sent = copy.second_source and self._send_bytes(
                    copy.second_source, copy, pair_sizes
                )
                if not has_sent and random.random() < SECOND_SOURCE_PROBABILITY:
                    copy.second_source = random.choice(copy.copies)
            if copy.is_complete:
                self.stop_transfer(copy)
                self._clock.call_later(0, self._notify_waiters, copy)
        self._has_timer = bool(self._transfers)
        if self._has_timer:
            self._clock.call_later(TICK_S, self._advance_transfers)

    def _send_bytes(self, source, copy, pair_sizes):
        sender, receiver = pair = source.link, copy.link
        for link in pair:
            if link.tick != self._tick:
                link.tick = self._tick
                link.send_budget = link.receive_budget = link.rate * TICK_S
        if not (sender.send_budget and receiver.receive_budget):
            return False
        pair_size = pair_sizes.get(pair, self._pair_size)
        available_size = source.received_size - copy.received_size
        size = min(available_size, sender.send_budget, receiver.receive_budget, pair_size)
        if size <= 0:
            return False
        pair_sizes[pair] = pair_size - size
        sender.send_budget -= size
        receiver.receive_budget -= size
        is_level = size == available_size  # A sum could round to just below the size.
        copy.received_size = source.received_size if is_level else copy.received_size + size
        return True

    def _notify_waiters(self, copy):
        waiters, copy.waiters = copy.waiters, {}
        for callback in waiters.values():
            callback()
