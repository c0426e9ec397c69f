"""Usage: popular_model.py relay|global. See journal/equal-inputs.md."""

import sys
import time

import numpy as np
import psutil

import caravel
from tests.integration.test_payloads import sum_metric

TREES = [np.full(33_000, float(index)) for index in range(500)]


@caravel.task
def read_model(index, model):
    time.sleep(0.5)
    return int(model[index])


@caravel.task
def read_tree(index):
    return int(TREES[index % len(TREES)][0])


def measure_relay():
    with (
        caravel.LocalCluster(workers=12, slots=1, shards=1) as cluster,
        cluster.connect() as client,
    ):
        client.submit(read_model.map(range(24), model=np.arange(24))).result()
        model, start_s = np.arange(7_500_000), time.monotonic()
        assert client.submit(read_model.map(range(24), model=model)).result() == list(range(24))
        copy_count = sum_metric(cluster, "store_read_bytes_total") / model.nbytes
        print(f"duration_s={time.monotonic() - start_s:.2f} {copy_count=:.1f}")


def get_node_cpu_s(cluster):
    return sum(sum(psutil.Process(node.pid).cpu_times()[:2]) for node in cluster.list_nodes())


def measure_global():
    with caravel.LocalCluster(workers=1, slots=2, shards=1) as cluster, cluster.connect() as client:
        client.submit(read_tree.map(range(50))).result()
        start_cpu_s, start_s = get_node_cpu_s(cluster), time.monotonic()
        client.submit(caravel.task(sum).bind(read_tree.map(range(4000)))).result()
        cpu_s = get_node_cpu_s(cluster) - start_cpu_s
        print(f"duration_s={time.monotonic() - start_s:.2f} store_and_worker_{cpu_s=:.2f}")


if __name__ == "__main__":
    measure_relay() if sys.argv[1] == "relay" else measure_global()
