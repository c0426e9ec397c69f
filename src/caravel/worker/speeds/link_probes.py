"""Measures one direction of this worker's link by filling it, with several peers at once.

So no single peer limits the rate. The network interface's counters include all other traffic of
the machine, so a busy link is not slow.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable

import psutil

from caravel.protocol.identifiers import get_worker_address
from caravel.protocol.limits import KIB
from caravel.protocol.speeds import MIN_PROBE_PEER_COUNT, LinkDirection, ProbeLink
from caravel.transport.bulk_endpoint import BulkEndpoint
from caravel.transport.bulk_stream import BulkHandler, BulkStream

logger = logging.getLogger(__name__)

CONNECT_TIMEOUT_S = 2.0
RAMP_UP_S = 0.05  # For TCP's slow start, and for the burst that a traffic shaper allows.
# The rate is that of the best interval, as in `PeakRate`, since a loss can stall all streams.
INTERVAL_S = 0.1
MAX_INTERVAL_COUNT = 4
MAX_STREAM_AGE_S = CONNECT_TIMEOUT_S + 1.0  # A peer does not rely on the prober's close.
_BODY = bytes(256 * KIB)
# The first header of a probe's stream. That of a fetch's stream is a MessagePack array.
_FIRST_HEADERS: dict[LinkDirection, bytes] = {"downlink": b"send", "uplink": b"receive"}


def _read_interface_sizes(direction: LinkDirection) -> dict[str, int]:
    return {
        name: counters.bytes_recv if direction == "downlink" else counters.bytes_sent
        for name, counters in psutil.net_io_counters(pernic=True, nowrap=False).items()
        if name != "lo"
    }


class _ProbeEnd:
    """Implements `BulkHandler`. One end of a stream sends zeros, and the other discards them."""

    stream: BulkStream

    def __init__(self, is_sending: bool, on_header: Callable[[], None] = lambda: None) -> None:
        self._is_sending = is_sending
        self._on_header = on_header
        self._has_header = False
        self._transferred_size = 0
        self._target = memoryview(bytearray(0 if is_sending else len(_BODY)))

    def get_delivered_size(self) -> int:
        """A stream that has sent nothing may have no socket yet."""
        if self._is_sending and self._transferred_size:
            return self._transferred_size - self.stream.get_queued_size()
        return self._transferred_size

    def is_open(self) -> bool:
        return self._has_header and not self.stream.is_closed

    def handle_header(self, header: bytes, body_size: int) -> None:
        if body_size > len(self._target):
            raise ValueError(f"{body_size=} of a link probe exceeds {len(self._target)}")
        if not self._has_header:
            self._has_header = True
            self._on_header()
            self.handle_unblocked()

    def get_body_target(self, size: int) -> memoryview:
        return self._target[:size]

    def handle_body_data(self, data: memoryview) -> None:
        self._transferred_size += len(data)

    def handle_unblocked(self) -> None:
        if self._is_sending and not (self.stream.is_blocked or self.stream.is_closed):
            self.stream.send_frame(b"", _BODY)
            self._transferred_size += len(_BODY)
            if not self.stream.is_blocked:
                asyncio.get_running_loop().call_soon(self.handle_unblocked)

    def handle_close(self, error: Exception) -> None:
        """The other streams of the probe continue."""


class _StreamRouter(_ProbeEnd):
    """Replaces itself, by an accepted stream's first header, with the handler of that stream."""

    def __init__(self, stream: BulkStream, create_fetch_handler: Callable[[], BulkHandler]) -> None:
        self.stream = stream
        self._create_fetch_handler = create_fetch_handler

    def handle_header(self, header: bytes, body_size: int) -> None:
        stream = self.stream
        if header in _FIRST_HEADERS.values():
            end = stream.handler = _ProbeEnd(is_sending=header == _FIRST_HEADERS["downlink"])
            end.stream = stream
            stream.send_frame(b"")
            asyncio.get_running_loop().call_later(MAX_STREAM_AGE_S, stream.close)
        else:
            stream.handler = self._create_fetch_handler()
        stream.handler.handle_header(header, body_size)


class LinkProbes:
    """Implements `LinkProber`, and answers peers' probes. `endpoint` must have its handler."""

    def __init__(self, endpoint: BulkEndpoint) -> None:
        self._endpoint = endpoint
        self._task: asyncio.Task[None] | None = None
        create_handler = endpoint.create_handler
        endpoint.create_handler = lambda stream, peer_id: _StreamRouter(
            stream, lambda: create_handler(stream, peer_id)
        )

    def probe_link(self, request: ProbeLink, on_rate: Callable[[int], None]) -> None:
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._run_probe(request, on_rate))

    async def _run_probe(self, request: ProbeLink, on_rate: Callable[[int], None]) -> None:
        """The leader repeats a probe that has no result. An uncaught error would end the worker."""
        try:
            with contextlib.ExitStack() as streams:
                ends = await self._connect_peers(request, streams)
                rate = await _measure_rate(request, ends)
                if sum([end.is_open() for end in ends]) >= MIN_PROBE_PEER_COUNT:
                    on_rate(rate)
        except TimeoutError:
            logger.info("too few of peer_ids=%s answered a link probe", request.peer_ids)
        except Exception:
            logger.exception("a link probe with peer_ids=%s failed", request.peer_ids)

    async def _connect_peers(
        self, request: ProbeLink, streams: contextlib.ExitStack
    ) -> list[_ProbeEnd]:
        """Return once enough peers have answered. The others may still be connecting."""
        answers, header = asyncio.Semaphore(0), _FIRST_HEADERS[request.direction]
        ends = [_ProbeEnd(request.direction == "uplink", answers.release) for _ in request.peer_ids]
        for end, peer_id in zip(ends, request.peer_ids, strict=True):
            end.stream = self._endpoint.open_stream(
                get_worker_address(peer_id), peer_id, header, end
            )
            streams.callback(end.stream.close)
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            for _ in range(MIN_PROBE_PEER_COUNT):
                await answers.acquire()
        return ends


async def _measure_rate(request: ProbeLink, ends: list[_ProbeEnd]) -> int:
    def read_sizes() -> dict[str, int]:
        """Some drivers update their counters rarely, so the streams are counted too."""
        stream_size = sum([end.get_delivered_size() for end in ends])
        return {"": stream_size, **_read_interface_sizes(request.direction)}

    rate = 1  # 0 would mean that it is unmeasured.
    await asyncio.sleep(RAMP_UP_S)
    for _ in range(MAX_INTERVAL_COUNT):
        start_time, start_sizes = time.monotonic(), read_sizes()
        await asyncio.sleep(INTERVAL_S)
        sizes = [size - start_sizes.get(name, size) for name, size in read_sizes().items()]
        rate = max(rate, int(max(sizes) / (time.monotonic() - start_time)))
        if rate > request.sufficient_rate:
            break
    return rate
