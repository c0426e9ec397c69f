"""Measure Caravel's submit, fan-out and join latency on an idle cluster."""

import argparse
import statistics
import time

import caravel
from benchmarks.workloads.functions import simulate_task, sleep_until
from benchmarks.workloads.shapes import build_tile_chains
from benchmarks.workloads.workflow import create_noop_workflow


def measure_submit_s(client: caravel.Client, task_count: int) -> float:
    graph = create_noop_workflow(build_tile_chains(task_count), seed=1).build_graph()
    start_time = time.monotonic()
    run = client.submit_graph(graph, next(reversed(graph)))
    elapsed_s = time.monotonic() - start_time
    run.result()
    return elapsed_s


def measure_fan_out_s(client: caravel.Client, width: int) -> float:
    """Return the time from the root's end to the start of its last successor."""
    root = caravel.task(simulate_task).bind(0.1, 15_000, 0)
    leaves = [caravel.task(simulate_task).bind(1.5, 8, index, root) for index in range(width)]
    run = client.submit(caravel.task(len).bind(leaves))
    assert run.result() == width
    root_task, *leaf_tasks, _ = run.list_tasks()
    return max(task.started_at for task in leaf_tasks) - root_task.finished_at


def measure_join_s(client: caravel.Client, width: int) -> float:
    """Return the time from the instant at which all parents end to the join's start."""
    end_time = time.time() + 2.0
    parents = [caravel.task(sleep_until).bind(end_time, index) for index in range(width)]
    run = client.submit(caravel.task(sum).bind(parents))
    assert run.result() == sum(range(width))
    join_task = run.list_tasks()[-1]
    assert join_task.attempts == 1
    return join_task.started_at - end_time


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
        for measure, size in cases:
            first_ms, *times_ms = (1e3 * measure(client, size) for _ in range(options.repeats + 1))
            print(
                f"{measure.__name__}({size}): {statistics.median(times_ms):.1f} ms "
                f"({min(times_ms):.1f} to {max(times_ms):.1f}), first {first_ms:.1f} ms",
                flush=True,
            )


if __name__ == "__main__":
    main()
