"""Moves the reads of a replica that trickles to one that a probe has shown to be much faster."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Callable, Sequence
from typing import Generic, NamedTuple, Protocol, TypeVar

from caravel.protocol.blob_messages import BlobResult, Chunk, ReadChunk
from caravel.protocol.errors import CaravelError

LATE_READ_S = 0.3
MIN_SPEEDUP = 4  # Connections that share the reader's own link differ by less.
_PROBE_TIMEOUT_S = 0.5
_MAX_PROBE_INTERVAL_S = 10.0


class _Link(Protocol):
    @property
    def is_suspected(self) -> bool: ...

    async def connect(self, timeout_s: float) -> None: ...

    async def send_request(self, body: ReadChunk, silence_timeout_s: float) -> BlobResult: ...

    def record_failure(self, reason: str) -> object: ...


LinkT = TypeVar("LinkT", bound=_Link)
LinkLister = Callable[[], Sequence[LinkT]]


class _Read(NamedTuple, Generic[LinkT]):
    request: ReadChunk
    list_links: LinkLister[LinkT]  # Of the blob's shard.
    start_time: float
    start_size: int  # The link's `_received_size`.


class ReadMonitor(Generic[LinkT]):
    """Once a read is late, another replica gets it too. A probe that fails doubles the delay."""

    def __init__(self, link: LinkT) -> None:
        self._link = link
        self._reads: dict[asyncio.Timeout, _Read[LinkT]] = {}  # The oldest first.
        self._received_size = 0
        self._faster_link: LinkT | None = None
        self._task: asyncio.Task[None] | None = None
        self._delay_s = LATE_READ_S
        self._probe_indices = itertools.count()

    def get_faster_link(self) -> LinkT | None:
        link = self._faster_link
        if link is not None and (link.is_suspected or not self._link.is_suspected):
            link = self._faster_link = None
        return link

    async def send_read(
        self, request: ReadChunk, silence_timeout_s: float, list_links: LinkLister[LinkT]
    ) -> BlobResult | None:
        """Return None if the caller must send `request` to the faster link."""
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._watch_reads())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None) as timeout:
                read = _Read(request, list_links, time.monotonic(), self._received_size)
                self._reads[timeout] = read
                try:
                    result = await self._link.send_request(request, silence_timeout_s)
                finally:
                    self._reads.pop(timeout, None)
                self._received_size += len(result.data) if isinstance(result, Chunk) else 0
                return result
        return None

    def close(self) -> None:
        if self._task is not None:
            self._task.cancel()

    async def _watch_reads(self) -> None:
        while self._reads:
            timeout, read = next(iter(self._reads.items()))
            await asyncio.sleep(read.start_time + self._delay_s - time.monotonic())
            if timeout not in self._reads:
                continue
            if (link := await self._probe_alternative(read)) is None or timeout not in self._reads:
                self._delay_s = min(2 * self._delay_s, _MAX_PROBE_INTERVAL_S)
                await asyncio.sleep(self._delay_s)
                continue
            self._link.record_failure("another replica is faster")
            self._faster_link = link
            while self._reads:
                self._reads.popitem()[0].reschedule(0)
        self._delay_s = LATE_READ_S

    async def _probe_alternative(self, read: _Read[LinkT]) -> LinkT | None:
        with contextlib.suppress(CaravelError, TimeoutError):
            links = [x for x in read.list_links() if x is not self._link and not x.is_suspected]
            if not links:
                return None
            link = links[next(self._probe_indices) % len(links)]  # One may lack the blob.
            await link.connect(_PROBE_TIMEOUT_S)
            start_time = time.monotonic()
            async with asyncio.timeout(_PROBE_TIMEOUT_S):
                result = await link.send_request(read.request, _PROBE_TIMEOUT_S)
            now = time.monotonic()
            size = len(result.data) if isinstance(result, Chunk) else 0
            # The late chunk may have arrived but for its last byte.
            rate = (self._received_size - read.start_size + size) / (now - read.start_time)
            if size > MIN_SPEEDUP * rate * (now - start_time):
                return link
        return None
