"""Lets concurrent runs wait for one read of a content from the store, while that advances."""

import asyncio
import contextlib
import functools
import time
from collections.abc import AsyncIterator
from typing import NamedTuple

from caravel.protocol.content_messages import ContentKey, ContentRead
from caravel.protocol.identifiers import get_shard_index
from caravel.protocol.limits import MIB
from caravel.worker.data.content_relay import ContentRelay
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import ObjectKey

# Beyond these, the shard of a read may be unreachable, and the waiting run reads from its own.
MAX_SILENCE_S = 1.0
_MIN_SIZE_PER_S = 4 * MIB


class _Read(NamedTuple):
    shard_index: int
    started_at: float
    ended: asyncio.Event


class SharedReads:
    """Each read belongs to one run, which handles its failures. Another run then takes over."""

    relay: ContentRelay

    def __init__(self, store: ObjectStore) -> None:
        self._store = store
        self._reads: dict[ContentKey, _Read] = {}
        self._due_times: dict[int, float] = {}  # By shard index, for the blobs that are arriving.

    @contextlib.asynccontextmanager
    async def acquire_read(self, key: ObjectKey, is_relayed: bool = False) -> AsyncIterator[bool]:
        """Yield whether the block must read `key`. Otherwise the object is stored, and awaited."""
        if (content_key := self._store.get_content_key(key)) is None:
            yield True
            return
        while not (is_stored := self._store.mark_awaited(key)) and content_key in self._reads:
            other = self._reads[content_key]
            due_at = max(other.started_at, self._due_times.get(other.shard_index, 0.0))
            if (timeout_s := due_at + MAX_SILENCE_S - time.monotonic()) <= 0:
                break
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    await other.ended.wait()
        if is_stored:
            yield False
            return
        read = _Read(get_shard_index(key[0]), time.monotonic(), asyncio.Event())
        if replaced_read := self._reads.get(content_key):
            replaced_read.ended.set()  # Its other waiters now wait for this read.
        self._reads[content_key] = read
        try:
            if is_relayed:
                async with self._relay_read(key, content_key) as is_needed:
                    yield is_needed
            else:
                yield True
        finally:
            read.ended.set()
            if self._reads.get(content_key) is read:
                del self._reads[content_key]

    @contextlib.asynccontextmanager
    async def _relay_read(self, key: ObjectKey, content_key: ContentKey) -> AsyncIterator[bool]:
        relay, shard_index = self.relay, get_shard_index(key[0])
        on_progress = functools.partial(self.record_first_chunk, key)
        async with relay.semaphores[shard_index]:
            is_fetched = False
            try:
                is_fetched = await relay.fetch_content(shard_index, content_key, on_progress)
                yield not is_fetched
            finally:
                if not is_fetched:
                    stored = self._store.get_object(key)
                    relay.send_to_store(
                        shard_index, ContentRead(content_key, stored.size if stored else 0)
                    )

    def record_first_chunk(self, key: ObjectKey, blob_size: int) -> None:
        shard_index, due_at = get_shard_index(key[0]), time.monotonic()
        due_at += blob_size / _MIN_SIZE_PER_S
        self._due_times[shard_index] = max(due_at, self._due_times.get(shard_index, 0.0))
