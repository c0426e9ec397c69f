import asyncio
import contextlib
import os
import struct
from unittest.mock import Mock

import msgspec
import pytest
import uvloop

from caravel.configuration.certificates import add_certificates
from caravel.protocol.errors import (
    AuthenticationError,
    ConfigurationError,
    IncompatibleVersionError,
)
from caravel.protocol.limits import MAX_FRAME_SIZE, MIB
from caravel.transport import connection as connection_module
from caravel.transport import handshake, noise
from caravel.transport import listener as listener_module
from caravel.transport.addresses import split_address
from caravel.transport.connection import open_connection
from caravel.transport.credentials import (
    NODE_PRINCIPAL,
    create_node_credentials,
    issue_credentials,
)
from caravel.transport.framing import FrameEncoder
from caravel.transport.listener import Listener
from tests.support import wait_until_async


class EchoServer:
    connects_as_user = False  # On an encrypted cluster, users have TLS and nodes have Noise.

    def __init__(self, credentials):
        self.credentials = credentials
        self.connections = []
        self.listener = Listener(credentials)
        self.listener.add_channel("echo", bytes, self.accept_connection, roles=("node", "user"))
        self.listener.add_channel("nodes", bytes, self.accept_connection)

    def accept_connection(self, connection):
        self.connections.append(connection)
        connection.on_message = connection.send

    async def connect(self, credentials=None, channel="echo"):
        """Return a connection and the list of its events: messages, then "closed"."""
        events, credentials = [], credentials or self.credentials
        connection = await open_connection(
            self.listener.address,
            issue_credentials(credentials, "ada") if self.connects_as_user else credentials,
            channel,
            bytes,
            events.append,
            lambda: events.append("closed"),
        )
        return connection, events

    async def open_stream(self):
        return await asyncio.open_connection(*split_address(self.listener.address))

    async def assert_serving(self):
        connection, events = await self.connect()
        connection.send(b"ping")
        assert await wait_until_async(lambda: events) == [b"ping"]
        connection.close()


def run_with_server(scenario, credentials=None, run_loop=uvloop.run):
    async def run_scenario():
        server = EchoServer(credentials or create_node_credentials())
        await server.listener.start("127.0.0.1:0")
        try:
            await asyncio.wait_for(scenario(server), 120)
        finally:
            server.listener.close()
            for connection in server.connections:
                connection.close()

    run_loop(run_scenario())


async def read_until_closed(reader):
    with contextlib.suppress(ConnectionError):
        return await reader.read()
    return b""


@pytest.fixture(params=["plaintext", "noise", "tls"])
def credentials(request, tmp_path, monkeypatch):
    credentials = create_node_credentials()
    monkeypatch.setattr(EchoServer, "connects_as_user", request.param == "tls")
    return credentials if request.param == "plaintext" else add_certificates(credentials, tmp_path)


both_loops = pytest.mark.parametrize("run_loop", [uvloop.run, asyncio.run], ids=["uv", "asyncio"])


@both_loops
def test_messages_arrive_in_order_and_close_fires_once(credentials, run_loop):
    async def check_echo(server):
        connection, events = await server.connect()
        expected = [os.urandom(size) for size in [0, 1, 3 * MIB, *range(2000), MIB]]
        for message in expected:
            connection.send(message)
        await connection.drain()
        await wait_until_async(lambda: len(events) == len(expected))
        server.connections[0].send(b"last")
        server.connections[0].close()
        await wait_until_async(lambda: connection.is_closed)
        connection.close()
        connection.send(b"ignored")
        await server.assert_serving()
        assert events == [*expected, b"last", "closed"]

    run_with_server(check_echo, credentials, run_loop)


def test_deferred_message_shares_the_next_write():
    async def send_messages(server):
        connection, events = await server.connect()
        await server.assert_serving()
        connection.defer_message(b"first")
        await server.assert_serving()
        assert not events
        connection.send(b"second")
        await wait_until_async(lambda: events == [b"first", b"second"])
        assert connection.traffic.write_count == 1

    run_with_server(send_messages)


def test_wrong_secret_is_refused(credentials):
    async def check_refusal(server):
        with pytest.raises(AuthenticationError, match="secret does not match"):
            await server.connect(msgspec.structs.replace(credentials, secret=os.urandom(32)))
        assert not server.connections
        await server.assert_serving()

    run_with_server(check_refusal, credentials)


def test_certificate_of_another_cluster_is_refused(tmp_path_factory):
    base = create_node_credentials()
    first, second = (add_certificates(base, tmp_path_factory.mktemp("tls")) for _ in range(2))

    async def check_refusal(server):
        with pytest.raises(AuthenticationError, match="certificate"):
            await server.connect(issue_credentials(second, "ada"))

    run_with_server(check_refusal, first)


