"""Accepts a socket's connections in batches."""

import asyncio
import logging
import socket
import ssl
from collections.abc import Callable

from caravel.protocol.limits import HANDSHAKE_TIMEOUT_S
from caravel.transport.handshake import NOISE_PREFIX
from caravel.transport.noise_transport import NoiseTransport

logger = logging.getLogger(__name__)

ACCEPT_BATCH_SIZE = 64
# Linux lowers it to net.core.somaxconn. `socket.SOMAXCONN` is 128 in some builds of Python.
LISTEN_BACKLOG = 65_535
_ERROR_PAUSE_S = 0.1


class Acceptor:
    """Owns `server_socket`.

    A server of uvloop accepts one connection per event loop iteration. A new shard leader, whose
    iterations are long, would therefore need seconds to accept the connections of all workers.
    """

    def __init__(
        self,
        server_socket: socket.socket,
        protocol_factory: Callable[[], asyncio.Protocol],
        context: ssl.SSLContext | None,
        cluster_secret: bytes = b"",
    ) -> None:
        """With a `context`, each peer uses either TLS or, with `cluster_secret`, Noise."""
        self._cluster_secret = cluster_secret
        self.on_socket: Callable[[socket.socket], None] = self.serve_socket
        self.server_socket = server_socket
        self._protocol_factory = protocol_factory
        self._context = context
        self._loop = asyncio.get_running_loop()
        self._tasks: set[asyncio.Task[None]] = set()
        self._resume_timer: asyncio.TimerHandle | None = None
        server_socket.setblocking(False)
        server_socket.listen(LISTEN_BACKLOG)
        self._resume_accepting()

    def close(self) -> None:
        if self._resume_timer is not None:
            self._resume_timer.cancel()
        for task in self._tasks:
            # Deferred until the task has started, and so has a transport that closes its socket.
            self._loop.call_soon(task.cancel)
        self._loop.remove_reader(self.server_socket.fileno())
        self.server_socket.close()

    def _resume_accepting(self) -> None:
        self._loop.add_reader(self.server_socket.fileno(), self._accept_batch)

    def _accept_batch(self) -> None:
        for _ in range(ACCEPT_BATCH_SIZE):
            try:
                peer_socket, _ = self.server_socket.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:  # Typically the descriptor limit. The socket stays readable.
                logger.warning("cannot accept a connection: %s; check `ulimit -Hn`", error)
                self._loop.remove_reader(self.server_socket.fileno())
                self._resume_timer = self._loop.call_later(_ERROR_PAUSE_S, self._resume_accepting)
                return
            self.on_socket(peer_socket)

    def serve_socket(self, peer_socket: socket.socket) -> None:
        task = self._loop.create_task(self._create_transport(peer_socket))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _create_transport(self, peer_socket: socket.socket) -> None:
        protocol_factory, context = self._protocol_factory, self._context
        try:
            if context is not None and await self._read_noise_prefix(peer_socket):
                protocol_factory, context = self._create_noise_transport, None
            await self._loop.connect_accepted_socket(
                protocol_factory,
                peer_socket,
                ssl=context,
                ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S if context else None,
            )
        except OSError as error:
            logger.debug("a connection failed before authentication: %r", error)

    def _create_noise_transport(self) -> asyncio.Protocol:
        return NoiseTransport(self._protocol_factory(), self._cluster_secret, is_initiator=False)

    async def _read_noise_prefix(self, peer_socket: socket.socket) -> bool:
        """Consume the first byte only if it is the prefix. A failure closes `peer_socket`."""
        readable, descriptor = asyncio.Event(), peer_socket.fileno()
        self._loop.add_reader(descriptor, readable.set)
        try:
            try:
                async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                    await readable.wait()
            finally:
                self._loop.remove_reader(descriptor)
            first_byte = peer_socket.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
            return first_byte == NOISE_PREFIX and bool(peer_socket.recv(1))
        except BaseException:
            peer_socket.close()
            raise
