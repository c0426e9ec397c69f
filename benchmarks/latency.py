"""Measure Caravel's submit, fan-out and join latency on an idle cluster."""

import argparse
import functools
import statistics
import time
from collections import Counter
from collections.abc import Callable

import caravel
from benchmarks.workloads.functions import compute_payload, simulate_task, sleep_until
from benchmarks.workloads.shapes import build_tile_chains
from benchmarks.workloads.workflow import compute_checksum, create_noop_workflow
from caravel.cluster.inspection import probe_metrics
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.identifiers import get_worker_address


def measure_submit_s(client: caravel.Client, task_count: int) -> float:
    workflow = create_noop_workflow(build_tile_chains(task_count), seed=1)
    graph = workflow.build_graph()
    start_time = time.monotonic()
    run = client.submit_graph(graph, next(reversed(graph)))
    elapsed_s = time.monotonic() - start_time
    assert compute_checksum(run.result()) == workflow.compute_expected_checksum()
    return elapsed_s


def measure_fan_out_s(client: caravel.Client, width: int) -> float:
    """Return the time from the root's end to the start of its last successor."""
    root = caravel.task(simulate_task).bind(0.1, 15_000, 0)
    leaves = [caravel.task(simulate_task).bind(1.5, 8, index, root) for index in range(width)]
    run = client.submit(caravel.task(list).bind(leaves))
    root_payload = compute_payload(15_000, 0)
    assert run.result() == [compute_payload(8, index, root_payload) for index in range(width)]
    root_task, *leaf_tasks, _ = run.list_tasks()
    return max(task.started_at for task in leaf_tasks) - root_task.finished_at


def measure_join_s(client: caravel.Client, width: int) -> float:
    """Return the time from the instant at which all parents end to the join's start."""
    end_time = time.time() + 2.0
    parents = [caravel.task(sleep_until).bind(end_time, index) for index in range(width)]
    run = client.submit(caravel.task(sum).bind(parents))
    assert run.result() == sum(range(width))
    return run.list_tasks()[-1].started_at - end_time


def start_executors(client: caravel.Client, slot_count: int) -> float:
    """Give the client an executor for each slot, and return the time until the last one started."""
    start_time = time.time()
    end_time = start_time + 3 + slot_count / 500
    run = client.submit([caravel.task(sleep_until).bind(end_time, i) for i in range(slot_count)])
    run.result()
    return max(task.started_at for task in run.list_tasks()) - start_time


def describe_events(
    cluster: caravel.LocalCluster, client: caravel.Client, execute_run: Callable[[], object]
) -> str:
    """Count one run's executions, and the delegations of its first task's worker and of any."""
    addresses = [node.address for node in cluster.list_nodes() if node.role == "worker"]
    credentials = load_cluster_config(cluster.cluster_file).credentials
    before = probe_metrics(addresses, credentials)
    execute_run()
    after = probe_metrics(addresses, credentials)
    changes = [Counter(after[key].values) - Counter(before[key].values) for key in addresses]
    execution_count = sum(change["worker_tasks_executed_total"] for change in changes)
    delegation_counts = [change["worker_delegations_total"] for change in changes]
    origin_id = client.get_run(client.list_runs(limit=1)[0].id).list_tasks()[0].worker
    origin_delegation_count = delegation_counts[addresses.index(get_worker_address(origin_id))]
    max_delegation_count = max(delegation_counts)
    return f"{execution_count=:.0f}, {origin_delegation_count=:.0f}, {max_delegation_count=:.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    cases = [
        (measure_fan_out_s, 5 * options.workers),
        (measure_join_s, 2 * options.workers),
        (measure_submit_s, 30),
        (measure_submit_s, 6000),
    ]
    with (
        caravel.LocalCluster(workers=options.workers, slots=8) as cluster,
        cluster.connect() as client,
    ):
        print(f"start_executors: {start_executors(client, 8 * options.workers):.1f} s", flush=True)
        for measure, size in cases:
            first_ms, *times_ms = (1e3 * measure(client, size) for _ in range(options.repeats + 1))
            # An untimed run, because reading the metrics wakes every worker.
            events = describe_events(cluster, client, functools.partial(measure, client, size))
            print(
                f"{measure.__name__}({size}): {statistics.median(times_ms):.1f} ms "
                f"({min(times_ms):.1f} to {max(times_ms):.1f}), first {first_ms:.1f} ms, {events}",
                flush=True,
            )


if __name__ == "__main__":
    main()
