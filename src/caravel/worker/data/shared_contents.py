"""Keeps literals and the outputs of earlier runs by content, for all runs of one user.

The store has all of them, so each can be evicted. See journal/equal-inputs.md.
"""

from collections import Counter, OrderedDict
from collections.abc import Callable

from caravel.protocol.content_messages import ContentKey
from caravel.worker.data.clock import Clock
from caravel.worker.data.objects import StoredObject

MAX_IDLE_TIME_S = 300.0


class SharedContents:
    def __init__(self, clock: Clock, remove_object: Callable[[StoredObject], None]) -> None:
        self.objects: dict[ContentKey, StoredObject] = {}
        self.idle_size = 0  # Of the objects that no run has claimed.
        self._clock = clock
        self._remove_object = remove_object
        self._claim_counts = Counter[ContentKey]()
        self._repeated_keys: set[ContentKey] = set()  # Claimed, and read by several runs.
        self._expiry_times: OrderedDict[ContentKey, float] = OrderedDict()  # Of the idle objects.
        self._is_timer_scheduled = False

    def add_claim(self, key: ContentKey) -> None:
        self._claim_counts[key] += 1
        if self._claim_counts[key] > 1 or key in self.objects:
            self._repeated_keys.add(key)
        if stored := self.objects.get(key):
            stored.is_reusable = True
            self._end_idle_time(key)

    def remove_claim(self, key: ContentKey) -> StoredObject | None:
        """Return the object if it has become idle. The caller must requeue it."""
        self._claim_counts[key] -= 1
        if self._claim_counts[key]:
            return None
        del self._claim_counts[key]
        is_repeated = key in self._repeated_keys
        self._repeated_keys.discard(key)
        if (stored := self.objects.get(key)) is None:
            return None
        stored.is_awaited, stored.is_reusable = False, is_repeated
        self.idle_size += stored.size
        self._expiry_times[key] = self._clock.get_time() + MAX_IDLE_TIME_S
        if not self._is_timer_scheduled:
            self._remove_expired_objects()
        return stored

    def is_claimed(self, key: ContentKey) -> bool:
        return key in self._claim_counts

    def discard_object(self, key: ContentKey) -> None:
        self._end_idle_time(key)
        del self.objects[key]

    def _end_idle_time(self, key: ContentKey) -> None:
        if self._expiry_times.pop(key, None) is not None:
            self.idle_size -= self.objects[key].size

    def _remove_expired_objects(self) -> None:
        self._is_timer_scheduled = False
        while self._expiry_times:
            key, expiry_time = next(iter(self._expiry_times.items()))
            if (delay_s := expiry_time - self._clock.get_time()) > 0:
                self._is_timer_scheduled = True
                self._clock.call_later(delay_s, self._remove_expired_objects)
                return
            self._remove_object(self.objects[key])
