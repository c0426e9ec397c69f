"""The congestion control of connections between nodes."""

import asyncio
import socket

from caravel.transport.credentials import Principal


def select_reno(peer_socket: socket.socket) -> None:
    """Linux lets every user select Reno. The default may be BBR, whose pacing slows a fast link."""
    peer_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


def select_congestion_control(transport: asyncio.Transport, client: Principal) -> None:
    """Use Reno, unless `client` may be on a distant network."""
    # An operator may use the nodes' cluster file on macOS or Windows.
    if client.role == "node" and hasattr(socket, "TCP_CONGESTION"):
        select_reno(transport.get_extra_info("socket"))
