import asyncio
import os
import socket
import struct
from unittest.mock import Mock

import pytest

from caravel.configuration.certificates import add_certificates
from caravel.protocol.limits import MIB
from caravel.transport.credentials import create_node_credentials
from caravel.transport.shared_reader import SharedReader
from tests.support import wait_until_async
from tests.unit.test_transport import run_with_server


@pytest.fixture(params=["plaintext", "noise"])
def credentials(request, tmp_path):
    credentials = create_node_credentials()
    return add_certificates(credentials, tmp_path) if request.param == "noise" else credentials


async def connect_through(reader, server):
    """Return the client's connection and events, and the server's connection."""
    connection, events = await server.connect()
    await wait_until_async(lambda: server.connections)
    reader.add_connection(peer := server.connections.pop())
    return connection, events, peer


def test_messages_wait_for_the_end_of_a_pause(credentials):
    async def send_messages(server):
        reader = SharedReader()
        connection, events, _ = await connect_through(reader, server)
        reader.pause_reads(3600)
        expected = [os.urandom(size) for size in (1, MIB, 2)]
        for message in expected:
            connection.send(message)
        await server.assert_serving()
        assert not events
        reader._end_pause()
        await wait_until_async(lambda: events == expected)

    run_with_server(send_messages, credentials)


@pytest.mark.parametrize("cause", ["client", "server", "reset", "handler"])
def test_end_of_a_connection_reaches_both_ends_and_no_other(credentials, cause):
    async def close_connections(server):
        reader = SharedReader()
        other_connection, other_events, _ = await connect_through(reader, server)
        for _ in range(3):  # Later connections reuse the descriptors.
            connection, events, peer = await connect_through(reader, server)
            peer.on_close = (closed := asyncio.Event()).set
            reader.pause_reads(0.01)
            if cause == "reset":
                connection.transport.get_extra_info("socket").setsockopt(
                    socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                )
            elif cause == "handler":
                peer.on_message = Mock(side_effect=KeyError)
            connection.send(b"last")
            if cause != "handler":
                (peer if cause == "server" else connection).close()
            await closed.wait()
            await wait_until_async(lambda events=events: "closed" in events)
        other_connection.send(b"ping")
        assert await wait_until_async(lambda: other_events) == [b"ping"]

    run_with_server(close_connections, credentials)


def test_paused_connection_keeps_its_messages_and_its_end_of_file(credentials):
    async def send_messages(server):
        connection, events, peer = await connect_through(SharedReader(), server)
        peer.on_close = (closed := asyncio.Event()).set
        peer.pause_reading()
        connection.send(b"ping")
        await server.assert_serving()
        assert not events
        peer.resume_reading()
        await wait_until_async(lambda: events == [b"ping"])
        connection.close()
        await closed.wait()
        assert peer.has_received_eof

    run_with_server(send_messages, credentials)
