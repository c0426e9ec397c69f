"""Accepting connections while the event loop is busy."""

import asyncio
import contextlib
import socket
from unittest.mock import Mock

import uvloop

from caravel.transport.acceptor import Acceptor


def test_waiting_connections_are_accepted_in_a_few_iterations():
    async def accept_connections(resources):
        server_socket = socket.create_server(("127.0.0.1", 0))
        transports = []
        protocol = Mock(asyncio.Protocol, connection_made=transports.append)
        with contextlib.closing(Acceptor(server_socket, lambda: protocol, None)):
            for _ in range(100):
                resources.enter_context(socket.create_connection(server_socket.getsockname()))
            for _ in range(10):
                await asyncio.sleep(0)
        assert len(transports) == 100
        for transport in transports:
            peer_socket = transport.get_extra_info("socket")
            assert peer_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY)
            transport.close()

    with contextlib.ExitStack() as resources:
        uvloop.run(accept_connections(resources))
