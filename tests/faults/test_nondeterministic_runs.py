"""Drains and short pauses lose no output, so they fail no run of nondeterministic functions."""

import os
import signal
import time

import pytest

import caravel
from tests.support import wait_until

OUTPUT_SIZES = [1000, 100_000, 1_000_000]


@caravel.task(retries=0)
def draw_bytes(size, *inputs):
    time.sleep(0.02)
    return os.urandom(size)


def build_lattice(width=9, depth=15):
    layer = [None] * width
    for _ in range(depth):
        layer = [
            draw_bytes.bind(OUTPUT_SIZES[index % 3], layer[index], layer[index - 4])
            for index in range(width)
        ]
    return caravel.task(len).bind(layer)


def list_live_workers(cluster):
    return [node for node in cluster.list_nodes() if node.role == "worker" and node.is_alive]


@pytest.mark.parametrize("drain_count", [1, 3])
def test_run_survives_rolling_drains(drain_count):
    with (
        caravel.LocalCluster(workers=4, slots=2, replicas=1) as cluster,
        cluster.connect() as client,
    ):
        runs = []
        for _ in range(8):
            runs.append(client.submit(build_lattice()))
            wait_until(lambda: runs[-1].get_info().committed_count >= 20)
            workers = list_live_workers(cluster)[:drain_count]
            for worker in workers:
                os.kill(worker.pid, signal.SIGTERM)
            wait_until(lambda: len(list_live_workers(cluster)) == 4 - drain_count)
            for _ in workers:
                cluster.add_worker()
        for run in runs:
            assert run.result(timeout=120) == 9


def test_run_survives_a_pause_of_a_holder():
    with (
        caravel.LocalCluster(workers=3, slots=2, replicas=1) as cluster,
        cluster.connect() as client,
    ):
        run = client.submit(build_lattice())
        wait_until(lambda: run.get_info().committed_count >= 30)
        worker = list_live_workers(cluster)[0]
        os.kill(worker.pid, signal.SIGSTOP)
        time.sleep(8)
        os.kill(worker.pid, signal.SIGCONT)
        assert run.result(timeout=120) == 9
