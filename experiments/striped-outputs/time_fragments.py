"""Time a map on three store hosts, as two copies and as two data fragments with one of parity.

It measures only the uploads, from a writer without a cap. The last rounds slow one host to half.

benchmarks/isolated python experiments/striped-outputs/time_fragments.py --link-mbit 400
"""

import argparse
import asyncio
import contextlib
import os
import subprocess
import time

import numpy as np
import uvloop

from benchmarks.engines import add_engine_arguments
from benchmarks.engines.caravel_engine import start_cluster
from benchmarks.harness.hosts import TOKEN_BUCKET
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.identifiers import build_output_blob_id, compute_digest, generate_run_id
from caravel.store_client.blobs.backlogs import measure_backlogs
from caravel.store_client.blobs.client import BlobClient
from caravel.store_client.blobs.concurrency import run_concurrently
from caravel.store_client.blobs.sending import BufferSource, ReplicaUpload, UploadHints

TILE_COUNT, TILE_SIZE, ACTIVE_COUNT = 32, 7_800_000, 12
TILE = os.urandom(TILE_SIZE)


def build_blob_id(data):
    return build_output_blob_id(generate_run_id(0), compute_digest(data))


async def save_copies(client, index):
    [backlog] = await measure_backlogs({0: client.list_links(0)}, TILE_SIZE, index * 2**0.5 % 1)
    hints = UploadHints(TILE_COUNT * TILE_SIZE, backlog.replica_indices, 60.0)
    await client.upload_blobs(0, {build_blob_id(TILE): TILE}, None, hints=hints)


async def save_fragments(client, index):
    first, second = np.frombuffer(TILE, np.uint8).reshape(2, -1)
    sources = [BufferSource(build_blob_id(x), x.data) for x in (first, second, first ^ second)]
    await run_concurrently(
        ReplicaUpload(link, 30).send_parts([source])
        for link, source in zip(client.list_links(0), sources, strict=True)
    )


async def time_map(client, save_tile):
    semaphore, start_time = asyncio.Semaphore(ACTIVE_COUNT), time.monotonic()

    async def save_in_turn(index):
        async with semaphore:
            await save_tile(client, index)

    await run_concurrently(map(save_in_turn, range(TILE_COUNT)))
    return round(time.monotonic() - start_time, 2)


async def compare_designs(config):
    client = BlobClient(config.shards, config.credentials)
    for rate_mbit in options.link_mbit, options.link_mbit // 2:
        command = f"tc qdisc replace dev server0 {TOKEN_BUCKET} rate {rate_mbit}mbit"
        subprocess.run(command.split(), check=True)
        for _ in range(3):
            times_s = [await time_map(client, design) for design in (save_copies, save_fragments)]
            print(f"first host at {rate_mbit=}: copies and fragments take {times_s=}")


parser = argparse.ArgumentParser()
add_engine_arguments(parser, workers=1, slots=1)
options = parser.parse_args()
with contextlib.closing(start_cluster(options)) as cluster:
    uvloop.run(compare_designs(load_cluster_config(cluster.address)))
