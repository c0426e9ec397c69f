"""Measures the CPU time of a connection, and of one frame per batch against one per message."""

import asyncio
import struct
import tempfile
import time
from pathlib import Path

import msgspec
import uvloop

from caravel.configuration.certificates import add_certificates
from caravel.protocol.client_messages import Request, WatchRun
from caravel.transport.connection import open_connection
from caravel.transport.credentials import create_node_credentials
from caravel.transport.framing import FrameDecoder, FrameEncoder
from caravel.transport.listener import Listener

MESSAGE = Request(1, WatchRun("0" * 28, 1.0, True))
MESSAGE_COUNT = 320_000
CONNECTION_COUNT = 2000


class EchoProtocol(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.transport.write(data)


async def measure_unauthenticated_connections():
    loop = asyncio.get_running_loop()
    server = await loop.create_server(EchoProtocol, "127.0.0.1", 0)
    address = server.sockets[0].getsockname()
    for _ in range(CONNECTION_COUNT):
        protocol = ReplyProtocol()
        transport, _ = await loop.create_connection(lambda protocol=protocol: protocol, *address)
        transport.write(b"ping")
        await protocol.reply
        transport.close()


class ReplyProtocol(asyncio.Protocol):
    def __init__(self):
        self.reply = asyncio.Future()

    def data_received(self, data):
        self.reply.set_result(data)


async def measure_connections(credentials):
    listener = Listener(credentials)
    listener.add_channel("echo", Request, lambda peer: setattr(peer, "on_message", peer.send))
    await listener.start("127.0.0.1:0")
    for _ in range(CONNECTION_COUNT):
        reply = asyncio.Future()
        connection = await open_connection(
            listener.address, credentials, "echo", Request, reply.set_result, lambda: None
        )
        connection.send(MESSAGE)
        await reply
        connection.close()


def transfer_batch_frames(batch_size):
    encoder, decoder = FrameEncoder(), FrameDecoder(Request)
    for _ in range(MESSAGE_COUNT // batch_size):
        for _ in range(batch_size):
            encoder.add_message(MESSAGE)
        decoder.decode_messages(bytes(encoder.take_frame()))


def transfer_message_frames(batch_size):
    """The design that lost, inlined and without limit checks: a length prefix per message."""
    length = struct.Struct("!I")
    encode, decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(Request).decode
    for _ in range(MESSAGE_COUNT // batch_size):
        parts = []
        for _ in range(batch_size):
            body = encode(MESSAGE)
            parts += length.pack(len(body)), body
        stream, offset = memoryview(b"".join(parts)), 0
        while offset < len(stream):
            end = offset + 4 + length.unpack_from(stream, offset)[0]
            decode(stream[offset + 4 : end])
            offset = end


def report_cpu_time(label, count, function, *arguments):
    started_at = time.process_time()
    function(*arguments)
    print(f"{label}: {(time.process_time() - started_at) / count * 1e6:.2f} us")


with tempfile.TemporaryDirectory() as directory:
    plaintext = create_node_credentials()
    encrypted = add_certificates(plaintext, Path(directory))
    for _ in range(3):
        report_cpu_time(
            "TCP only", CONNECTION_COUNT, uvloop.run, measure_unauthenticated_connections()
        )
        report_cpu_time("HMAC", CONNECTION_COUNT, uvloop.run, measure_connections(plaintext))
        report_cpu_time("TLS", CONNECTION_COUNT, uvloop.run, measure_connections(encrypted))
        for size in (1, 32):
            report_cpu_time(f"frame per batch, {size}", MESSAGE_COUNT, transfer_batch_frames, size)
            report_cpu_time(
                f"frame per message, {size}", MESSAGE_COUNT, transfer_message_frames, size
            )
