"""Authenticated connections, and the client side of the handshake."""

import asyncio
import dataclasses
import logging
import ssl
from collections import deque
from collections.abc import Callable
from typing import Any, cast

from caravel.protocol.errors import AuthenticationError, IncompatibleVersionError
from caravel.protocol.limits import HANDSHAKE_TIMEOUT_S, MAX_WRITE_BUFFER_SIZE, SEND_WINDOW_SIZE
from caravel.transport import handshake
from caravel.transport.addresses import split_address
from caravel.transport.congestion import select_congestion_control
from caravel.transport.credentials import NODE_PRINCIPAL, Credentials, Principal
from caravel.transport.framing import BATCH_SIZE, FrameDecoder, FrameEncoder, FrameError
from caravel.transport.tls import NODE_SERVER_NAME, get_client_context

logger = logging.getLogger(__name__)

# Everything that opening a connection raises. TimeoutError is an OSError.
CONNECT_ERRORS = (OSError, AuthenticationError, IncompatibleVersionError)

_CLOSE_TIMEOUT_S = 10.0
_READ_STALL_TIMEOUT_S = 10.0
# OpenSSL's output buffer never shrinks, so each connection would retain its largest burst.
_TLS_WRITE_SIZE = 64 * 1024


def _ignore_event(*_: Any) -> None:
    pass


@dataclasses.dataclass(slots=True)
class TrafficCounts:
    """Shared by the connections of a channel. A read or a write carries one or more messages."""

    read_count: int = 0
    write_count: int = 0
    received_message_count: int = 0
    sent_message_count: int = 0


