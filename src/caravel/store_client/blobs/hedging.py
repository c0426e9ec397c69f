"""Repeats a request that is late, while its first attempt continues."""

import asyncio
import statistics
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import TypeVar

from caravel.protocol.errors import BlobTransferError
from caravel.protocol.limits import MIB
from caravel.store_client.blobs.concurrency import cancel_tasks

ResultT = TypeVar("ResultT")

MIN_HEDGE_DELAY_S = 0.5
MAX_ATTEMPT_COUNT = 3
_LATENESS_FACTOR = 3
_REQUEST_OVERHEAD_SIZE = MIB  # A request's latency, as bytes.
_INITIAL_S_PER_BYTE = 0.03 / MIB
_POLL_INTERVAL_S = 0.1
_SAMPLE_COUNT = 15
_REQUESTS_PER_HEDGE = 8


class RequestHedger:
    """A request is late after three times the median of recent ones, in proportion to its size.

    Concurrent requests share a link, so each is charged only its share of the elapsed time.
    At most an eighth of `max_active_count` requests are hedged at once, which bounds the load
    that this adds to a service that has just become slow.
    """

    def __init__(self, max_active_count: int) -> None:
        self._request_slots = asyncio.Semaphore(max_active_count)
        self._hedge_slots = asyncio.Semaphore(max_active_count // _REQUESTS_PER_HEDGE)
        self._samples_s_per_byte = deque([_INITIAL_S_PER_BYTE], _SAMPLE_COUNT)
        self._active_count = 0
        self._shared_time, self._updated_at = 0.0, 0.0

    async def run_request(self, attempt: Callable[[], Awaitable[ResultT]], size: int) -> ResultT:
        """Return the first result of `attempt`, which `BlobTransferError` also repeats."""
        size += _REQUEST_OVERHEAD_SIZE

        async def time_attempt() -> ResultT:
            start_time = self._advance_shared_time()
            result = await attempt()
            self._samples_s_per_byte.append((self._advance_shared_time() - start_time) / size)
            return result

        async with self._request_slots:
            self._advance_shared_time(added_count=1)
            try:
                return await self._race_attempts(time_attempt, size)
            finally:
                self._advance_shared_time(added_count=-1)

    async def _race_attempts(self, attempt: Callable[[], Awaitable[ResultT]], size: int) -> ResultT:
        tasks: set[asyncio.Task[ResultT]] = set()
        has_hedge_slot, attempt_count = False, 0

        async def wait_until_late() -> None:
            nonlocal has_hedge_slot
            start_time = self._advance_shared_time()
            await asyncio.sleep(MIN_HEDGE_DELAY_S)
            # The estimate grows while this request waits, if the others are slow too.
            while self._advance_shared_time() - start_time < self._estimate_delay_s(size):
                await asyncio.sleep(_POLL_INTERVAL_S)
            has_hedge_slot = has_hedge_slot or await self._hedge_slots.acquire()

        timers: list[asyncio.Task[None]] = []
        try:
            while True:
                if attempt_count < MAX_ATTEMPT_COUNT:
                    attempt_count += 1
                    tasks.add(asyncio.ensure_future(attempt()))
                if attempt_count < MAX_ATTEMPT_COUNT:
                    timers = [asyncio.create_task(wait_until_late())]
                await asyncio.wait([*tasks, *timers], return_when=asyncio.FIRST_COMPLETED)
                await cancel_tasks(timers)
                timers = []
                for task in [task for task in tasks if task.done()]:
                    tasks.remove(task)
                    is_last = not tasks and attempt_count == MAX_ATTEMPT_COUNT
                    if is_last or not isinstance(task.exception(), BlobTransferError):
                        return task.result()
        finally:
            try:
                await cancel_tasks([*tasks, *timers])
            finally:
                if has_hedge_slot:
                    self._hedge_slots.release()

    def _advance_shared_time(self, added_count: int = 0) -> float:
        """Return a clock whose rate is one over the number of active requests."""
        now = time.monotonic()
        self._shared_time += (
            (now - self._updated_at) / self._active_count if self._active_count else 0
        )
        self._updated_at, self._active_count = now, self._active_count + added_count
        return self._shared_time

    def _estimate_delay_s(self, size: int) -> float:
        return _LATENESS_FACTOR * size * statistics.median(self._samples_s_per_byte)
