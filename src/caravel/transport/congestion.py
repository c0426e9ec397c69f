"""The TCP options of connections between nodes. See journal/fetch-round-trips.md."""

import asyncio
import contextlib
import socket

from caravel.protocol.limits import MIB
from caravel.transport.credentials import Principal

_TCP_RTO_MIN_US = 45
# The default is 200 ms. A value below the delay of an ACK, 40 ms, would cause more ACKs.
_MIN_RETRANSMISSION_TIMEOUT_US = 50_000
_INITIAL_RECEIVE_SIZE = 2 * MIB


def configure_node_socket(peer_socket: socket.socket) -> None:
    """Accepted sockets inherit these options from a listening one."""
    # The default may be BBR, whose pacing slows a fast link. It stays if the administrator has
    # removed Reno from `net.ipv4.tcp_allowed_congestion_control`, or a sandbox lacks the option.
    with contextlib.suppress(OSError):
        peer_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    with contextlib.suppress(OSError):  # Linux has the option from 6.15 on.
        peer_socket.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MIN_US, _MIN_RETRANSMISSION_TIMEOUT_US)


def enlarge_receive_buffer(peer_socket: socket.socket) -> None:
    """Save a new connection the round trips in which its receive window would grow from 64 KiB.

    Linux grows the buffer to fit a low-water mark. `SO_RCVBUF` would end its automatic tuning.
    """
    for size in _INITIAL_RECEIVE_SIZE, 1:
        peer_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)


def select_congestion_control(transport: asyncio.Transport, client: Principal) -> None:
    """Keep the defaults if `client` may be on a distant network."""
    # An operator may use the nodes' cluster file on macOS or Windows.
    if client.role == "node" and hasattr(socket, "TCP_CONGESTION"):
        configure_node_socket(transport.get_extra_info("socket"))