def test_user_credentials_prove_only_their_own_principal():
    async def check_user(server):
        user = issue_credentials(server.credentials, "zoë")
        await server.connect(user)
        await wait_until_async(lambda: server.connections)
        assert server.connections[0].principal == user.principal
        with pytest.raises(AuthenticationError, match="role may not use"):
            await server.connect(user, "nodes")
        with pytest.raises(AuthenticationError, match="does not serve"):
            await server.connect(user, "missing")
        for change in [{"role": "node"}, {"role": "user", "name": "bob"}, {"credential_id": "0"}]:
            principal = msgspec.structs.replace(user.principal, **change)
            with pytest.raises(AuthenticationError, match="secret does not match"):
                await server.connect(msgspec.structs.replace(user, principal=principal))
        server.listener.is_revoked = lambda principal: principal == user.principal
        with pytest.raises(AuthenticationError, match="revoked"):
            await server.connect(user)
        with pytest.raises(ConfigurationError, match="cannot run a node"):
            Listener(user)
        with pytest.raises(ConfigurationError, match="cannot issue"):
            issue_credentials(user, "bob")

    run_with_server(check_user)


def test_proof_is_valid_for_one_connection_only():
    async def check_replay(server):
        hello = handshake.encode_hello(NODE_PRINCIPAL, "echo")
        encoder = FrameEncoder()
        encoder.add_message(b"replayed")
        reader, first_writer = await server.open_stream()
        first_writer.write(hello)
        challenge = await reader.readexactly(handshake.CHALLENGE_SIZE)
        proof = handshake.answer_challenge(server.credentials.secret, hello, challenge)
        reader, writer = await server.open_stream()
        writer.write(hello)
        await reader.readexactly(handshake.CHALLENGE_SIZE)
        writer.write(proof + encoder.take_frame())
        assert await read_until_closed(reader) == b""
        assert not server.connections

    run_with_server(check_replay)


@pytest.mark.parametrize(
    "garbage",
    [b"GET / HTTP/1.1\r\n\r\n", b"\xff" * 10_000, b"CRV>\0\1".ljust(handshake.HELLO_SIZE, b"\xff")],
    ids=["http", "binary", "malformed-hello"],
)
def test_garbage_closes_only_its_connection(credentials, garbage):
    async def check_garbage(server):
        reader, writer = await server.open_stream()
        writer.write(garbage)
        await read_until_closed(reader)
        assert not server.connections
        await server.assert_serving()

    run_with_server(check_garbage, credentials)


def test_protocol_version_mismatch_names_both_versions(monkeypatch):
    async def check_version(server):
        reader, writer = await server.open_stream()
        writer.write(b"CRV>" + struct.pack("!H", 99))
        refusal = await reader.read()
        expected = f"protocol_version={handshake.PROTOCOL_VERSION} .* protocol_version=99"
        monkeypatch.setattr(handshake, "PROTOCOL_VERSION", 99)
        with pytest.raises(IncompatibleVersionError, match=expected):
            handshake.answer_challenge(b"", b"", refusal)

    run_with_server(check_version)


def test_silent_peer_is_closed_after_the_handshake_timeout(monkeypatch):
    monkeypatch.setattr(listener_module, "HANDSHAKE_TIMEOUT_S", 0.05)

    async def check_timeout(server):
        reader, _writer = await server.open_stream()
        assert await read_until_closed(reader) == b""

    run_with_server(check_timeout)


def test_oversized_frame_closes_only_its_connection():
    async def check_limit(server):
        header = struct.pack("!I", 2 * MAX_FRAME_SIZE)
        connection, _ = await server.connect()
        connection.flush()
        connection._transport.write(header)
        await wait_until_async(lambda: server.connections and server.connections[0].is_closed)
        connection, events = await server.connect()
        connection.send(bytes(MAX_FRAME_SIZE + 1))
        assert await wait_until_async(lambda: events) == ["closed"]
        await server.assert_serving()

    run_with_server(check_limit)


def test_write_buffer_is_bounded(credentials, monkeypatch):
    monkeypatch.setattr(connection_module, "MAX_WRITE_BUFFER_SIZE", MIB)

    async def check_bound(server):
        connection, _ = await server.connect()
        await wait_until_async(lambda: server.connections)
        server.connections[0].pause_reading()
        for _ in range(100):
            connection.send(bytes(MIB))
        assert connection.is_closed

    run_with_server(check_bound, credentials)


@both_loops
@pytest.mark.parametrize("waits", [False, True])
def test_burst_above_the_write_buffer_limit_arrives_in_order(
    credentials, monkeypatch, run_loop, waits
):
    monkeypatch.setattr(connection_module, "MAX_WRITE_BUFFER_SIZE", 4 * MIB)
    monkeypatch.setattr(connection_module, "SEND_WINDOW_SIZE", MIB)

    async def send_burst(server):
        _, events = await server.connect()
        (sender,) = await wait_until_async(lambda: server.connections)
        sender.has_send_window = not waits
        expected = [bytes([index]) * (MIB if index % 3 else 1) for index in range(90)]
        for message in expected:
            if waits:
                await sender.wait_for_send_window()
            sender.send(message)
        await wait_until_async(lambda: len(events) == len(expected) or "closed" in events)
        assert events == expected

    run_with_server(send_burst, credentials, run_loop)


