"""Seconds until a new leader has all idle workers, after its predecessor has stopped in silence."""

import os
import signal
import time

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import ListWorkers, WorkerInfo

WORKER_COUNT = 16

with caravel.LocalCluster(workers=0, slots=1) as cluster:
    for _ in range(WORKER_COUNT):  # This spreads their idle heartbeats.
        cluster.add_worker()
        time.sleep(0.3)
    time.sleep(6)  # For the standby connections.
    config = load_cluster_config(cluster.cluster_file)
    [leader] = [node for node in cluster.list_nodes() if node.is_leader]
    os.kill(leader.pid, signal.SIGSTOP)
    start_time, times_s = time.monotonic(), []
    while len(times_s) < WORKER_COUNT:
        count = len(call_shard(config, 0, ListWorkers(), list[WorkerInfo]))
        times_s += [round(time.monotonic() - start_time, 1)] * (count - len(times_s))
    print(times_s)
    os.kill(leader.pid, signal.SIGCONT)
