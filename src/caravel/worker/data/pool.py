"""Connects the fetcher to its sources, with one bulk stream for each."""

import logging
import resource
from collections.abc import Iterator

import msgspec

from caravel.protocol.identifiers import WorkerId, get_worker_address
from caravel.protocol.transfer_limits import (
    MAX_IDLE_CONNECTION_COUNT,
    MEMORY_PER_IDLE_CONNECTION,
    MIN_IDLE_CONNECTION_COUNT,
)
from caravel.transport.bulk_endpoint import BulkEndpoint
from caravel.transport.bulk_stream import BulkStream
from caravel.transport.framing import get_decoder
from caravel.worker.data import wire
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.fetcher import Fetcher

logger = logging.getLogger(__name__)

# Keeps a header within one Noise message, also with the longest host names.
_MESSAGES_PER_HEADER = 32
_encode = msgspec.msgpack.Encoder().encode
_decode = get_decoder(wire.SourceMessage).decode


def _encode_headers(messages: list[wire.ReaderMessage]) -> Iterator[bytes]:
    start = 0
    for stop, message in enumerate(messages, 1):
        is_full = stop - start == _MESSAGES_PER_HEADER or type(message) is wire.SelectParts
        if is_full or stop == len(messages):
            yield _encode(messages[start:stop])
            start = stop


class ConnectionPool:
    """Implements `FetchNetwork`."""

    def __init__(
        self, endpoint: BulkEndpoint, fetcher: Fetcher, counters: DataCounters, memory_limit: int
    ) -> None:
        self.max_idle_count = min(
            max(memory_limit // MEMORY_PER_IDLE_CONNECTION, MIN_IDLE_CONNECTION_COUNT),
            resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4,
            MAX_IDLE_CONNECTION_COUNT,
        )
        self.fetcher = fetcher
        self.streams: dict[WorkerId, BulkStream] = {}  # Least recently used first.
        self._endpoint = endpoint
        self._counters = counters

    def send_messages(self, source: WorkerId, messages: list[wire.ReaderMessage]) -> None:
        for header in _encode_headers(messages):
            if stream := self.streams.pop(source, None):
                stream.send_frame(header)
            else:
                self._counters.opened_connections += 1
                stream = self._endpoint.open_stream(
                    get_worker_address(source), source, header, _SourceHandler(self, source)
                )
            self.streams[source] = stream
        self._close_idle_streams()

    def disconnect_source(self, source: WorkerId) -> None:
        if stream := self.streams.pop(source, None):
            stream.close()

    def close(self) -> None:
        for source in list(self.streams):
            self.disconnect_source(source)

    def _close_idle_streams(self) -> None:
        busy_sources = self.fetcher.sources.transfer_counts
        while len(self.streams) - len(busy_sources) > self.max_idle_count:
            self.disconnect_source(next(item for item in self.streams if item not in busy_sources))


class _SourceHandler:
    """Implements `BulkHandler`."""

    __slots__ = ("_fetcher", "_pool", "_source", "_transfer_id")

    def __init__(self, pool: ConnectionPool, source: WorkerId) -> None:
        self._pool = pool
        self._fetcher = pool.fetcher
        self._source = source
        self._transfer_id = -1  # Of the current body.

    def handle_header(self, header: bytes, body_size: int) -> None:
        self._fetcher.sources.record_activity(self._source)
        for message in _decode(header):
            self._transfer_id = message.transfer_id
            self._fetcher.handle_message(message)

    def get_body_target(self, size: int) -> memoryview:
        download = self._fetcher.get_download(self._transfer_id)
        return memoryview(bytearray(size)) if download is None else download.get_target(size)

    def handle_body_data(self, data: memoryview) -> None:
        self._fetcher.sources.record_activity(self._source)
        if download := self._fetcher.get_download(self._transfer_id):
            download.record_data(data)
            self._fetcher.handle_data(self._transfer_id, len(data))

    def handle_unblocked(self) -> None:
        """Requests need no flow control, because the fetch window bounds them."""

    def handle_close(self, error: Exception) -> None:
        stream = self._pool.streams.get(self._source)
        if stream is None or stream.handler is not self:
            return
        del self._pool.streams[self._source]
        if isinstance(error, ConnectionRefusedError):
            self._fetcher.sources.record_loss(self._source, str(error))
        elif not isinstance(error, ConnectionError):
            logger.warning("the connection to worker=%s failed: %r", self._source, error)
        self._fetcher.handle_disconnect(self._source)
