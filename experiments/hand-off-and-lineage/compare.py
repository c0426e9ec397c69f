"""Compare lineage, background copies and checkpoints. See journal/hand-off-and-lineage.md.

PYTHONPATH=. python experiments/hand-off-and-lineage/compare.py DESIGN [--kill-interval SECONDS]
"""

import argparse
import json
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import caravel
from benchmarks.harness.resources import read_process_cpu_s
from benchmarks.harness.statistics import summarize_samples
from benchmarks.workloads import shapes
from benchmarks.workloads.functions import simulate_task
from benchmarks.workloads.workflow import Workflow, compute_checksum

WORKER_COUNT = 8
SLOT_COUNT = 4
CONCURRENT_RUN_COUNT = 6
TILE_COUNT = 4
CHAIN_LENGTH = 8
TASK_DURATION_S = 0.2


def build_workflow(size, seed):
    shape = []
    sources = shapes.add_layer(shape, [[]] * TILE_COUNT)
    shapes.add_reduction(shape, shapes.add_chains(shape, sources, CHAIN_LENGTH - 1))
    sizes = [size] * (len(shape) - 1) + [8]
    return Workflow(shape, [TASK_DURATION_S] * len(shape), sizes, seed)


def execute_runs(client, options, end_time, start_delay_s):
    """Return `(slowdown, restore_count, task_count)` of each run in a closed loop."""
    function = caravel.task(checkpoint=options.design == "checkpoints")(simulate_task)
    samples = []
    time.sleep(start_delay_s)
    while time.monotonic() < end_time:
        workflow, nodes = build_workflow(options.size, random.getrandbits(48)), []
        for index, inputs in enumerate(workflow.shape):
            arguments = TASK_DURATION_S, workflow.sizes[index], workflow.seed + index
            nodes.append(function.bind(*arguments, *[nodes[i] for i in inputs]))
        start_time = time.monotonic()
        run = client.submit(nodes[-1])
        checksum = compute_checksum(run.result())
        slowdown = (time.monotonic() - start_time) / workflow.compute_critical_path_s()
        if checksum != (expected := workflow.compute_expected_checksum()):
            raise AssertionError(f"{checksum=} differs from {expected=}")
        samples.append((slowdown, sum(task.restore_count for task in run.list_tasks()), len(nodes)))
    return samples


def kill_workers(cluster, interval_s, end_time):
    kill_time = time.monotonic()
    while (kill_time := kill_time + interval_s) < end_time:
        time.sleep(max(kill_time - time.monotonic(), 0))
        node = random.choice([node for node in cluster.list_nodes() if node.role == "worker"])
        os.kill(node.pid, signal.SIGKILL)
        time.sleep(0.1)
        cluster.restart_node(node.name)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("design", choices=["lineage", "copies", "checkpoints"])
    parser.add_argument("--size", type=int, default=5 * 10**6, help="bytes per output")
    parser.add_argument("--duration", type=float, default=20, help="seconds")
    parser.add_argument("--kill-interval", type=float, help="seconds between worker kills")
    options = parser.parse_args()
    if options.design == "copies":
        os.environ["CARAVEL_BACKGROUND_COPIES"] = "1"
        os.environ["PYTHONPATH"] += f":{Path(__file__).parent / 'background_copies'}"
    with (
        caravel.LocalCluster(workers=WORKER_COUNT, slots=SLOT_COUNT) as cluster,
        cluster.connect() as client,
        ThreadPoolExecutor(CONCURRENT_RUN_COUNT) as threads,
    ):
        start_cpu_s = sum(read_process_cpu_s({}).values())
        end_time = time.monotonic() + options.duration
        futures = [
            threads.submit(execute_runs, client, options, end_time, 0.3 * index)
            for index in range(CONCURRENT_RUN_COUNT)
        ]
        if options.kill_interval:
            kill_workers(cluster, options.kill_interval, end_time)
        samples = [sample for future in futures for sample in future.result()]
        cpu_s = sum(read_process_cpu_s({}).values()) - start_cpu_s
    slowdowns, restore_counts, task_counts = zip(*samples, strict=True)
    report = {"slowdown": summarize_samples(slowdowns), "restore_count": sum(restore_counts)}
    if not options.kill_interval:  # The CPU time of killed processes is not counted.
        report["cpu_ms_per_task"] = round(1e3 * cpu_s / sum(task_counts), 1)
    print(json.dumps(vars(options) | report))


if __name__ == "__main__":
    main()
