"""Print the heap of one worker and its executors during many tiny runs, each with new code."""

import os

import psutil

import caravel


def build_graph():
    salt = os.urandom(2000)
    root = caravel.task(lambda: salt).bind()
    return [caravel.task(len).bind(root), caravel.task(os.getpid).bind()]


def read_heap_mib(pid):
    memory = psutil.Process(pid).memory_info()
    return round((memory.rss - memory.shared) / 2**20, 1)


with caravel.LocalCluster(workers=1, slots=2, replicas=1) as cluster, cluster.connect() as client:
    store_pid, worker_pid = (node.pid for node in cluster.list_nodes())
    for run_count in range(5000, 60_001, 5000):
        executor_pids = set()
        for _ in range(100):
            runs = [client.submit(build_graph()) for _ in range(50)]
            executor_pids.update(run.result()[1] for run in runs)
        executors = {pid: read_heap_mib(pid) for pid in filter(psutil.pid_exists, executor_pids)}
        print(run_count, read_heap_mib(store_pid), read_heap_mib(worker_pid), executors, flush=True)
