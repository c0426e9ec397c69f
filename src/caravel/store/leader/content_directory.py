"""Knows which workers have a popular blob, so that only the first few read it from the store."""

import dataclasses
import itertools
import random
import time
from collections import OrderedDict

from caravel.protocol.content_messages import (
    MAX_STORE_READER_COUNT,
    ContentKey,
    ContentLocation,
    ContentRead,
    LocateContent,
)
from caravel.protocol.limits import MAX_HEAP_OBJECT_SIZE
from caravel.store.leader.sessions import WorkerGroup, WorkerSession

# After this time a reader may be stalled, and another one is admitted.
READ_LEASE_S = 5.0
_MAX_ENTRY_COUNT = 16_384


@dataclasses.dataclass(slots=True)
class _Entry:
    size: int = 0
    holders: list[WorkerSession] = dataclasses.field(default_factory=list)
    lease_ends: dict[WorkerSession, float] = dataclasses.field(default_factory=dict)
    waiters: dict[WorkerSession, None] = dataclasses.field(default_factory=dict)


class ContentDirectory:
    """A holder is the root of a tree of relays. Workers of different pools exchange no data."""

    def __init__(self) -> None:
        self._entries = OrderedDict[tuple[WorkerGroup, ContentKey], _Entry]()

    def handle_message(self, session: WorkerSession, message: LocateContent | ContentRead) -> None:
        entry = self._track_entry(session.group, message.key)
        if isinstance(message, LocateContent):
            entry.holders = [
                item
                for item in entry.holders
                if item is not session and item.registration.worker_id != message.failed_holder
            ]
            _send_location(entry, session, message.key)
            return
        entry.lease_ends.pop(session, None)
        entry.waiters.pop(session, None)
        if message.size:
            entry.size = message.size
            entry.holders = [*dict.fromkeys([session, *entry.holders])][:MAX_STORE_READER_COUNT]
        for waiter in list(itertools.islice(entry.waiters, None if message.size else 1)):
            _send_location(entry, waiter, message.key)

    def _track_entry(self, group: WorkerGroup, key: ContentKey) -> _Entry:
        entry = self._entries.pop((group, key), None) or _Entry()
        self._entries[group, key] = entry
        if len(self._entries) > _MAX_ENTRY_COUNT:
            self._entries.popitem(last=False)
        return entry


def _send_location(entry: _Entry, session: WorkerSession, key: ContentKey) -> None:
    now, location = time.monotonic(), ContentLocation(key)
    entry.waiters.pop(session, None)
    entry.lease_ends = {
        reader: lease_end
        for reader, lease_end in entry.lease_ends.items()
        if reader is not session and reader.is_available and lease_end > now
    }
    if 0 < entry.size <= MAX_HEAP_OBJECT_SIZE:
        pass  # Workers keep such a blob by run, so none can serve it.
    elif holders := [item for item in entry.holders if item.is_available and not item.is_probed]:
        location.holder, location.size = random.choice(holders).registration.worker_id, entry.size
    elif len(entry.lease_ends) < MAX_STORE_READER_COUNT:
        entry.lease_ends[session] = now + READ_LEASE_S
    else:
        entry.waiters[session], location.is_pending = None, True
    session.connection.send(location)
