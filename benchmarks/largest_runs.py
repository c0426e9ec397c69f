"""Submits runs at the task limit, and reports the elections and the longest stall of the leader."""

import argparse
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import ClusterConfig, load_cluster_config
from caravel.protocol.client_messages import GetReplicaStatus, ReplicaStatus
from caravel.protocol.limits import MAX_TASK_COUNT

CHAIN_LENGTH = 3
DENSE_INPUT_COUNT = 7  # At the task limit, one more exceeds the plan size limit.


def build_outputs(task_count: int) -> list[caravel.Node]:
    create, save, measure = (
        caravel.task(abs),
        caravel.task(repr, checkpoint=True),
        caravel.task(len),
    )
    return [
        measure.bind(save.bind(create.bind(index))) for index in range(task_count // CHAIN_LENGTH)
    ]


def build_dense_outputs(task_count: int) -> list[caravel.Node]:
    roots = list(map(caravel.task(abs).bind, range(DENSE_INPUT_COUNT)))
    add = caravel.task(sum)
    return [add.bind(roots, index) for index in range(task_count - len(roots))]


def monitor_shard(config: ClusterConfig, is_finished: threading.Event) -> str:
    terms, max_latency_s = [], 0.0
    while not is_finished.wait(0.02):
        start_time = time.monotonic()
        terms.append(call_shard(config, 0, GetReplicaStatus(), ReplicaStatus).term)
        max_latency_s = max(max_latency_s, time.monotonic() - start_time)
    return f"election_count={max(terms) - min(terms)} {max_latency_s=:.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, default=MAX_TASK_COUNT)
    task_count = parser.parse_args().tasks
    with (
        caravel.LocalCluster(workers=3, slots=2, shards=1) as cluster,
        cluster.connect() as client,
        ThreadPoolExecutor() as executor,
    ):
        config = load_cluster_config(cluster.cluster_file)

        def measure_run(name: str, outputs: list[caravel.Node], **options: object) -> caravel.Run:
            is_finished, start_time = threading.Event(), time.monotonic()
            report = executor.submit(monitor_shard, config, is_finished)
            try:
                status = (run := client.submit(outputs, **options)).wait(300)
                duration_s = time.monotonic() - start_time
                time.sleep(3)  # The followers apply the last entry after the leader.
            finally:
                is_finished.set()
            print(f"{name}: {status} {duration_s=:.1f} {report.result()}", flush=True)
            return run

        measure_run("flat", list(map(caravel.task(abs).bind, range(task_count))))
        measure_run("dense", build_dense_outputs(task_count))
        run = measure_run("chains", build_outputs(task_count))
        measure_run("reuse", build_outputs(task_count), reuse=run)


if __name__ == "__main__":
    main()