class Connection(asyncio.Protocol):
    """Framed messages on an authenticated transport. `principal` is the peer's identity.

    `on_close` is called exactly once, and never from inside `send` or `close`.
    `on_message` is not called once `is_closed` is true.
    `on_send_error` gets a message that cannot be encoded, and returns whether it has failed the
    message's request. Otherwise the connection closes.

    Unsent data above `MAX_WRITE_BUFFER_SIZE` closes the connection. A sender whose own burst can
    reach that size sets `has_send_window`, or awaits `wait_for_send_window`.
    """

    def __init__(
        self,
        transport: asyncio.Transport,
        principal: Principal,
        message_type: Any,
        unsent_proof: bytes = b"",
    ) -> None:
        self.principal = principal
        self.signing_key: bytes  # Set on an accepted connection. The same on every node.
        self.traffic = TrafficCounts()
        self.is_closed = False
        self.has_received_eof = False  # The peer closed it. A firewall can also send a reset.
        self.is_writing_paused = False
        self.on_message: Callable[[Any], None] = _ignore_event
        self.on_close: Callable[[], None] = _ignore_event
        self.on_send_error: Callable[[Any, FrameError], bool | None] = _ignore_event
        # Messages beyond `SEND_WINDOW_SIZE` wait unencoded and in order, until the peer has read
        # the earlier ones or the connection closes. The owner must detect an unresponsive peer.
        self.has_send_window = False
        self._waiting_messages: deque[Any] = deque()  # Not empty only while paused.
        self._written_size = 0
        self._polled_sizes = 0, 0, 0  # Unsent, sent, and of the partially received frame.
        self._loop = asyncio.get_running_loop()
        self._transport = transport
        # A `SharedReader` replaces these.
        self.pause_socket: Callable[[], None] = lambda: transport.pause_reading()
        self.resume_socket: Callable[[], None] = lambda: transport.resume_reading()
        self._encoder = FrameEncoder()
        self._decoder = FrameDecoder(message_type)
        self._unsent_proof = unsent_proof
        self._is_flush_scheduled = False
        self._writing_resumed: asyncio.Event | None = None
        self._tls_backlog: deque[memoryview] | None = None  # Not empty only while paused.
        self._tls_backlog_size = 0
        if transport.get_extra_info("ssl_object") is not None:
            self._tls_backlog = deque()
            transport.set_write_buffer_limits(_TLS_WRITE_SIZE)
        transport.set_protocol(self)

    @property
    def transport(self) -> asyncio.Transport:
        return self._transport

    def set_max_frame_size(self, size: int) -> None:
        self._encoder.max_size = self._decoder.max_size = size

    def send(self, message: Any, expects_more: bool = True) -> None:
        """Encode `message`. With `expects_more`, defer the write to the end of the iteration."""
        self.defer_message(message)
        if not expects_more:
            self.flush()
        elif not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self.flush)

    def defer_message(self, message: Any) -> None:
        """Encode `message`, and write it with the next `send` or `flush`."""
        if self.is_closed:
            return
        if (
            self.is_writing_paused
            and self.has_send_window
            and (self._waiting_messages or self._is_send_window_full())
        ):
            self._waiting_messages.append(message)
        else:
            self._encode_message(message)

    def _encode_message(self, message: Any) -> None:
        try:
            if self._encoder.add_message(message) >= BATCH_SIZE:
                self.flush()
        except FrameError as error:
            if not self.on_send_error(message, error):
                logger.exception("closing the connection to %s", self._describe_peer())
                self.close()

    def _is_send_window_full(self) -> bool:
        return self.is_writing_paused and self.get_write_buffer_size() > SEND_WINDOW_SIZE

    def _write_waiting_messages(self) -> None:
        while self._waiting_messages and not self._is_send_window_full():
            self._encode_message(self._waiting_messages.popleft())
        self.flush()

    async def wait_for_send_window(self) -> None:
        """Wait until at most `SEND_WINDOW_SIZE` is unsent. Close if the peer stops reading."""
        while self._is_send_window_full():
            sent_size = self._written_size - self.get_write_buffer_size()
            try:
                async with asyncio.timeout(_READ_STALL_TIMEOUT_S):
                    await self.drain()
            except TimeoutError:
                if self._written_size - self.get_write_buffer_size() <= sent_size:
                    self._abort(f"the peer has read nothing for timeout_s={_READ_STALL_TIMEOUT_S}")

    def poll_transfer_progress(self) -> bool:
        """Return whether a long read or write has advanced since the previous call.

        The peer is then alive, although it may be unable to complete or answer a message yet.
        """
        previous_unsent_size, previous_sent_size, previous_partial_size = self._polled_sizes
        unsent_size = self.get_write_buffer_size()
        sent_size = self._written_size - unsent_size
        partial_size = self._decoder.get_partial_frame_size()
        self._polled_sizes = unsent_size, sent_size, partial_size
        has_write_progress = previous_unsent_size > 0 and sent_size > previous_sent_size
        return has_write_progress or partial_size not in (0, previous_partial_size)

    def flush(self) -> None:
        """Write the queued messages without waiting for the end of the loop iteration."""
        self._is_flush_scheduled = False
        data: bytes | bytearray = b""
        if message_count := self._encoder.message_count:
            self.traffic.write_count += 1
            self.traffic.sent_message_count += message_count
            data = self._encoder.take_frame()
        if self._unsent_proof:
            data, self._unsent_proof = self._unsent_proof + data, b""
        if not data or self._transport.is_closing():
            return
        self._written_size += len(data)
        if self._tls_backlog is None or (
            len(data) <= _TLS_WRITE_SIZE and not self.is_writing_paused
        ):
            self._transport.write(data)
        else:
            self._tls_backlog.append(memoryview(data))
            self._tls_backlog_size += len(data)
            self._write_tls_backlog()
        if (
            self.is_writing_paused
            and not self.has_send_window
            and self.get_write_buffer_size() > MAX_WRITE_BUFFER_SIZE
        ):
            self._abort(f"unsent data exceeds max_write_buffer_size={MAX_WRITE_BUFFER_SIZE}")

    async def drain(self) -> None:
        """Wait until the write buffer is below its low-water mark or the connection is closed."""
        self.flush()
        if self._writing_resumed is not None and not self.is_closed:
            await self._writing_resumed.wait()

    def get_write_buffer_size(self) -> int:
        return (
            0
            if self.is_closed
            else self._transport.get_write_buffer_size() + self._tls_backlog_size
        )

    def pause_reading(self) -> None:
        """Stop reading from the socket. Messages that were already read are still delivered."""
        if not (self.is_closed or self._transport.is_closing()):
            self.pause_socket()

    def resume_reading(self) -> None:
        if not (self.is_closed or self._transport.is_closing()):
            self.resume_socket()

    def close(self) -> None:
        """Close the connection after writing the queued messages."""
        self.flush()
        if self.is_closed:
            return
        backlog, self._tls_backlog = self._tls_backlog, None
        if backlog:
            self._transport.writelines(backlog)
        if self.get_write_buffer_size():
            # A peer that never reads must not hold the socket and its buffer forever.
            self._loop.call_later(_CLOSE_TIMEOUT_S, self._transport.abort)
        self._transport.close()
        self._mark_closed()

    def data_received(self, data: bytes) -> None:
        try:
            messages = self._decoder.decode_messages(data)
        except FrameError as error:
            self._abort(str(error))
            return
        self.traffic.read_count += 1
        self.traffic.received_message_count += len(messages)
        for message in messages:
            if self.is_closed:
                return
            try:
                self.on_message(message)
            except OSError as error:
                # The event loop would take it for a socket error, and only close the connection.
                raise RuntimeError(f"cannot handle a {type(message).__name__}") from error

    def eof_received(self) -> None:
        self.has_received_eof = True
        self.close()

    def connection_lost(self, exc: Exception | None) -> None:
        self._mark_closed()

    def pause_writing(self) -> None:
        self.is_writing_paused = True
        self._writing_resumed = asyncio.Event()

    def resume_writing(self) -> None:
        self.is_writing_paused = False
        writing_resumed = self._writing_resumed
        self._write_tls_backlog()
        if self._waiting_messages:
            self._write_waiting_messages()
        if self.is_writing_paused:
            self._writing_resumed = writing_resumed  # Its waiters continue to wait.
        elif writing_resumed is not None:
            writing_resumed.set()

    def _write_tls_backlog(self) -> None:
        while self._tls_backlog and not self.is_writing_paused and not self._transport.is_closing():
            data = self._tls_backlog.popleft()
            if len(data) > _TLS_WRITE_SIZE:
                self._tls_backlog.appendleft(data[_TLS_WRITE_SIZE:])
            self._tls_backlog_size -= min(len(data), _TLS_WRITE_SIZE)
            self._transport.write(data[:_TLS_WRITE_SIZE])

    def _abort(self, reason: str) -> None:
        logger.warning("closing the connection to %s: %s", self._describe_peer(), reason)
        self._transport.abort()
        self._mark_closed()

    def _mark_closed(self) -> None:
        if not self.is_closed:
            self.is_closed = True
            self._tls_backlog = None
            self._waiting_messages.clear()
            self.resume_writing()
            self._loop.call_soon(self._report_close)

    def _report_close(self) -> None:
        on_close = self.on_close
        # The callbacks usually refer back to this object; dropping them avoids a reference cycle.
        self.on_message = self.on_close = self.on_send_error = _ignore_event
        on_close()

    def _describe_peer(self) -> str:
        return f"{self.principal.name!r} at {self._transport.get_extra_info('peername')}"


