"""Cost and fairness as runs, queues and data grow. Usage: python growth.py [CASE...]"""

import asyncio
import sys
import time

import numpy as np
import psutil

import caravel
from caravel.cluster.inspection import probe_metrics
from caravel.configuration.cluster_file import load_cluster_config

MIB = 1 << 20


@caravel.task
def sleep(duration_s, *_):
    time.sleep(duration_s)


@caravel.task
def load(value, size=30 * MIB):
    return np.full(size // 8, value)


@caravel.task
def add(first, second):
    time.sleep(0.02)
    return first + second


def sum_metric(cluster, name):
    addresses = [node.address for node in cluster.list_nodes() if node.role == "worker"]
    metrics = probe_metrics(addresses, load_cluster_config(cluster.cluster_file).credentials)
    return sum(item.values[f"worker_{name}"] for item in metrics.values())


def measure_runs():
    async def execute_runs(cluster_file, count):
        async def execute_run(index):
            return await (await client.submit(caravel.task(abs).bind(index))).result()

        async with await caravel.connect_async(cluster_file) as client:
            assert await asyncio.gather(*map(execute_run, range(count))) == list(range(count))

    with caravel.LocalCluster(workers=4, slots=2) as cluster:
        for count in (900, 9000):
            start = time.monotonic()
            asyncio.run(execute_runs(cluster.cluster_file, count))
            print(f"{count} runs: {time.monotonic() - start:.1f} s")


def measure_queues():
    with caravel.LocalCluster(workers=2, slots=2) as cluster, cluster.connect() as client:
        processes = [psutil.Process(node.pid) for node in cluster.list_nodes()]
        for count in (2000, 200_000):
            run = client.submit([sleep.bind(600, index) for index in range(count)])
            while sum_metric(cluster, "queued_tasks") < count - 4:
                time.sleep(0.2)
            time.sleep(4)
            for process in processes:
                process.cpu_percent()
            time.sleep(4)
            print(f"{count} queued: {sum(item.cpu_percent() for item in processes):.1f}% of a core")
            run.cancel()


def measure_fold():
    cluster = caravel.LocalCluster(workers=3, slots=2, memory_limit=256 * MIB)
    with cluster, cluster.connect() as client:
        total, start = load.bind(0), time.monotonic()
        for index in range(1, 150):
            total = add.bind(total, load.bind(index))
        assert client.submit(caravel.task(np.max).bind(total)).result() == sum(range(150))
        spilled_mib = sum_metric(cluster, "spilled_bytes_total") / MIB
        print(f"fold: {time.monotonic() - start:.1f} s, {spilled_mib:.0f} MiB spilled")


def measure_sharing():
    with (
        caravel.LocalCluster(workers=2, slots=4) as cluster,
        cluster.connect("heavy") as heavy,
        cluster.connect("light") as light,
    ):
        run, times_s = heavy.submit([sleep.bind(0.7, i) for i in range(200)], priority=1), []
        while not run.get_status().is_final:
            start = time.monotonic()
            light.submit([sleep.bind(0.05, index) for index in range(30)]).result()
            times_s.append(time.monotonic() - start)
        print(f"{len(times_s)} small runs beside a wide one: at most {max(times_s):.2f} s")


def measure_hot_inputs():
    """4,000 tasks of 10 ms read one of 8 inputs of 30 MiB. The bound is 0.31 s."""
    with caravel.LocalCluster(workers=16, slots=8) as cluster, cluster.connect() as client:
        weights = 1 / np.arange(1, 9)
        for _ in range(3):
            inputs = [load.bind(index) for index in range(8)]
            choices = np.random.default_rng(0).choice(8, 4000, p=weights / weights.sum())
            nodes = [sleep.bind(0.01, inputs[choice]) for choice in choices]
            start_size = sum_metric(cluster, "received_bytes_total")
            (run := client.submit(nodes)).wait()
            elapsed_s = run.get_info().finished_at - run.get_info().submitted_at
            copy_count = (sum_metric(cluster, "received_bytes_total") - start_size) / (30 * MIB)
            print(f"hot inputs: {elapsed_s:.2f} s, {copy_count:.0f} copies")


if __name__ == "__main__":
    for case in sys.argv[1:] or ["runs", "queues", "fold", "sharing", "hot_inputs"]:
        globals()[f"measure_{case}"]()
