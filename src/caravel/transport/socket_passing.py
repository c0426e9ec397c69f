"""Lets a child process serve some of the connections to its parent's port."""

import asyncio
import errno
import socket
from collections import deque
from collections.abc import Callable
from typing import Any, cast

from caravel.transport.connection import Connection
from caravel.transport.credentials import NODE_PRINCIPAL
from caravel.transport.listener import Listener


async def wrap_socket(
    local_socket: socket.socket, message_type: Any, on_connection: Callable[[Connection], None]
) -> None:
    """Pass `on_connection` one end of a socket pair, before any message from it arrives."""

    class Attacher(asyncio.Protocol):
        def connection_made(self, transport: asyncio.BaseTransport) -> None:
            stream = cast(asyncio.Transport, transport)
            on_connection(Connection(stream, NODE_PRINCIPAL, message_type))

    await asyncio.get_running_loop().create_unix_connection(Attacher, sock=local_socket)


class SocketReceiver(socket.socket):
    """Takes the role of a listening socket for the connections that a `SocketRouter` sends."""

    def listen(self, backlog: int = 0, /) -> None:
        pass

    def accept(self) -> tuple[socket.socket, Any]:
        data, descriptors, _, _ = socket.recv_fds(self, 1, 1)
        if not data:
            raise ConnectionAbortedError("the parent process has exited")
        if not descriptors:
            raise OSError(errno.EMFILE, "the kernel has discarded a passed socket")
        return socket.socket(fileno=descriptors[0]), None


class SocketRouter:
    """Sends to `channel` the listener's connections whose first byte is `prefix`, without it."""

    def __init__(self, listener: Listener, prefix: bytes, channel: socket.socket) -> None:
        assert listener.acceptor is not None, "the listener has not started"
        self._acceptor = listener.acceptor
        self._pending_handshakes = listener.pending_handshakes
        self._prefix = prefix
        self._channel = channel
        self._loop = asyncio.get_running_loop()
        self._unsent: deque[_PendingSocket] = deque()
        channel.setblocking(False)
        listener.acceptor.on_socket = self._add_socket

    def _add_socket(self, peer_socket: socket.socket) -> None:
        pending = _PendingSocket(peer_socket)
        self._pending_handshakes.add(pending)
        self._loop.add_reader(peer_socket.fileno(), self._route_socket, pending)

    def _route_socket(self, pending: "_PendingSocket") -> None:
        peer_socket = pending.socket
        self._loop.remove_reader(peer_socket.fileno())
        try:
            if peer_socket.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT) != self._prefix:
                self._pending_handshakes.discard(pending)
                self._acceptor.serve_socket(peer_socket)
                return
            peer_socket.recv(1)
        except OSError:
            pending.abort()
            return
        self._unsent.append(pending)
        self._send_sockets()

    def _send_sockets(self) -> None:
        self._loop.remove_writer(self._channel.fileno())
        while self._unsent:
            pending = self._unsent[0]
            try:
                if pending.socket.fileno() >= 0:  # Otherwise it has expired.
                    socket.send_fds(self._channel, [b"\0"], [pending.socket.fileno()])
            except BlockingIOError:
                self._loop.add_writer(self._channel.fileno(), self._send_sockets)
                return
            except ConnectionError:
                pass  # The child has exited, which its parent reports. The peer tries another node.
            self._pending_handshakes.discard(self._unsent.popleft())
            pending.socket.close()


class _PendingSocket:
    def __init__(self, peer_socket: socket.socket) -> None:
        self.socket = peer_socket

    def abort(self) -> None:
        if self.socket.fileno() >= 0:
            asyncio.get_running_loop().remove_reader(self.socket.fileno())
            self.socket.close()
