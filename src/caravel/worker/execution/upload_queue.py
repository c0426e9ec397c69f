"""Orders the uploads of large results, which would otherwise overload the worker's own link."""

import asyncio
import contextlib
import heapq
import itertools
import time
from collections.abc import AsyncIterator, Callable, Iterator

from caravel.protocol.limits import MIB

# Between loaded machines, one upload reaches an eighth to a third of a link.
MIN_ACTIVE_COUNT = 8
MIN_ACTIVE_SIZE = 4 * MIB
# A smaller result goes first, unless a larger one has waited for their difference at this rate.
_AGING_RATE = 1e8


class UploadQueue:
    def __init__(self) -> None:
        self.small_uploads: set[asyncio.Future[None]] = set()  # They bypass the queue.
        self.active_size = 0
        self._active_count = 0
        self._waiters: list[tuple[float, int, int, asyncio.Future[None]]] = []  # A heap.
        self._sequence_numbers = itertools.count()

    @contextlib.contextmanager
    def track_small_upload(self) -> Iterator[None]:
        self.small_uploads.add(end := asyncio.get_running_loop().create_future())
        try:
            yield
        finally:
            self.small_uploads.remove(end)
            end.set_result(None)

    @contextlib.asynccontextmanager
    async def admit_upload(self, size: int, result_size: int) -> AsyncIterator[Callable[[], None]]:
        """Yield a function that admits the next upload before this context ends."""
        admission = asyncio.get_running_loop().create_future()
        is_released = False

        def release_slot() -> None:
            nonlocal is_released
            if not (is_released or admission.cancelled()):
                is_released = True
                self._active_count -= 1
                self.active_size -= size
                self._admit_waiters()

        due_time = time.monotonic() + result_size / _AGING_RATE
        heapq.heappush(self._waiters, (due_time, next(self._sequence_numbers), size, admission))
        self._admit_waiters()
        try:
            await admission
            yield release_slot
        finally:
            release_slot()

    def _admit_waiters(self) -> None:
        while self._waiters and (
            self._active_count < MIN_ACTIVE_COUNT or self.active_size < MIN_ACTIVE_SIZE
        ):
            _, _, size, admission = heapq.heappop(self._waiters)
            if not admission.cancelled():
                self._active_count += 1
                self.active_size += size
                admission.set_result(None)
