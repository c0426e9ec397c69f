"""What registered schedules cost a leader: python -m benchmarks.schedules --count 10000"""

import argparse
import asyncio
import contextlib
import json
import os
import signal
import statistics
import time

import psutil

import caravel
from caravel.configuration.cluster_file import load_cluster_config
from caravel.transport.metrics import fetch_metrics

TIME_ZONES = "UTC", "Europe/Berlin", "America/Denver", "Asia/Kolkata"
CONCURRENCY = 32
IDLE_DURATION_S = 10


def build_graph(tile=-1):
    return caravel.task(abs).bind(tile)


def find_leader(cluster):
    return next(node for node in cluster.list_nodes() if node.is_leader)


def summarize_ms(durations_s):
    p50, p99 = (statistics.quantiles(durations_s, n=100)[index] for index in (49, 98))
    return [round(1e3 * value, 1) for value in (p50, p99, max(durations_s))]


async def measure_duration(awaitable):
    start_time = time.perf_counter()
    await awaitable
    return time.perf_counter() - start_time


async def call_concurrently(function, count):
    indices = iter(range(count))

    async def call_remaining():
        for index in indices:
            await function(index)

    await asyncio.gather(*(call_remaining() for _ in range(CONCURRENCY)))


async def run_plain_graph(client, user=None):
    assert await (await client.submit(build_graph(), user=user)).result() == 1


async def run_pipeline(client):
    assert await (await client.submit_pipeline("probe", {"tile": -2})).result() == 2


async def measure_leader(cluster, client):
    leader = find_leader(cluster)
    process = psutil.Process(leader.pid)
    cpu_s = sum(process.cpu_times()[:2])
    await asyncio.sleep(IDLE_DURATION_S)
    report = {"idle_cpu_percent": 100 * (sum(process.cpu_times()[:2]) - cpu_s) / IDLE_DURATION_S}
    report["rss_mb"] = process.memory_info().rss / 1e6
    for run_graph in (run_plain_graph, run_pipeline):
        durations_s = [await measure_duration(run_graph(client)) for _ in range(520)]
        report[f"{run_graph.__name__}_ms"] = summarize_ms(durations_s[20:])
    credentials = load_cluster_config(cluster.cluster_file).credentials
    report["metrics_s"] = await measure_duration(fetch_metrics(leader.address, credentials, 10))
    report["list_s"] = await measure_duration(client.list_pipelines())
    os.kill(leader.pid, signal.SIGKILL)
    report["failover_s"] = await measure_duration(client.get_pipeline("probe"))
    await asyncio.to_thread(cluster.restart_node, leader.name)
    return report


async def measure_burst(cluster, count, delay_s):
    """Make all schedules due after this many seconds, while another user runs small graphs."""
    client = await caravel.connect_async(cluster.cluster_file)
    await run_plain_graph(client)
    due_at = int(time.time() + delay_s)
    due_time = time.gmtime(due_at)
    schedule = f"{due_time.tm_sec} {due_time.tm_min} {due_time.tm_hour} * * *"
    await call_concurrently(
        lambda index: client.register_pipeline(f"p{index}", build_graph, schedule=schedule), count
    )
    assert time.time() < due_at, "the registrations took longer than --burst-delay"
    await asyncio.sleep(due_at - time.time())
    durations_s = []
    last_name = max(f"p{index}" for index in range(count))  # Equal times fire in this order.
    while not (run := (await client.get_pipeline(last_name)).last_run) or not run.status.is_final:
        for _ in range(20):
            durations_s.append(await measure_duration(run_plain_graph(client, user="other")))
    runs = await client.list_runs(None, name_prefix="p")
    await client.close()
    assert sorted(run.name for run in runs) == sorted(f"p{index}" for index in range(count))
    return {
        "last_saved_s": max(run.submitted_at for run in runs) - due_at,
        "last_finished_s": max(run.finished_at or time.time() for run in runs) - due_at,
        "other_run_ms": summarize_ms(durations_s),
    }


async def measure_cluster(cluster, count):
    async def register_schedule(index):
        # Each expression differs, and none is due during the measurement.
        schedule = f"{index % 60} {index // 60 % 24} {index // 1440 % 28 + 1} {month} *"
        zone = TIME_ZONES[index % len(TIME_ZONES)]
        await client.register_pipeline(f"p{index}", build_graph, schedule=schedule, time_zone=zone)

    month = (time.gmtime().tm_mon + 5) % 12 + 1
    async with caravel.connect_async(cluster.cluster_file) as client:
        await client.register_pipeline("probe", build_graph)
        report = {"count": count}
        report["register_s"] = await measure_duration(call_concurrently(register_schedule, count))
        report |= await measure_leader(cluster, client)
        process = psutil.Process(find_leader(cluster).pid)
        cpu_s = sum(process.cpu_times()[:2])
        submissions = call_concurrently(lambda index: client.submit_pipeline("probe"), 2000)
        report["submissions_per_s"] = 2000 / await measure_duration(submissions)
        await (await client.submit_pipeline("probe")).wait()
        report["leader_cpu_ms_per_run"] = (sum(process.cpu_times()[:2]) - cpu_s) / 2
    return report


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=10_000)
    parser.add_argument("--burst-delay", type=float, help=measure_burst.__doc__)
    arguments = parser.parse_args()
    with contextlib.closing(caravel.LocalCluster(workers=2, slots=2, shards=1)) as cluster:
        if arguments.burst_delay:
            report = asyncio.run(measure_burst(cluster, arguments.count, arguments.burst_delay))
        else:
            report = asyncio.run(measure_cluster(cluster, arguments.count))
    print(json.dumps({key: round(x, 3) if type(x) is float else x for key, x in report.items()}))


if __name__ == "__main__":
    main()
