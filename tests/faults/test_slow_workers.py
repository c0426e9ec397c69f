"""A real worker that is stopped for most of the time is named and avoided, until it recovers."""

import contextlib
import json
import os
import signal
import threading
import time

import caravel
from caravel.cluster.inspection import probe_metrics
from caravel.configuration.cluster_file import load_cluster_config
from tests.support import run_caravel, wait_until

WORKER_COUNT, SLOT_COUNT = 4, 2


@caravel.task
def wait_briefly(index):
    time.sleep(0.05)


@contextlib.contextmanager
def stop_periodically(pid):
    is_finished = threading.Event()

    def send_signals():
        while not is_finished.wait(0.02):
            os.kill(pid, signal.SIGSTOP)
            is_finished.wait(0.2)
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=send_signals)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def test_stopped_worker_is_named_and_avoided_until_it_recovers():
    with (
        caravel.LocalCluster(workers=WORKER_COUNT, slots=SLOT_COUNT, replicas=1) as cluster,
        cluster.connect() as client,
    ):
        arguments = "nodes", "--cluster", cluster.cluster_file
        credentials = load_cluster_config(cluster.cluster_file).credentials

        def read_row():
            return json.loads(run_caravel(*arguments, "--json").stdout)[-1]

        def read_metric(name):
            return probe_metrics([row["address"]], credentials)[row["address"]].values[name]

        def count_executions():
            start_count = read_metric("worker_tasks_executed_total")
            client.submit(wait_briefly.map(range(4 * WORKER_COUNT * SLOT_COUNT))).result()
            return read_metric("worker_tasks_executed_total") - start_count

        row = read_row()
        with stop_periodically(row["pid"]):
            wait_until(lambda: read_metric("worker_slow"))
            speed = read_row()["worker"]["speed"]
            assert speed["slow_resources"] == ["cpu"] and speed["cpu_speed"] < 0.67
            assert "slow cpu (" in run_caravel(*arguments).stdout.splitlines()[-1]
            assert count_executions() == 0
        wait_until(lambda: not read_metric("worker_slow"))
        wait_until(count_executions)
