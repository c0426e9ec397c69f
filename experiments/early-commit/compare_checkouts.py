"""Time the 30 MB chain on one idle cluster per `src` directory in the arguments, alternately."""

import os
import subprocess
import sys
import time

import numpy as np

import caravel

ITEM_COUNT = 30 * 10**6 // 8
HOP_COUNT = 50
ROUND_COUNT = 15


def serve_rounds():
    with caravel.LocalCluster(workers=1, slots=8) as cluster, cluster.connect() as client:
        for _ in sys.stdin:
            node = caravel.task(np.zeros).bind(ITEM_COUNT, np.int64)
            for _ in range(HOP_COUNT):
                node = caravel.task(np.add).bind(node, 1)
            run = client.submit(caravel.task(np.take).bind(node, -1))
            assert run.result() == HOP_COUNT
            tasks = run.list_tasks()
            print(1e3 * (tasks[-1].started_at - tasks[1].started_at) / HOP_COUNT, flush=True)


def measure_plain_hop_ms():
    array = np.zeros(ITEM_COUNT, np.int64) + 1
    start_time = time.perf_counter()
    for _ in range(HOP_COUNT):
        array = array + 1
    return 1e3 * (time.perf_counter() - start_time) / HOP_COUNT


def compare_directories(directories):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    command = [sys.executable, __file__]
    servers = {
        path: subprocess.Popen(command, env=os.environ | {"PYTHONPATH": path}, **pipes)
        for path in map(os.path.abspath, directories)
    }
    hops_ms = {name: [] for name in [*servers, "plain loop"]}
    for _ in range(ROUND_COUNT + 1):
        for path, server in servers.items():
            print(file=server.stdin, flush=True)
            hops_ms[path].append(float(server.stdout.readline()))
        hops_ms["plain loop"].append(measure_plain_hop_ms())
    for server in servers.values():
        server.communicate()
    for name, samples in hops_ms.items():
        print(name, np.percentile(samples[1:], [0, 25, 50, 75, 100]).round(2))


if __name__ == "__main__":
    compare_directories(sys.argv[1:]) if sys.argv[1:] else serve_rounds()
