"""Print the CPU time of idle workers and replicas, as a percentage of one core per process."""

import time

import psutil

import caravel

DURATION_S = 30


def read_cpu_s(processes):
    paths = [f"/proc/{process.pid}/schedstat" for process in processes]
    return sum(int(open(path).read().split()[0]) for path in paths) / 1e9 / len(paths)


with caravel.LocalCluster(workers=40, slots=4, shards=4, memory_limit=2**27):
    time.sleep(5)
    children = psutil.Process().children(recursive=True)
    groups = {x: [p for p in children if p.name().startswith(x)] for x in ("worker-", "store-")}
    start_times = {name: read_cpu_s(group) for name, group in groups.items()}
    time.sleep(DURATION_S)
    for name, group in groups.items():
        print(name, f"{100 * (read_cpu_s(group) - start_times[name]) / DURATION_S:.3f}%")
