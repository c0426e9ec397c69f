"""Opens and accepts bulk streams between nodes, on the port of a `Listener`.

The initiator's handshake message carries its first header, so an answer arrives one round trip
after TCP's own handshake. That message cannot be replayed: its prologue names the responder's
incarnation, which accepts only increasing connection numbers from each initiator.
"""

import asyncio
import logging
import socket
from collections.abc import Callable

import msgspec

from caravel.protocol.transfer_limits import MAX_REMEMBERED_INITIATOR_COUNT
from caravel.transport.addresses import split_address
from caravel.transport.bulk_connector import BulkConnector
from caravel.transport.bulk_stream import (
    LENGTH_SIZE,
    BulkContext,
    BulkHandler,
    BulkStream,
    add_length_prefix,
)
from caravel.transport.congestion import configure_node_socket
from caravel.transport.handshake import PROTOCOL_VERSION
from caravel.transport.listener import Listener
from caravel.transport.noise import NOISE_ERRORS, HandshakeState

logger = logging.getLogger(__name__)

# Neither a TLS record nor a hello starts with its first byte.
PREFIX = b"N" + PROTOCOL_VERSION.to_bytes(2)
_HEAD_SIZE = len(PREFIX) + LENGTH_SIZE
_decode_hello = msgspec.msgpack.Decoder(tuple[str, int, bytes]).decode


class BulkEndpoint:
    """`create_handler` receives each accepted stream and the ID of its initiator."""

    create_handler: Callable[[BulkStream, str], BulkHandler]

    def __init__(self, listener: Listener, node_id: str) -> None:
        self.context = BulkContext(listener.credentials, node_id)
        assert listener.acceptor is not None, "the listener has not started"
        self.acceptor = listener.acceptor
        self.acceptor.server_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        configure_node_socket(self.acceptor.server_socket)
        self.pending_handshakes = listener.pending_handshakes
        self._connection_count = 0
        self._last_connection_numbers: dict[str, int] = {}  # Least recent initiator first.
        self._lookups: set[asyncio.Task[None]] = set()
        self.acceptor.on_socket = lambda peer_socket: _HelloReader(self, peer_socket).read_hello()

    def open_stream(
        self, address: str, responder_id: str, first_header: bytes, handler: BulkHandler
    ) -> BulkStream:
        """Return at once. A failure to connect arrives as `handler.handle_close`."""
        context = self.context
        handshake = HandshakeState(context.preshared_key, PREFIX + responder_id.encode(), True)
        stream = BulkStream(context, handshake)
        stream.handler = handler
        self._connection_count += 1
        payload = msgspec.msgpack.encode((context.node_id, self._connection_count, first_header))
        hello = PREFIX + add_length_prefix(handshake.write_message(payload))
        host, port = split_address(address)
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        try:
            socket.inet_pton(family, host)
        except OSError:
            lookup = context.loop.create_task(_connect_by_name(stream, family, host, port, hello))
            self._lookups.add(lookup)
            lookup.add_done_callback(self._lookups.discard)
        else:
            BulkConnector(stream, family, (host, port), hello).start_attempt()
        return stream

    def accept_stream(self, peer_socket: socket.socket, message: bytes) -> None:
        """Raise one of `NOISE_ERRORS` unless `message` is a node's new handshake message."""
        context, numbers = self.context, self._last_connection_numbers
        handshake = HandshakeState(context.preshared_key, PREFIX + context.node_id.encode(), False)
        initiator_id, connection_number, header = _decode_hello(handshake.read_message(message))
        if connection_number <= numbers.get(initiator_id, 0):
            raise ValueError(f"{connection_number=} of {initiator_id=} is not new")
        if not numbers.pop(initiator_id, 0) and len(numbers) >= MAX_REMEMBERED_INITIATOR_COUNT:
            del numbers[next(iter(numbers))]
        numbers[initiator_id] = connection_number
        stream = BulkStream(context, handshake)
        stream.answer_handshake()
        stream.attach_socket(peer_socket)
        stream.handler = self.create_handler(stream, initiator_id)
        try:
            stream.handler.handle_header(header, 0)
        except (OSError, ValueError) as error:
            stream.report_failure(error)
        stream.flush_answer()


async def _connect_by_name(
    stream: BulkStream, family: int, host: str, port: int, hello: bytes
) -> None:
    try:
        entries = await asyncio.get_running_loop().getaddrinfo(host, port, family=family)
    except OSError as error:
        stream.report_failure(error)
    else:
        BulkConnector(stream, family, entries[0][4], hello).start_attempt()


class _HelloReader:
    """Reads the handshake message of an accepted socket, or returns the socket to the listener."""

    def __init__(self, endpoint: BulkEndpoint, peer_socket: socket.socket) -> None:
        peer_socket.setblocking(False)
        self._endpoint = endpoint
        self._socket = peer_socket
        self._received = b""
        self._is_waiting = False

    def read_hello(self) -> None:
        try:
            if not self._received and self._socket.recv(1, socket.MSG_PEEK) != PREFIX[:1]:
                self._stop_waiting()
                self._endpoint.acceptor.serve_socket(self._socket)
                return
            self._read_until(_HEAD_SIZE)
            self._read_until(_HEAD_SIZE + int.from_bytes(self._received[len(PREFIX) : _HEAD_SIZE]))
            self._stop_waiting()
            self._endpoint.accept_stream(self._socket, self._received[_HEAD_SIZE:])
        except BlockingIOError:
            if not self._is_waiting:
                self._is_waiting = True
                self._endpoint.context.loop.add_reader(self._socket.fileno(), self.read_hello)
                self._endpoint.pending_handshakes.add(self)
        except (OSError, *NOISE_ERRORS) as error:
            # Debug level: an unauthenticated peer must not be able to fill the log.
            logger.debug("refused a bulk stream: %r", error)
            self.abort()

    def abort(self) -> None:
        self._stop_waiting()
        self._socket.close()

    def _read_until(self, size: int) -> None:
        while len(self._received) < size:
            if not (data := self._socket.recv(size - len(self._received))):
                raise ConnectionResetError("the peer closed the connection in the handshake")
            self._received += data

    def _stop_waiting(self) -> None:
        if self._is_waiting:
            self._is_waiting = False
            self._endpoint.context.loop.remove_reader(self._socket.fileno())
            self._endpoint.pending_handshakes.discard(self)
