"""The Noise session between workers: known answers, and damaged, replayed and cut streams."""

import asyncio
import contextlib
import os
import socket
from unittest.mock import Mock

import pytest

from caravel.protocol.limits import KIB, MIB
from caravel.transport import listener, noise
from caravel.transport.addresses import split_address
from caravel.transport.bulk_endpoint import PREFIX
from caravel.transport.connection import open_connection
from caravel.transport.credentials import issue_credentials
from caravel.worker.data import pool
from tests.data_support import build_key, read_object, run_in_event_loop, start_nodes
from tests.support import wait_until_async

# Computed by the independent implementation `noiseprotocol` 0.3.1.
EXPECTED_MESSAGES = [
    "a4e09292b651c278b9772c569f5fa9bb13d906b46ab68c9df9dc2b4409f8a209"
    "1e7e075088b072ad17579a2f4c1ad395c87a87",
    "ce8d3ad1ccb633ec7b70c17814a5c76ecd029685050d344745ba05870e587d59"
    "a422315f20f4928d71628cb0bba85182560381",
    "8cd6936b4eb0b6691221c33c09bb690e753c7e21c0",
    "4df9e70c5d5655fb6b13b36471ee9d09624d66f2",
    "c7c08eb3ec8e292023df1520400a298eb21b81ed",
]


def test_messages_equal_those_of_an_independent_implementation(monkeypatch):
    keys = [bytes([value]) * 32 for value in (1, 2)]
    monkeypatch.setattr(noise, "token_bytes", Mock(side_effect=keys))
    initiator, responder = [
        noise.HandshakeState(bytes(range(32)), b"prologue", flag) for flag in (True, False)
    ]
    messages = [initiator.write_message(b"one")]
    assert responder.read_message(messages[0]) == b"one"
    messages.append(responder.write_message(b"two"))
    assert initiator.read_message(messages[1]) == b"two"
    sender, receiver = initiator.split_keys(), responder.split_keys()
    for payload in (b"three", b"four", b"five"):
        messages.append(sender[0].encrypt_message(payload))
        assert receiver[1].decrypt_message(messages[-1]) == payload
        sender, receiver = receiver, sender
    assert [message.hex() for message in messages] == EXPECTED_MESSAGES


@contextlib.asynccontextmanager
async def insert_proxy(monkeypatch, holder, transform_answer=lambda offset, data: data):
    """Yield the bytes that the reader and the holder send. An empty transform cuts the stream."""
    requests, answers = bytearray(), bytearray()

    async def forward_data(stream, writer, record, transform):
        offset = 0
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while not writer.is_closing() and (data := transform(offset, await stream.read(7001))):
                offset += len(data)
                record += data
                if not writer.is_closing():
                    writer.write(data)

    async def serve_reader(stream, writer):
        holder_stream, holder_writer = await connect_to_node(holder)
        await asyncio.gather(
            forward_data(stream, holder_writer, requests, lambda offset, data: data),
            forward_data(holder_stream, writer, answers, transform_answer),
        )

    with contextlib.closing(await asyncio.start_server(serve_reader, "127.0.0.1", 0)) as server:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        monkeypatch.setattr(pool, "get_worker_address", lambda _: address)
        yield requests, answers


async def connect_to_node(node):
    return await asyncio.open_connection(*split_address(node.listener.address))


async def exchange_bytes(node, data, closes_stream=True):
    stream, writer = await connect_to_node(node)
    with contextlib.closing(writer), contextlib.suppress(OSError):
        writer.write(data)
        if closes_stream:
            writer.write_eof()
        return await stream.read()
    return b""


@run_in_event_loop
async def test_traffic_is_encrypted_and_a_replay_gets_no_answer(tmp_path, monkeypatch):
    async with (
        start_nodes(tmp_path, 3, uses_tls=True) as (holder, reader, other),
        insert_proxy(monkeypatch, holder) as (requests, answers),
    ):
        references = [await holder.add_output(0, KIB), await holder.add_output(1, 300 * KIB)]
        await reader.fetch_and_verify(references)
        for reference in references:
            assert reference.digest not in requests
            assert read_object(holder.store, build_key(reference))[:32] not in answers
        for node in (holder, other):
            assert await exchange_bytes(node, requests) == b""
        assert holder.counters.sent_bytes == 301 * KIB


