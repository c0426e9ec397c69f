"""Measure an idle cluster's CPU time, then grow a busy fleet tenfold and time the new workers.

python -m benchmarks.fleet_growth --workers 15 --shards 3 --growth-s 10
"""

import argparse
import math
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import psutil

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import ClusterConfig, load_cluster_config
from caravel.protocol.client_messages import (
    GetReplicaStatus,
    ListWorkerDisconnects,
    ListWorkers,
    ReplicaStatus,
    WorkerDisconnect,
    WorkerInfo,
)

GROWTH_FACTOR = 10
STAGE_COUNT = 3
BACKLOG_S = 12  # Of the grown fleet.


@caravel.task
def process_tile(value: int, duration_s: float) -> int:
    time.sleep(duration_s)
    return value + 1


def submit_chains(client: caravel.Client, chain_count: int, duration_s: float) -> caravel.Run:
    values: list[object] = [0] * chain_count
    for _ in range(STAGE_COUNT):
        values = [process_tile.bind(value, duration_s) for value in values]
    return client.submit(caravel.task(sum).bind(values))


def count_elections_and_disconnects(config: ClusterConfig) -> tuple[int, int]:
    indices = range(len(config.shards))
    statuses = [call_shard(config, x, GetReplicaStatus(), ReplicaStatus) for x in indices]
    lists = [
        call_shard(config, x, ListWorkerDisconnects(), list[WorkerDisconnect]) for x in indices
    ]
    return sum(status.term for status in statuses), sum(map(len, lists))


def measure_idle_cpu(cluster: caravel.LocalCluster, duration_s: float) -> str:
    nodes = cluster.list_nodes()
    groups = {
        "leader": [psutil.Process(node.pid) for node in nodes if node.is_leader],
        "worker": [psutil.Process(node.pid) for node in nodes if node.name.startswith("worker")],
    }

    def read_times_s() -> list[float]:
        return [statistics.mean(sum(x.cpu_times()[:2]) for x in y) for y in groups.values()]

    start_times_s = read_times_s()
    time.sleep(duration_s)
    return " ".join(
        f"idle_{name}_percent={100 * (end_s - start_s) / duration_s:.2f}"
        for name, start_s, end_s in zip(groups, start_times_s, read_times_s(), strict=True)
    )


def measure_growth(cluster: caravel.LocalCluster, options: argparse.Namespace) -> str:
    config, start_time = load_cluster_config(cluster.cluster_file), time.time()
    new_count = (GROWTH_FACTOR - 1) * options.workers
    work_s = GROWTH_FACTOR * options.workers * options.slots * (BACKLOG_S + options.growth_s / 2)
    chain_count = math.ceil(work_s / options.task_s / STAGE_COUNT / options.runs)
    term_sum, disconnect_count = count_elections_and_disconnects(config)

    def add_worker(index: int) -> tuple[str, float]:
        time.sleep(max(growth_time + options.growth_s * index / new_count - time.time(), 0))
        return cluster.add_worker().name, time.time()

    with cluster.connect() as client, ThreadPoolExecutor(new_count) as pool:
        runs = [submit_chains(client, chain_count, options.task_s) for _ in range(options.runs)]
        growth_time = time.time() + 2
        ready_times = dict(pool.map(add_worker, range(new_count)))
        assert {run.result(600) for run in runs} == {STAGE_COUNT * chain_count}
        tasks = [task for run in runs for task in run.list_tasks()]
    workers = call_shard(config, 0, ListWorkers(), list[WorkerInfo])
    ready_times_by_id = {worker.id: ready_times.get(worker.name) for worker in workers}
    first_starts = dict.fromkeys(ready_times_by_id, math.inf)
    for task in tasks:
        first_starts[task.worker] = min(first_starts[task.worker], task.started_at)
    delays_s = sorted(first_starts[key] - at for key, at in ready_times_by_id.items() if at)
    # The time at which the slots, each from its worker's start, could have done the work.
    times = [at or start_time for at in ready_times_by_id.values()]
    limit_time = (len(tasks) * options.task_s / options.slots + sum(times)) / len(times)
    end_time = max(task.finished_at for task in tasks)
    new_term_sum, new_disconnect_count = count_elections_and_disconnects(config)
    return (
        f"task_count={len(tasks)} growth_s={max(times) - growth_time:.1f} "
        f"first_task_p50_s={statistics.median(delays_s):.2f} first_task_max_s={delays_s[-1]:.2f} "
        f"duration_s={end_time - start_time:.1f} limit_s={limit_time - start_time:.1f} "
        f"election_count={new_term_sum - term_sum} "
        f"disconnect_count={new_disconnect_count - disconnect_count}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=15, help="before the growth")
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--shards", type=int, default=3)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--runs", type=int, default=6, help="0 measures only the idle cluster")
    parser.add_argument("--task-s", type=float, default=1.0)
    parser.add_argument("--growth-s", type=float, default=10)
    parser.add_argument("--idle-s", type=float, default=0)
    options = parser.parse_args()
    arguments = options.workers, options.slots, options.shards, options.replicas
    with caravel.LocalCluster(*arguments, memory_limit=256 << 20) as cluster:
        if options.runs:
            print(measure_growth(cluster, options))
        if options.idle_s:
            time.sleep(6)  # Standby connections are opened within 5 s.
            print(measure_idle_cpu(cluster, options.idle_s))


if __name__ == "__main__":
    main()
