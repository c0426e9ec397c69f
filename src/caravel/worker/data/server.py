"""Connects the sender to the bulk streams of its readers."""

import logging

import msgspec

from caravel.protocol.identifiers import WorkerId
from caravel.transport.bulk_endpoint import BulkEndpoint
from caravel.transport.bulk_stream import BulkStream, FileRange
from caravel.transport.framing import get_decoder
from caravel.worker.data import wire
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.sender import Reader, Sender

logger = logging.getLogger(__name__)

_encode = msgspec.msgpack.Encoder().encode
_decode = get_decoder(wire.ReaderMessage).decode


class DataServer:
    def __init__(self, endpoint: BulkEndpoint, sender: Sender, arena_descriptor: int) -> None:
        self.sender = sender
        self.sendfile_descriptor = None if endpoint.context.encrypts_bodies else arena_descriptor
        self.connections: set[ReaderConnection] = set()
        endpoint.create_handler = lambda stream, reader: ReaderConnection(self, stream, reader)

    def close(self) -> None:
        for connection in list(self.connections):
            connection.close()
            self.sender.remove_reader(connection.reader)


class ReaderConnection:
    """Implements `ReaderLink` and `BulkHandler`."""

    def __init__(self, server: DataServer, stream: BulkStream, worker_id: WorkerId) -> None:
        self.reader = Reader(worker_id, self)
        self._server = server
        self._stream = stream
        server.connections.add(self)

    def get_queued_size(self) -> int:
        return self._stream.get_queued_size()

    def is_blocked(self) -> bool:
        return self._stream.is_blocked or self._stream.is_closed

    def send_messages(self, messages: list[wire.SourceMessage]) -> None:
        self._stream.send_frame(_encode(messages))

    def send_data(self, transfer_id: int, content: bytes | Buffer, offset: int, size: int) -> None:
        descriptor = self._server.sendfile_descriptor
        body: bytes | memoryview | FileRange
        if isinstance(content, bytes):
            body = content[offset : offset + size]
        elif descriptor is None or not wire.is_bulk_size(content.size):
            body = content.map_view()[offset : offset + size]
        else:
            body = FileRange(descriptor, content.offset + offset, size)
        self._stream.send_frame(_encode([wire.TransferData(transfer_id)]), body)

    def close(self) -> None:
        self._stream.close()
        self._server.connections.discard(self)

    def handle_header(self, header: bytes, body_size: int) -> None:
        self._server.sender.handle_messages(self.reader, _decode(header))

    def get_body_target(self, size: int) -> memoryview:
        raise ValueError(f"reader={self.reader.worker_id} sent a body")

    def handle_body_data(self, data: memoryview) -> None:
        raise AssertionError("`get_body_target` accepts no body")

    def handle_unblocked(self) -> None:
        self._server.sender.handle_unblocked(self.reader)

    def handle_close(self, error: Exception) -> None:
        if not isinstance(error, OSError):
            logger.warning("closed the connection of reader=%s: %r", self.reader.worker_id, error)
        self.close()
        self._server.sender.remove_reader(self.reader)
