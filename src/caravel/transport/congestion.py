"""The congestion control of connections between nodes."""

import asyncio
import socket

from caravel.transport.credentials import Principal


def select_congestion_control(transport: asyncio.Transport, client: Principal) -> None:
    """Use Reno, which Linux lets every user select, unless `client` may be on a distant network.

    A system's default may be BBR, whose pacing limits transfers on a fast link.
    """
    # An operator may use the nodes' cluster file on macOS or Windows.
    if client.role == "node" and hasattr(socket, "TCP_CONGESTION"):
        peer_socket = transport.get_extra_info("socket")
        peer_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
