"""Connects a bulk stream's socket. The kernel would repeat a lost SYN only after a second."""

import asyncio
import contextlib
import os
import socket

from caravel.transport.bulk_stream import BulkStream
from caravel.transport.congestion import configure_node_socket, enlarge_receive_buffer

_FIRST_ATTEMPT_DELAY_S = 0.04  # It doubles with each attempt.
_MAX_ATTEMPT_COUNT = 4
_CANCELLATION_CHECK_INTERVAL_S = 1.0


def _create_socket(family: int) -> socket.socket:
    peer_socket = socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    peer_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # On a connecting socket, this lets the first data carry the handshake's last ACK.
    peer_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
    configure_node_socket(peer_socket)
    enlarge_receive_buffer(peer_socket)
    return peer_socket


class BulkConnector:
    """Starts further attempts until one connects, and sends `hello` on that one."""

    def __init__(
        self, stream: BulkStream, family: int, socket_address: tuple[object, ...], hello: bytes
    ) -> None:
        self._stream = stream
        self._family, self._socket_address = family, socket_address
        self._hello = hello
        self._loop = asyncio.get_running_loop()
        self._sockets: list[socket.socket] = []
        self._timer: asyncio.TimerHandle | None = None

    def start_attempt(self) -> None:
        if self._stream.is_closed:
            self._close_sockets()
            return
        delay_s = _CANCELLATION_CHECK_INTERVAL_S
        if len(self._sockets) < _MAX_ATTEMPT_COUNT:
            delay_s = _FIRST_ATTEMPT_DELAY_S * 2 ** len(self._sockets)
            try:
                self._sockets.append(peer_socket := _create_socket(self._family))
                with contextlib.suppress(BlockingIOError):
                    peer_socket.connect(self._socket_address)
            except OSError as error:
                self._report_failure(error)
                return
            self._loop.add_writer(peer_socket.fileno(), self._handle_writable, peer_socket)
        self._timer = self._loop.call_later(delay_s, self.start_attempt)

    def _handle_writable(self, peer_socket: socket.socket) -> None:
        if self._stream.is_closed:
            self._close_sockets()
        elif code := peer_socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            self._report_failure(OSError(code, os.strerror(code)))
        else:
            self._sockets.remove(peer_socket)
            self._stream.attach_socket(peer_socket)
            self._loop.remove_writer(peer_socket.fileno())
            self._close_sockets()
            self._stream.write_data(self._hello)

    def _report_failure(self, error: OSError) -> None:
        self._close_sockets()
        self._stream.report_failure_later(error)

    def _close_sockets(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        while self._sockets:
            peer_socket = self._sockets.pop()
            self._loop.remove_writer(peer_socket.fileno())
            peer_socket.close()
