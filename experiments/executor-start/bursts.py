"""Each new client submits one wide run. Usage: bursts.py WIDTH..., with the root on PYTHONPATH.

Prints the time from the submission to a function's start, and the machine's CPU time per task.
"""

import statistics
import sys
import time

import numpy as np

import caravel
from benchmarks.harness.resources import read_machine_cpu_s

CLIENT_COUNT = 24


@caravel.task
def record_start(index):
    start_time = time.time()
    time.sleep(0.2)
    return np.full(100, start_time)


def measure_delays_s(cluster, width):
    with cluster.connect() as client:
        nodes = [record_start.bind(index) for index in range(width)]
        run = client.submit(nodes)
        submit_time = time.time()
        return [start_times[0] - submit_time for start_times in run.result()]


if __name__ == "__main__":
    with caravel.LocalCluster(4, slots=8, shards=1, memory_limit=2**28) as cluster:
        measure_delays_s(cluster, 32)
        for width in map(int, sys.argv[1:]):
            start_cpu_s = read_machine_cpu_s()
            runs = [measure_delays_s(cluster, width) for _ in range(CLIENT_COUNT)]
            cpu_ms = 1e3 * (read_machine_cpu_s() - start_cpu_s) / CLIENT_COUNT / width
            mean_ms, last_ms = (1e3 * statistics.median(map(f, runs)) for f in (np.mean, max))
            print(f"{width=}: {mean_ms=:.1f} {last_ms=:.1f} {cpu_ms=:.1f}", flush=True)
