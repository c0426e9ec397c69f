"""Count an upload's round trips between writer and store, through a proxy that adds 100 ms."""

import asyncio
import functools
import os
import time

import uvloop

import caravel
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol import identifiers
from caravel.store_client.blobs.client import BlobClient
from caravel.transport.addresses import split_address

ROUND_TRIP_S = 0.1


async def copy_with_delay(reader, writer):
    chunks = asyncio.Queue()

    async def write_chunks():
        while True:
            due_time, data = await chunks.get()
            await asyncio.sleep(due_time - time.monotonic())
            writer.write(data)

    task = asyncio.create_task(write_chunks())
    while data := await reader.read(1 << 20):
        chunks.put_nowait((time.monotonic() + ROUND_TRIP_S / 2, data))
    task.cancel()


async def forward_connection(address, reader, writer):
    peer_reader, peer_writer = await asyncio.open_connection(*split_address(address))
    await asyncio.gather(copy_with_delay(reader, peer_writer), copy_with_delay(peer_reader, writer))


async def count_round_trips(config):
    addresses = []
    for address in config.shards[0]:
        handler = functools.partial(forward_connection, address)
        server = await asyncio.start_server(handler, "127.0.0.1")
        addresses.append(f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
    client = BlobClient([addresses], config.credentials)
    for size in 10, 200_000, 1_000_000, 3_000_000, 5_000_000, 60_000_000:
        data, run_id = os.urandom(size), identifiers.generate_run_id(0)
        blob_id = identifiers.build_output_blob_id(run_id, identifiers.compute_digest(data))
        start_time = time.monotonic()
        await client.upload_blobs(0, {blob_id: data}, None)
        print(f"{size=} round_trips={(time.monotonic() - start_time) / ROUND_TRIP_S:.1f}")


with caravel.LocalCluster(workers=0) as cluster:
    uvloop.run(count_round_trips(load_cluster_config(cluster.cluster_file)))