def test_transfer_has_progress_only_while_the_peer_reads(credentials, monkeypatch):
    monkeypatch.setattr(connection_module, "_READ_STALL_TIMEOUT_S", 0.2)

    async def stall_transfer(server):
        receiver, _ = await server.connect()
        (sender,) = await wait_until_async(lambda: server.connections)
        sender.send(bytes(60 * MIB))
        assert not sender.poll_transfer_progress()
        for connection in (sender, receiver):
            while not connection.poll_transfer_progress():
                assert sender.get_write_buffer_size()
                await asyncio.sleep(0)
        receiver.pause_reading()
        await sender.wait_for_send_window()
        assert sender.is_closed
        await wait_until_async(lambda: not receiver.poll_transfer_progress())

    run_with_server(stall_transfer, credentials)


def test_handled_send_error_keeps_the_connection():
    async def send_oversized_message(server):
        connection, events = await server.connect()
        connection.on_send_error = Mock(return_value=True)
        connection.send(bytes(MAX_FRAME_SIZE + 1))
        connection.send(b"next")
        assert await wait_until_async(lambda: events) == [b"next"]
        connection.on_send_error.assert_called_once()

    run_with_server(send_oversized_message)


@both_loops
@pytest.mark.parametrize("is_drained", [True, False])
def test_tls_burst_waits_outside_the_tls_buffer(tmp_path, run_loop, is_drained):
    async def send_burst(server):
        server.connects_as_user = True
        connection, events = await server.connect()
        (sender,) = await wait_until_async(lambda: server.connections)
        expected = [os.urandom(size) for size in (20 * MIB, 1, MIB, 2)]
        for message in expected:
            sender.send(message)
            sender.flush()
        assert sender.get_write_buffer_size() > MIB > sender._transport.get_write_buffer_size()
        if is_drained:
            await sender.drain()
            assert sender.get_write_buffer_size() < MIB
        sender.close()
        await wait_until_async(lambda: "closed" in events)
        assert connection.is_closed and events == [*expected, "closed"]

    run_with_server(send_burst, add_certificates(create_node_credentials(), tmp_path), run_loop)


def run_with_encrypted_server(scenario, directory):
    run_with_server(scenario, add_certificates(create_node_credentials(), directory))


@pytest.mark.parametrize("change", ["none", "flip", "repeat", "drop"])
def test_noise_hides_messages_and_delivers_only_an_intact_sequence(tmp_path, change):
    async def send_messages(server):
        connection, events = await server.connect()
        connection.flush()
        layer, writes = connection.transport, []
        socket_transport, layer._transport = layer._transport, Mock(write=writes.append)
        for message in (b"first secret", b"second secret"):
            connection.send(message, expects_more=False)
        layer._transport, (first, second) = socket_transport, writes
        assert b"secret" not in first + second
        stream = {
            "none": first + second,
            "flip": first[:-1] + bytes([first[-1] ^ 1]) + second,
            "repeat": first + first + second,
            "drop": second,
        }[change]
        for index in range(len(stream)):  # Each read may end inside a message.
            if not socket_transport.is_closing():
                socket_transport.write(stream[index : index + 1])
            await asyncio.sleep(0)
        await wait_until_async(lambda: events[-1:] in (["closed"], [b"second secret"]))
        assert (b"second secret" in events) == (change == "none")
        assert events.count(b"first secret") <= (change in ("none", "repeat"))

    run_with_encrypted_server(send_messages, tmp_path)


def test_noise_connection_outlasts_its_keys(tmp_path, monkeypatch):
    monkeypatch.setattr(noise, "MAX_MESSAGE_COUNT", 3)

    async def send_messages(server):
        connection, events = await server.connect()
        first_cipher = connection.transport._sending_cipher
        for size in range(20):
            connection.send(bytes(size), expects_more=False)
        await wait_until_async(lambda: events == list(map(bytes, range(20))))
        assert connection.transport._sending_cipher is not first_cipher

    run_with_encrypted_server(send_messages, tmp_path)


def test_encrypted_cluster_refuses_plaintext_and_a_users_secret_for_noise(tmp_path):
    async def check_refusals(server):
        with pytest.raises(ConnectionError):
            await server.connect(msgspec.structs.replace(server.credentials, ca_certificate=None))
        user = issue_credentials(server.credentials, "ada")
        with pytest.raises(AuthenticationError, match="secret does not match"):
            await server.connect(msgspec.structs.replace(user, principal=NODE_PRINCIPAL))
        assert not server.connections

    run_with_encrypted_server(check_refusals, tmp_path)
