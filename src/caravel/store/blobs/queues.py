"""A bounded queue of blob IDs that become due after a fixed delay."""

import asyncio
import contextlib
import time
from collections import OrderedDict
from collections.abc import Callable, Collection, Iterable

from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import MAX_BLOB_BATCH_COUNT, MAX_BLOB_QUEUE_LENGTH

# A consumer waits this much longer than needed, so that batches form under a steady load.
_BATCHING_DELAY_S = 0.1


class DelayQueue:
    """An ID is queued at most once. IDs that do not fit are dropped and `on_overflow` is called."""

    def __init__(self, delay_s: float, on_overflow: Callable[[], None]) -> None:
        self._delay_s = delay_s
        self._on_overflow = on_overflow
        self._due_times: OrderedDict[BlobId, float] = OrderedDict()
        self._has_items = asyncio.Event()
        self._is_expedited = asyncio.Event()

    def __contains__(self, blob_id: BlobId) -> bool:
        return blob_id in self._due_times

    def add_ids(self, blob_ids: Collection[BlobId]) -> int:
        """Return how many of the first of `blob_ids` fit."""
        due_time = time.monotonic() + self._delay_s
        for index, blob_id in enumerate(blob_ids):
            if len(self._due_times) >= MAX_BLOB_QUEUE_LENGTH:
                self._on_overflow()
                return index
            self._due_times.setdefault(blob_id, due_time)
            self._has_items.set()
        return len(blob_ids)

    def discard_ids(self, blob_ids: Iterable[BlobId]) -> None:
        for blob_id in blob_ids:
            self._due_times.pop(blob_id, None)

    def expedite_ids(self) -> None:
        """Make IDs due without delay, until the queue is empty."""
        if self._due_times:
            self._is_expedited.set()

    async def take_batch(self) -> list[BlobId]:
        """Wait until IDs are due, and remove at most `MAX_BLOB_BATCH_COUNT` of them."""
        batch: list[BlobId] = []
        while not batch:
            while not self._due_times:
                self._has_items.clear()
                await self._has_items.wait()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(max(0.0, self._get_remaining_s()) + _BATCHING_DELAY_S):
                    await self._is_expedited.wait()
            while self._due_times and len(batch) < MAX_BLOB_BATCH_COUNT:
                if self._get_remaining_s() > 0 and not self._is_expedited.is_set():
                    break
                batch.append(self._due_times.popitem(last=False)[0])
            if not self._due_times:
                self._is_expedited.clear()
        return batch

    def _get_remaining_s(self) -> float:
        return next(iter(self._due_times.values())) - time.monotonic()


def split_ids(blob_ids: list[BlobId]) -> list[list[BlobId]]:
    starts = range(0, len(blob_ids), MAX_BLOB_BATCH_COUNT)
    return [blob_ids[start : start + MAX_BLOB_BATCH_COUNT] for start in starts]
