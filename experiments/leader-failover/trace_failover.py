"""Run `benchmarks.mix` with a leader fault, and print the recovery of the leader's shard.

    python experiments/leader-failover/trace_failover.py --duration 20 --fault kill-leader

Each sample is `seconds since the fault: registered workers / commits since the fault`.
"""

import asyncio
import random
import threading
import time

import msgspec

from benchmarks import mix
from benchmarks.engines.caravel_engine import Cluster
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import (
    CLIENT_CHANNEL,
    GetReplicaStatus,
    ReplicaStatus,
    Request,
    StoreToClient,
)
from caravel.transport.connection import open_connection

SAMPLE_INTERVAL_S = 0.05
SAMPLE_COUNT = 80
inject_fault = Cluster.inject_fault


async def sample_replicas(cluster_file, samples):
    def record_sample(reply):
        samples.append((time.time(), msgspec.msgpack.decode(reply.value, type=ReplicaStatus)))

    config = load_cluster_config(cluster_file)
    arguments = config.credentials, CLIENT_CHANNEL, StoreToClient, record_sample, lambda: None
    addresses = [address for shard in config.shards for address in shard]
    connections = [await open_connection(address, *arguments) for address in addresses]
    for _ in range(SAMPLE_COUNT):
        for connection in connections:
            connection.send(Request(0, GetReplicaStatus()))
        await asyncio.sleep(SAMPLE_INTERVAL_S)


def trace_fault(cluster: Cluster, fault_name: str, generator: random.Random) -> float:
    samples = []
    threading.Thread(target=asyncio.run, args=[sample_replicas(cluster.address, samples)]).start()
    time.sleep(0.5)
    fault_time = inject_fault(cluster, fault_name, generator)
    before = {item.shard_index: item for at, item in samples if at < fault_time and item.is_leader}
    texts, next_offset_s = [], 0.0
    for sampled_at, status in samples:
        previous, offset_s = before[status.shard_index], sampled_at - fault_time
        if status.is_leader and status.term > previous.term and offset_s >= next_offset_s:
            commit_count = status.committed_task_count - previous.committed_task_count
            texts.append(f"{offset_s:.2f}: {status.worker_count}/{commit_count}")
            is_complete = status.worker_count == previous.worker_count
            next_offset_s = offset_s + (0.5 if is_complete else SAMPLE_INTERVAL_S)
    print(", ".join(texts), flush=True)
    return fault_time


if __name__ == "__main__":
    Cluster.inject_fault = trace_fault
    mix.main()
