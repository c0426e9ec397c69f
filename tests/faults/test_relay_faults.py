"""Tasks get intact models while the holders, the relays and the leader fail."""

import os
import random
import signal
import time

import numpy as np
import pytest
import xxhash

import caravel
from caravel.protocol.limits import MIB
from tests.integration.test_payloads import sum_metric
from tests.support import wait_until


def create_model(seed):
    return np.random.default_rng(seed).integers(2**62, size=MIB)


@caravel.task
def hash_model(index, model):
    time.sleep(0.05)
    return index, xxhash.xxh3_64_intdigest(model)


@pytest.mark.slow
def test_relayed_models_are_intact_under_faults():
    generator, runs, received_sizes = random.Random(0), [], []
    with (
        caravel.LocalCluster(workers=7, slots=1, shards=1, memory_limit=64 * MIB) as cluster,
        cluster.connect() as client,
    ):
        for seed in range(12):
            received_sizes.append(sum_metric(cluster, "received_bytes_total"))
            model = create_model(seed)
            if seed % 2:
                (source_run := client.submit(caravel.task(create_model).bind(seed))).wait(120)
                model = source_run.get_output()
            runs += [(seed, client.submit(hash_model.map(range(21), model=model))) for _ in "ab"]
            time.sleep(generator.uniform(0, 0.1))
            nodes = cluster.list_nodes()
            workers = [node for node in nodes if node.name.startswith("worker")]
            leaders = [node for node in nodes if node.is_leader]
            node = leaders[0] if seed % 6 == 5 and leaders else workers[seed % len(workers)]
            if seed % 3 == 1:
                os.kill(node.pid, signal.SIGSTOP)
                time.sleep(1)
                os.kill(node.pid, signal.SIGCONT)
            else:
                cluster.restart_node(node.name)
        for seed, run in runs:
            digest = xxhash.xxh3_64_intdigest(create_model(seed))
            assert run.result(300) == [(index, digest) for index in range(21)]
        # No task has another input. A restart resets a worker's counter, so each sample counts.
        assert max(*received_sizes, sum_metric(cluster, "received_bytes_total")) >= 8 * MIB
        wait_until(lambda: sum_metric(cluster, "active_fetches") == 0)
