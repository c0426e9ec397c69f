"""Print the CPU time per GB of an encrypted chain of replicas, and of a read as a user.

benchmarks/isolated python experiments/striped-outputs/measure_cpu.py SIZE_MB COUNT LINK_MBIT
"""

import argparse
import asyncio
import contextlib
import os
import sys
import time

import psutil
import uvloop

from benchmarks.engines import add_engine_arguments
from benchmarks.engines.caravel_engine import start_cluster
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol import identifiers
from caravel.store_client.blobs.client import BlobClient
from caravel.store_client.blobs.sending import UploadHints


async def measure_chain(config, processes, size, count):
    client, data = BlobClient(config.shards, config.credentials), os.urandom(size)
    digest = identifiers.compute_digest(data)
    run_ids = [identifiers.generate_run_id(0) for _ in range(count + 1)]
    hints = UploadHints(size, [0, 1, 2])

    async def upload_blob(run_id):
        blobs = {identifiers.build_output_blob_id(run_id, digest): data}
        await client.upload_blobs(0, blobs, None, hints=hints)

    async def read_blob(run_id):
        await client.read_blob(run_id, identifiers.build_output_blob_id(run_id, digest), None)

    for transfer in upload_blob, read_blob:
        await transfer(run_ids[0])
        start_times_s, start_time = [sum(x.cpu_times()[:2]) for x in processes], time.monotonic()
        for run_id in run_ids[1:]:
            await transfer(run_id)
        gigabytes, duration_s = size * count / 1e9, time.monotonic() - start_time
        times_s = [
            sum(x.cpu_times()[:2]) - y for x, y in zip(processes, start_times_s, strict=True)
        ]
        costs = " ".join(f"{time_s / gigabytes:.2f}" for time_s in times_s)
        print(f"{transfer.__name__}: {gigabytes / duration_s:.2f} GB/s; CPU s/GB: {costs}")
        await asyncio.sleep(0.1)


parser = argparse.ArgumentParser()
add_engine_arguments(parser, workers=1, slots=1)
with contextlib.closing(
    start_cluster(parser.parse_args([f"--link-mbit={sys.argv[3]}"]))
) as cluster:
    replica_ids = [key for key, role in cluster.list_process_roles().items() if role == "store"]
    processes = [psutil.Process(), *(psutil.Process(x).children()[0] for x in sorted(replica_ids))]
    size, count = int(float(sys.argv[1]) * 1e6), int(sys.argv[2])
    uvloop.run(measure_chain(load_cluster_config(cluster.address), processes, size, count))
