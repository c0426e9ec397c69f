"""Times durable blob transfers on a local shard, beside the disk's own speed."""

import argparse
import asyncio
import contextlib
import multiprocessing
import operator
import os
import re
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import uvloop

import caravel
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol import identifiers
from caravel.protocol.client_messages import PutUser, UserInfo
from caravel.store_client.blobs.client import BlobClient
from caravel.store_client.blobs.concurrency import run_pipelined
from caravel.store_client.connection import ShardConnection

REPLICA_COUNT = 3
RUN_ID = identifiers.generate_run_id(0)
# (blob_count, blob_size, concurrent transfers)
CASES = {
    "serial": (200, 16_000, 1),
    "small": (1000, 16_000, 64),
    "medium": (500, 208_000, 32),
    "large": (200, 496_000, 32),
    "map": (1, 60_000_000, 1),
    "maps": (8, 60_000_000, 8),
    "huge": (1, 2_000_000_000, 1),
}


def time_plain_writes(directory, blobs):
    """Time one sequential file per replica with the same bytes and a single sync."""

    def write_file(file):
        file.writelines(blobs.values())
        file.flush()
        os.fsync(file)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(REPLICA_COUNT) as pool:
        files = [
            stack.enter_context(tempfile.TemporaryFile(dir=directory)) for _ in range(REPLICA_COUNT)
        ]
        started_at = time.perf_counter()
        list(pool.map(write_file, files))
        return time.perf_counter() - started_at


def read_peak_memory_size(pid):
    return 1024 * int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


async def time_call(awaitable):
    started_at = time.perf_counter()
    await awaitable
    return time.perf_counter() - started_at


async def sample_commit_latency(cluster_file, samples):
    config = load_cluster_config(cluster_file)
    connection = ShardConnection(config.shards[0], config.credentials)
    command = PutUser(UserInfo("benchmark", "user", "0" * 16, is_revoked=False))
    while True:
        latency_s = await time_call(connection.call(command, type(None), 60))
        samples.put((time.monotonic(), latency_s))
        await asyncio.sleep(0.005)


def run_sampler(cluster_file, samples):
    uvloop.run(sample_commit_latency(cluster_file, samples))


def collect_latencies(samples, started_at, finished_at):
    """Return the latencies of the commits that overlap the given interval."""
    latencies_s = []
    sampled_at = 0
    while sampled_at < finished_at:
        sampled_at, latency_s = samples.get(timeout=60)
        if sampled_at >= started_at:
            latencies_s.append(latency_s)
    return latencies_s


async def measure_case(cluster, client, samples, case_name):
    blob_count, blob_size, window_size = CASES[case_name]
    contents = [os.urandom(16_000) * (blob_size // 16_000) for _ in range(blob_count)]
    blobs = {
        identifiers.build_output_blob_id(RUN_ID, identifiers.compute_digest(data)): data
        for data in contents
    }

    def upload_blob(blob_id):
        return client.upload_blobs(0, {blob_id: blobs[blob_id]}, None)

    def read_blob(blob_id):
        return client.read_blob(RUN_ID, blob_id, None)

    plain_s = time_plain_writes(cluster.directory, blobs)
    started_at = time.monotonic()
    upload_s = await time_call(run_pipelined(upload_blob, list(blobs), window_size))
    latencies_s = collect_latencies(samples, started_at, started_at + upload_s)
    read_s = await time_call(run_pipelined(read_blob, list(blobs), window_size))
    replica_pids = [node.pid for node in cluster.list_nodes() if node.role == "store"]
    replica_pids += [child.pid for pid in replica_pids for child in psutil.Process(pid).children()]
    replica_peak_mb = max(map(read_peak_memory_size, replica_pids)) / 1e6
    print(
        f"{case_name:6} {plain_s=:.3f} {upload_s=:.3f} {read_s=:.3f} {replica_peak_mb=:.0f} "
        f"commit_p50_ms={1e3 * statistics.median(latencies_s):.1f} "
        f"commit_max_ms={1e3 * max(latencies_s):.1f}"
    )


async def measure_code_reads(client, read_count=20_000):
    data = os.urandom(2000)
    blob_id = identifiers.compute_content_blob_id(data)
    await client.upload_blobs(0, {blob_id: data}, None)
    reads = run_pipelined(lambda _: client.read_blob(RUN_ID, blob_id, 60), range(read_count), 16)
    print(f"code   reads_per_s={read_count / await time_call(reads):.0f}")


async def measure_cases(cluster, case_names):
    config = load_cluster_config(cluster.cluster_file)
    client = BlobClient(config.shards, config.credentials)
    # In this process, the samples would include the delay of its own busy event loop.
    context = multiprocessing.get_context("spawn")
    samples = context.Queue()
    sampler = context.Process(target=run_sampler, args=(cluster.cluster_file, samples), daemon=True)
    sampler.start()
    await measure_code_reads(client)
    for case_name in case_names:
        await measure_case(cluster, client, samples, case_name)
    client.close()
    sampler.kill()


def measure_run(cluster, output_count=1000, output_size=16_000):
    """Time a whole run through the public client, after one that warms the executors."""
    repeat_bytes = caravel.task(operator.mul)
    with cluster.connect() as client:
        for _ in range(2):
            seeds = [os.urandom(16) for _ in range(output_count)]
            run = client.submit([repeat_bytes.bind(seed, output_size // 16) for seed in seeds])
            started_at = time.perf_counter()
            run.wait()
            run_s = time.perf_counter() - started_at
            outputs = run.result()
            read_s = time.perf_counter() - started_at - run_s
            assert outputs == [seed * (output_size // 16) for seed in seeds]
    print(f"run    {run_s=:.3f} {read_s=:.3f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    arguments = parser.parse_args()
    with caravel.LocalCluster(workers=4, slots=2, replicas=REPLICA_COUNT) as cluster:
        uvloop.run(measure_cases(cluster, arguments.cases))
        measure_run(cluster)


if __name__ == "__main__":
    main()