class _ClientHandshake(asyncio.Protocol):
    """Sends the hello and resolves `outcome` with the client proof or the failure."""

    def __init__(self, credentials: Credentials, channel: str) -> None:
        self.outcome: asyncio.Future[bytes | Exception] = asyncio.Future()
        self._secret = credentials.secret
        self._hello = handshake.encode_hello(credentials.principal, channel)
        self._received = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        cast(asyncio.Transport, transport).write(self._hello)

    def data_received(self, data: bytes) -> None:
        self._received += data
        try:
            proof = handshake.answer_challenge(self._secret, self._hello, self._received)
        except CONNECT_ERRORS as error:
            self._set_outcome(error)
            return
        if proof is not None:
            self._set_outcome(proof)

    def connection_lost(self, exc: Exception | None) -> None:
        if not isinstance(exc, AuthenticationError):
            exc = ConnectionResetError("the peer closed the connection in the handshake")
        self._set_outcome(exc)

    def _set_outcome(self, outcome: bytes | Exception) -> None:
        if not self.outcome.done():
            self.outcome.set_result(outcome)


async def _authenticate_node(
    address: str, credentials: Credentials, channel: str, timeout_s: float, prefix: bytes
) -> tuple[asyncio.Transport, bytes]:
    """Return a transport to the verified node at `address`, and the proof to send first."""
    host, port = split_address(address)
    uses_noise = credentials.uses_tls and credentials.principal.role == "node"
    context = None if uses_noise else get_client_context(credentials)
    transport: asyncio.Transport | None = None
    try:
        async with asyncio.timeout(timeout_s):
            loop, protocol = asyncio.get_running_loop(), _ClientHandshake(credentials, channel)
            transport, _ = await loop.create_connection(asyncio.Protocol, host, port)
            if prefix and not transport.is_closing():
                transport.write(prefix)
            if transport.is_closing():
                raise ConnectionResetError(f"{address=} closed the connection before the handshake")
            if uses_noise:
                # Imported here because users' clients and loopback clusters need no `cryptography`.
                from caravel.transport.noise_transport import NoiseTransport

                layer = NoiseTransport(protocol, credentials.secret, is_initiator=True)
                transport.set_protocol(layer)
                layer.start_handshake(transport)
                transport = cast(asyncio.Transport, layer)
            elif context is None:
                transport.set_protocol(protocol)
            else:
                transport = await loop.start_tls(
                    transport, protocol, context, server_hostname=NODE_SERVER_NAME
                )
            if transport is None or transport.is_closing():
                raise ConnectionResetError(f"{address=} closed the connection in the handshake")
            protocol.connection_made(transport)
            outcome = await protocol.outcome
        if isinstance(outcome, Exception):
            raise type(outcome)(f"cannot connect to address={address}: {outcome}")
        if transport.is_closing():
            raise ConnectionResetError(f"address={address} closed the connection in the handshake")
        select_congestion_control(transport, credentials.principal)
    except ssl.SSLCertVerificationError as error:
        raise AuthenticationError(
            f"the certificate of address={address} does not verify: {error.verify_message}; "
            "check that the cluster file is this cluster's"
        ) from None
    except BaseException:
        if transport is not None:
            transport.abort()
        raise
    return transport, outcome


async def open_connection(
    address: str,
    credentials: Credentials,
    channel: str,
    message_type: Any,
    on_message: Callable[[Any], None],
    on_close: Callable[[], None],
    timeout_s: float = HANDSHAKE_TIMEOUT_S,
    prefix: bytes = b"",
) -> Connection:
    """Connect to `channel` at `address`, or raise one of `CONNECT_ERRORS`.

    `message_type` is the type of the received messages. No callback runs before this returns.
    """
    transport, proof = await _authenticate_node(address, credentials, channel, timeout_s, prefix)
    connection = Connection(transport, NODE_PRINCIPAL, message_type, unsent_proof=proof)
    connection.on_message = on_message
    connection.on_close = on_close
    # Deferred, so that the proof and the caller's first message share one write.
    asyncio.get_running_loop().call_soon(connection.flush)
    return connection
