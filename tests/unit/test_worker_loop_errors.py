"""Which errors in a worker's event loop end the process."""

import asyncio
import os
import socket
from unittest.mock import Mock

import pytest

from caravel.configuration.certificates import add_certificates
from caravel.protocol.errors import CaravelError
from caravel.transport.credentials import create_node_credentials
from caravel.worker.node import _handle_loop_error
from tests.support import wait_until_async
from tests.unit.test_transport import run_with_server


@pytest.fixture
def exit_codes(monkeypatch):
    exit_codes = []
    monkeypatch.setattr(os, "_exit", exit_codes.append)
    return exit_codes


def run_with_tls_connection(scenario, directory):
    async def run_scenario(server):
        asyncio.get_running_loop().set_exception_handler(_handle_loop_error)
        connection, events = await server.connect()
        connection.send(b"ping")
        await wait_until_async(lambda: events)
        await scenario(connection, server.connections[0])
        await wait_until_async(lambda: "closed" in events)

    run_with_server(run_scenario, add_certificates(create_node_credentials(), directory))


def test_writes_after_a_socket_error_close_only_the_connection(tmp_path, exit_codes):
    async def scenario(connection, peer):
        with connection._transport.get_extra_info("socket").dup() as duplicate:
            duplicate.shutdown(socket.SHUT_WR)  # Writes now fail as they do after a reset.
        for _ in range(3):
            connection.send(b"message", expects_more=False)

    run_with_tls_connection(scenario, tmp_path)
    assert exit_codes == []


@pytest.mark.parametrize("error_type", [OSError, CaravelError])
def test_error_in_a_callback_ends_the_process(tmp_path, exit_codes, error_type):
    async def scenario(connection, peer):
        asyncio.get_running_loop().call_soon(Mock(side_effect=error_type("internal error")))
        connection.close()

    run_with_tls_connection(scenario, tmp_path)
    assert exit_codes == [os.EX_SOFTWARE]


@pytest.mark.parametrize("error_type", [RuntimeError, OSError])
def test_error_in_a_message_handler_ends_the_process(tmp_path, exit_codes, error_type):
    def raise_error(message):
        raise error_type("internal error")

    async def scenario(connection, peer):
        connection.on_message = raise_error
        peer.send(b"message")

    run_with_tls_connection(scenario, tmp_path)
    assert exit_codes == [os.EX_SOFTWARE]
