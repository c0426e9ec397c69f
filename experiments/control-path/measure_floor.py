"""The CPU time of a server that only answers lone messages on 1,000 connections, once per round."""

import asyncio
import contextlib
import json
import multiprocessing
import os
import random
import select
import socket
import tempfile
import time
from pathlib import Path

import uvloop
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from caravel.configuration.certificates import add_certificates
from caravel.system.heap_trimming import limit_heap_fragmentation
from caravel.transport.credentials import create_node_credentials
from caravel.transport.tls import NODE_SERVER_NAME, create_server_context, get_client_context

CONNECTION_COUNT, RATE, ROUND_INTERVAL_S, DURATION_S = 1000, 2000, 0.004, 2.5
KEY, NONCE, REPLY = bytes(32), bytes(12), bytes(500)  # The traffic is no secret.
REQUEST = AESGCM(KEY).encrypt(NONCE, bytes(300), None)
VARIANTS = "tls", "plain", "aes", "aes-read-per-round"


def send_requests(port, credentials):
    async def run_clients():
        loop, context = asyncio.get_running_loop(), get_client_context(credentials)
        options = {"ssl": context, "server_hostname": NODE_SERVER_NAME} if context else {}
        transports = [
            (await loop.create_connection(asyncio.Protocol, "127.0.0.1", port, **options))[0]
            for _ in range(CONNECTION_COUNT)
        ]
        due_time = time.monotonic()
        while True:
            due_time += random.expovariate(RATE)
            while time.monotonic() < due_time:
                await asyncio.sleep(0)
            random.choice(transports).write(REQUEST)

    uvloop.run(run_clients())


async def measure_server(variant, server_socket, credentials):
    loop, senders, peers, poller = asyncio.get_running_loop(), [], {}, select.epoll()

    class Peer(asyncio.Protocol):
        def connection_made(self, transport):
            self.transport, self.cipher = transport, AESGCM(KEY) if "aes" in variant else None
            descriptor = transport.get_extra_info("socket").fileno()
            peers[descriptor] = self
            if variant == "aes-read-per-round":
                loop.call_soon(transport.pause_reading)
                poller.register(descriptor, select.EPOLLIN)

        def data_received(self, data):
            if self.cipher:
                self.cipher.decrypt(NONCE, data[: len(REQUEST)], None)
            senders.append(self)

    def run_round():
        nonlocal reply_count
        loop.call_later(ROUND_INTERVAL_S, run_round)
        for descriptor, _ in poller.poll(0):
            if data := os.read(descriptor, 65536):
                peers[descriptor].data_received(data)
        reply_count += len(senders)
        for peer in senders:
            peer.transport.write(peer.cipher.encrypt(NONCE, REPLY, None) if peer.cipher else REPLY)
        senders.clear()

    reply_count = 0
    await loop.create_server(Peer, sock=server_socket, ssl=create_server_context(credentials))
    run_round()
    while reply_count < 500:
        await asyncio.sleep(0.1)
    reply_count, start_s = 0, time.process_time()
    await asyncio.sleep(DURATION_S)
    return round(1e6 * (time.process_time() - start_s) / reply_count, 1)


def measure_variant(variant, directory):
    credentials = create_node_credentials()
    if variant == "tls":
        credentials = add_certificates(credentials, Path(directory))
    with contextlib.closing(socket.create_server(("127.0.0.1", 0))) as server_socket:
        arguments = server_socket.getsockname()[1], credentials
        client = multiprocessing.get_context("spawn").Process(target=send_requests, args=arguments)
        client.start()
        try:
            return uvloop.run(measure_server(variant, server_socket, credentials))
        finally:
            client.kill()


if __name__ == "__main__":
    limit_heap_fragmentation()
    with tempfile.TemporaryDirectory() as directory:
        costs_us = {variant: measure_variant(variant, directory) for variant in VARIANTS}
    print(json.dumps({"cpu_us_per_exchange": costs_us}))