@pytest.mark.parametrize("is_truncated", [False, True])
@pytest.mark.parametrize("damaged_offset", [10, 60, 1000, 200 * KIB])
@run_in_event_loop
async def test_damaged_bytes_are_never_accepted(
    tmp_path, monkeypatch, damaged_offset, is_truncated
):
    def damage_answer(offset, data):
        index = damaged_offset - offset
        if not 0 <= index < len(data):
            return data
        return b"" if is_truncated else data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :]

    async with (
        start_nodes(tmp_path, 2, uses_tls=True) as (holder, reader),
        insert_proxy(monkeypatch, holder, damage_answer),
    ):
        reference = await holder.add_output(0, MIB)
        if damaged_offset < noise.MAX_MESSAGE_SIZE:
            assert await reader.start_fetch([reference]) == ([reference], None)
            assert reader.counters.received_bytes == 0
        else:  # Each connection delivers its intact messages, and the next one resumes.
            await reader.fetch_and_verify([reference])
            assert reader.counters.received_bytes == MIB
        assert reader.counters.digest_mismatches == 0


@run_in_event_loop
async def test_transfer_continues_with_a_new_key_at_the_nonce_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(noise, "MAX_MESSAGE_COUNT", 100)
    async with start_nodes(tmp_path, 2, uses_tls=True) as (holder, reader):
        await reader.fetch_and_verify([await holder.add_output(0, 20 * MIB)])
        assert reader.counters.opened_connections > 3


@pytest.mark.parametrize("uses_tls", [False, True])
@run_in_event_loop
async def test_port_survives_malformed_and_unfinished_handshakes(tmp_path, monkeypatch, uses_tls):
    async with start_nodes(tmp_path, 2, uses_tls) as (holder, reader):
        for size in (0, 1, 31, 32, 48, 100, 65_535):
            for message in (bytes(size), os.urandom(size), os.urandom(size // 2)):
                assert await exchange_bytes(holder, PREFIX + size.to_bytes(2) + message) == b""
        context = holder.plane.pool._endpoint.context
        initiator = noise.HandshakeState(
            context.preshared_key, PREFIX + context.node_id.encode(), True
        )
        message = initiator.write_message(b"\xc1")  # Authentic, but not MessagePack.
        assert await exchange_bytes(holder, PREFIX + len(message).to_bytes(2) + message) == b""
        with monkeypatch.context() as patch:
            patch.setattr(listener, "HANDSHAKE_TIMEOUT_S", 0.05)
            for data in (b"", PREFIX):
                assert await exchange_bytes(reader, data, closes_stream=False) == b""
        await reader.fetch_and_verify([await holder.add_output(0, KIB)])

        connections, address = [], holder.listener.address
        holder.listener.add_channel("other", bytes, connections.append)
        await open_connection(address, holder.listener.credentials, "other", bytes, Mock(), Mock())
        await wait_until_async(lambda: connections)


@run_in_event_loop
async def test_secret_of_a_user_opens_no_stream(tmp_path):
    async with start_nodes(tmp_path, 2, uses_tls=True) as (holder, reader):
        user_secret = issue_credentials(holder.listener.credentials, "ada", "admin").secret
        reader.plane.pool._endpoint.context.preshared_key = noise.derive_preshared_key(user_secret)
        reference = await holder.add_output(0, KIB)
        assert await reader.start_fetch([reference]) == ([reference], None)
        assert holder.counters.sent_bytes == 0


@run_in_event_loop
async def test_unanswered_connection_attempt_is_repeated_and_closed(tmp_path, monkeypatch):
    def connect_socket(peer_socket, address):
        attempts.append(peer_socket)
        connect_normally(peer_socket, full_server.getsockname() if len(attempts) < 3 else address)

    attempts, connect_normally = [], socket.socket.connect
    # Linux drops each SYN for a listening socket whose queue is full.
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as full_server,
        socket.create_connection(full_server.getsockname()),
    ):
        async with start_nodes(tmp_path, 2) as (holder, reader):
            monkeypatch.setattr(socket.socket, "connect", connect_socket)
            await reader.fetch_and_verify([await holder.add_output(0, KIB)])
            assert reader.counters.opened_connections == 1
            assert [item.fileno() for item in attempts[:2]] == [-1, -1]
