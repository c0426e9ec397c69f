"""Print the CPU time of fan-outs and joins by role: burst_cpu.py WORKER_COUNT REPEAT_COUNT

Each entry is `microseconds/page faults` per task, less the use in an idle interval.
"""

import contextlib
import os
import sys
import time
from collections import Counter
from pathlib import Path

import psutil

import caravel
from benchmarks.workloads.functions import simulate_task, sleep_until

INTERVAL_S = 1.0


def read_usage(roles, read_time):
    time.sleep(max(read_time - time.time(), 0))
    usage = Counter()
    for pid, role in roles.items():
        with contextlib.suppress(OSError):
            usage[role, "us"] += int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e3
            usage[role, "faults"] += int(Path(f"/proc/{pid}/stat").read_text().split()[-43])
    return usage


def describe_burst(roles, burst_time, task_count):
    start_time = burst_time - 0.3
    idle, before, after = (read_usage(roles, start_time + i * INTERVAL_S) for i in (-1, 0, 1))
    usage = {key: (after[key] - 2 * before[key] + idle[key]) / task_count for key in after}
    return " ".join(
        f"{role} {usage[role, 'us']:.0f}/{usage[role, 'faults']:.1f}"
        for role in sorted(set(roles.values()))
    )


def list_roles(cluster):
    """Executors are no descendants of this process, so they are found by their CPU affinity."""
    roles, own_process = {}, psutil.Process()
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if process.cpu_affinity() == own_process.cpu_affinity() and process.pid > os.getpid():
                roles[process.pid] = "executor"
    return roles | {node.pid: node.role for node in cluster.list_nodes()}


def main():
    worker_count, repeat_count = int(sys.argv[1]), int(sys.argv[2])
    sleep, simulate = caravel.task(sleep_until), caravel.task(simulate_task)
    with (
        caravel.LocalCluster(workers=worker_count, slots=8) as cluster,
        cluster.connect() as client,
    ):
        end_time = time.time() + 3 + worker_count / 100
        client.submit([sleep.bind(end_time, index) for index in range(8 * worker_count)]).result()
        roles = list_roles(cluster)
        for _ in range(repeat_count):
            end_time, width = time.time() + 1.8, 5 * worker_count
            root = simulate.bind(1.8, 15_000, 0)
            leaves = [simulate.bind(1.2, 8, index, root) for index in range(width)]
            run = client.submit(caravel.task(list).bind(leaves))
            text = describe_burst(roles, end_time, width)
            run.result()
            root, *leaves, _ = run.list_tasks()
            delay_s = max(task.started_at for task in leaves) - root.finished_at
            print(f"fan-out {1e3 * delay_s:.0f} ms: {text}", flush=True)
        for _ in range(repeat_count):
            end_time, width = time.time() + 1.8, 2 * worker_count
            parents = [sleep.bind(end_time, index) for index in range(width)]
            run = client.submit(caravel.task(sum).bind(parents))
            text = describe_burst(roles, end_time, width)
            run.result()
            delay_s = run.list_tasks()[-1].started_at - end_time
            print(f"join {1e3 * delay_s:.0f} ms: {text}", flush=True)


if __name__ == "__main__":
    main()
