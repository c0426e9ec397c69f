"""One listening port with several named channels, and the server side of the handshake."""

import asyncio
import hmac
import logging
import socket
from collections.abc import Callable, Collection
from typing import Any, NamedTuple, Protocol, cast

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.limits import HANDSHAKE_TIMEOUT_S, MAX_PENDING_HANDSHAKES
from caravel.transport import handshake
from caravel.transport.acceptor import Acceptor
from caravel.transport.addresses import (
    bind_socket,
    join_address,
    select_listen_address,
    split_address,
)
from caravel.transport.congestion import enlarge_receive_buffer, select_congestion_control
from caravel.transport.connection import Connection
from caravel.transport.credentials import Credentials, Principal, derive_secret, require_node_role
from caravel.transport.handshake import PROOF_SIZE, SHARD_SEPARATOR, Status
from caravel.transport.tls import create_server_context

logger = logging.getLogger(__name__)


class _Channel(NamedTuple):
    roles: Collection[str]
    message_type: Any
    on_connection: Callable[[Connection], None]


class _Abortable(Protocol):
    def abort(self) -> None: ...


class Listener:
    """Accepts connections and passes each to its channel once the peer is authenticated."""

    def __init__(self, credentials: Credentials) -> None:
        require_node_role(credentials, "run a node")
        self.address = ""
        self.is_revoked: Callable[[Principal], bool] = lambda principal: False
        self.credentials = credentials
        self._channels: dict[str, _Channel] = {}
        self.pending_handshakes = _PendingHandshakes()
        self.acceptor: Acceptor | None = None

    def add_channel(
        self,
        channel: str,
        message_type: Any,
        on_connection: Callable[[Connection], None],
        roles: Collection[str] = ("node",),
    ) -> None:
        """Receive `message_type` on `channel`. `on_connection` sets the connection's callbacks."""
        if len(channel.encode()) > handshake.MAX_CHANNEL_SIZE:
            raise ValueError(f"{channel=} exceeds {handshake.MAX_CHANNEL_SIZE} bytes")
        self._channels[channel] = _Channel(roles, message_type, on_connection)

    async def start(self, address: str, reuses_port: bool = False) -> None:
        """Listen on `address`. Port 0 selects a free port, which `self.address` then names."""
        uses_tls = self.credentials.uses_tls
        listen_address = select_listen_address(address) if uses_tls else address
        server_socket = bind_socket(listen_address, reuses_port)
        # Accepted sockets inherit this, which releases those of peers that lost power.
        server_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        server_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 60)
        enlarge_receive_buffer(server_socket)
        self.address = join_address(split_address(address)[0], server_socket.getsockname()[1])
        self.accept_connections(server_socket)
        if reuses_port:  # Otherwise another server with that option could share the port.
            server_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 0)

    def accept_connections(self, server_socket: socket.socket) -> None:
        context = create_server_context(self.credentials)
        self.acceptor = Acceptor(
            server_socket, lambda: _ServerHandshake(self), context, self.credentials.secret
        )

    def close(self) -> None:
        """Stop accepting. Authenticated connections belong to their channels and stay open."""
        if self.acceptor is not None:
            self.acceptor.close()
            self.acceptor = None
        self.pending_handshakes.abort_all()

    def _authorize_principal(self, principal: Principal, channel: str) -> Status:
        if channel not in self._channels:
            return Status.OTHER_SHARD if SHARD_SEPARATOR in channel else Status.UNKNOWN_CHANNEL
        if principal.role not in self._channels[channel].roles:
            return Status.ROLE_REFUSED
        if principal.role != "node" and self.is_revoked(principal):
            return Status.REVOKED
        return Status.ACCEPTED


class _PendingHandshakes:
    """Bounds the number and the age of unauthenticated connections, with one shared timer."""

    def __init__(self) -> None:
        self._deadlines: dict[_Abortable, float] = {}  # Oldest first.
        self._timer: asyncio.TimerHandle | None = None

    def add(self, transport: _Abortable) -> None:
        if len(self._deadlines) >= MAX_PENDING_HANDSHAKES:
            self._abort_oldest()
        loop = asyncio.get_running_loop()
        self._deadlines[transport] = loop.time() + HANDSHAKE_TIMEOUT_S
        if self._timer is None:
            self._timer = loop.call_later(HANDSHAKE_TIMEOUT_S, self._abort_expired)

    def discard(self, transport: _Abortable) -> None:
        self._deadlines.pop(transport, None)

    def abort_all(self) -> None:
        while self._deadlines:
            self._abort_oldest()

    def _abort_oldest(self) -> None:
        transport = next(iter(self._deadlines))
        del self._deadlines[transport]
        transport.abort()

    def _abort_expired(self) -> None:
        loop = asyncio.get_running_loop()
        self._timer = None
        while self._deadlines:
            remaining_s = next(iter(self._deadlines.values())) - loop.time()
            if remaining_s > 0:
                self._timer = loop.call_later(remaining_s, self._abort_expired)
                return
            self._abort_oldest()


class _ServerHandshake(asyncio.Protocol):
    """Reads the hello, sends the challenge and verifies the client proof."""

    _transport: asyncio.Transport
    _principal: Principal
    _channel: str

    def __init__(self, listener: Listener) -> None:
        self._listener = listener
        self._received = b""
        self._expected_proof = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._listener.pending_handshakes.add(self._transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._listener.pending_handshakes.discard(self._transport)

    def data_received(self, data: bytes) -> None:
        if self._transport.is_closing():
            return
        self._received += data
        if not self._expected_proof:
            self._answer_hello()
        elif len(self._received) >= PROOF_SIZE:
            self._verify_proof()

    def _answer_hello(self) -> None:
        try:
            hello = handshake.decode_hello(self._received)
        except IncompatibleVersionError as error:
            self._transport.write(handshake.VERSION_REFUSAL)
            self._refuse_peer(str(error))
            return
        except ConnectionError as error:
            self._refuse_peer(str(error))
            return
        if hello is None:
            return
        self._principal, self._channel = hello
        status = self._listener._authorize_principal(self._principal, self._channel)
        secret = derive_secret(self._listener.credentials.secret, self._principal)
        challenge, expected_proof = handshake.encode_challenge(secret, self._received, status)
        self._transport.write(challenge)
        if status is Status.ACCEPTED:
            self._received, self._expected_proof = b"", expected_proof
        else:
            self._refuse_peer(status.name)

    def _verify_proof(self) -> None:
        if not hmac.compare_digest(self._received[:PROOF_SIZE], self._expected_proof):
            self._refuse_peer("the client proof is wrong")
            return
        self._listener.pending_handshakes.discard(self._transport)
        select_congestion_control(self._transport, self._principal)
        channel = self._listener._channels[self._channel]
        connection = Connection(self._transport, self._principal, channel.message_type)
        connection.signing_key = self._listener.credentials.secret
        channel.on_connection(connection)
        if len(self._received) > PROOF_SIZE:
            connection.data_received(self._received[PROOF_SIZE:])

    def _refuse_peer(self, reason: str) -> None:
        # Debug level: an unauthenticated peer must not be able to fill the log.
        logger.debug("refused peer=%s: %s", self._transport.get_extra_info("peername"), reason)
        self._transport.close()
