"""Times uploads of the peak's sizes at Poisson arrivals, and a WAL's syncs on the same disk.

python upload_load.py DIRECTORY RATE [RATE ...]
"""

import asyncio
import os
import random
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

import caravel
from benchmarks.payloads import prepare_cluster_directory
from caravel.protocol import identifiers
from caravel.store_client.blobs.client import BlobClient

DURATION_S = 5
WRITER_COUNT = 16
DATA = memoryview(os.urandom(4 << 20))


async def time_upload(client, delay_s, size):
    await asyncio.sleep(delay_s)
    data = DATA[:size]
    run_id = identifiers.generate_run_id(0)
    blob_id = identifiers.build_output_blob_id(run_id, identifiers.compute_digest(data))
    start_time = time.monotonic()
    await client.upload_blobs(0, {blob_id: data}, None)
    return time.monotonic() - start_time


def time_syncs(path):
    durations_s = []
    with open(path, "wb", buffering=0) as file:
        file.write(DATA)
        os.fsync(file.fileno())
        for index in range(DURATION_S * 50):
            time.sleep(0.015)
            start_time = time.monotonic()
            os.pwrite(file.fileno(), DATA[:4096], index * 4096)
            os.fdatasync(file.fileno())
            durations_s.append(time.monotonic() - start_time)
    return durations_s


def read_blob_cpu_s():
    children = psutil.Process().children(recursive=True)
    return sum(sum(child.cpu_times()[:2]) for child in children if child.name().startswith("blobs"))


async def measure_rates(config, directory):
    generator = random.Random(1)
    clients = [BlobClient(config.shards, config.credentials) for _ in range(WRITER_COUNT)]
    await asyncio.gather(*(time_upload(client, 0, 100_000) for client in clients))
    for rate in map(int, sys.argv[2:]):
        start_cpu_s = read_blob_cpu_s()
        uploads = [
            time_upload(
                generator.choice(clients),
                generator.uniform(0, DURATION_S),
                int(56_000 * 60 ** generator.random()),
            )
            for _ in range(rate * DURATION_S)
        ]
        syncs = asyncio.to_thread(time_syncs, directory / "log")
        sync_times_s, *upload_times_s = await asyncio.gather(syncs, *uploads)
        upload_ms, sync_ms = (
            (1e3 * np.percentile(samples, [50, 90, 99])).round(1).tolist()
            for samples in (upload_times_s, sync_times_s)
        )
        cpu_ms = 1e3 * (read_blob_cpu_s() - start_cpu_s) / len(uploads)
        print(f"{rate=} {upload_ms=} {sync_ms=} {cpu_ms=:.1f}", flush=True)


with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
    cluster_config = prepare_cluster_directory(Path(name), uses_tls=True)
    with caravel.LocalCluster(workers=0, directory=name):
        uvloop.run(measure_rates(cluster_config, Path(name)))
