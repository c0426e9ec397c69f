"""Counts a fetch's round trips through a proxy that adds 100 ms, except to TCP's own handshake."""

import asyncio
import functools
import os
import tempfile
import time
from pathlib import Path

import uvloop

from caravel.configuration.certificates import add_certificates
from caravel.protocol.identifiers import compute_digest, generate_run_id, generate_worker_id
from caravel.protocol.limits import GIB
from caravel.protocol.tasks import OutputReference
from caravel.transport.addresses import split_address
from caravel.transport.credentials import create_node_credentials
from caravel.transport.listener import Listener
from caravel.worker.data.plane import DataPlane

ROUND_TRIP_S = 0.1
RUN_ID = generate_run_id(0)


async def copy_with_delay(reader, writer):
    loop = asyncio.get_running_loop()
    chunks = asyncio.Queue()

    async def write_chunks():
        while True:
            due_time, data = await chunks.get()
            await asyncio.sleep(due_time - loop.time())
            writer.write(data)

    task = asyncio.create_task(write_chunks())
    while data := await reader.read(1 << 20):
        chunks.put_nowait((loop.time() + ROUND_TRIP_S / 2, data))
    task.cancel()


async def forward_connection(address, reader, writer):
    peer_reader, peer_writer = await asyncio.open_connection(*split_address(address))
    await asyncio.gather(copy_with_delay(reader, peer_writer), copy_with_delay(peer_reader, writer))


async def start_plane(credentials, directory):
    listener = Listener(credentials)
    await listener.start("127.0.0.1:0")
    handler = functools.partial(forward_connection, listener.address)
    proxy = await asyncio.start_server(handler, "127.0.0.1")
    worker_id = generate_worker_id(f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}")
    return worker_id, DataPlane(listener, credentials, worker_id, GIB, directory / worker_id, None)


async def count_round_trips(reader, holder_id, holder, size):
    data = os.urandom(size)
    digest = compute_digest(data)
    await holder.store.add_data((RUN_ID, 0, digest), data)
    reference = OutputReference(0, digest, size, holder_id, 0, None, False)
    result, start_time = asyncio.Future(), time.monotonic()
    reader.fetcher.fetch_inputs(RUN_ID, [reference], 0, lambda *items: result.set_result(items))
    assert await result == ([], None)
    return round((time.monotonic() - start_time) / ROUND_TRIP_S, 1)


async def main(directory):
    credentials = add_certificates(create_node_credentials(), directory)
    _, reader = await start_plane(credentials, directory)
    for size in 100_000, 100_000, 1_000_000, 3_400_000:
        holder_id, holder = await start_plane(credentials, directory)
        counts = [await count_round_trips(reader, holder_id, holder, size) for _ in range(2)]
        print(f"{size=}: new and known peer {counts}", flush=True)
    print(f"opened_connections={reader.counters.opened_connections}", flush=True)


with tempfile.TemporaryDirectory() as name:
    uvloop.run(main(Path(name)))
