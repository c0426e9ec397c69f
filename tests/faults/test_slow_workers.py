"""Tasks avoid a real worker that is stopped for most of the time, or whose imports hang."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
import time

import iniconfig

import caravel
from caravel.configuration.cluster_file import load_cluster_config
from tests.probes import wait_for_metrics
from tests.support import run_caravel, wait_until

WORKER_COUNT, SLOT_COUNT = 4, 2
TIMEOUT_S = 120


@caravel.task
def wait_briefly(index):
    time.sleep(0.05)


@caravel.task(retries=0)
def record_execution(path, index):
    with open(path, "a") as file:
        print(index, file=file)
    time.sleep(0.2)
    return iniconfig.__name__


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
            def probe_nodes():
                rows = json.loads(run_caravel(*arguments, "--json").stdout)
                return all(row["pid"] for row in rows) and rows[-1]

            return wait_until(probe_nodes)

        def read_metric(name):
            return wait_for_metrics([row["address"]], credentials)[row["address"]].values[name]

        def count_executions():
            start_count = read_metric("worker_tasks_executed_total")
            client.submit(wait_briefly.map(range(4 * WORKER_COUNT * SLOT_COUNT))).result()
            return read_metric("worker_tasks_executed_total") - start_count

        row = read_row()
        with stop_periodically(row["pid"]):
            wait_until(lambda: read_metric("worker_slow"), TIMEOUT_S)
            speed = read_row()["worker"]["speed"]
            assert speed["slow_resources"] == ["cpu"] and speed["cpu_speed"] < 0.67
            assert "slow cpu (" in run_caravel(*arguments).stdout.splitlines()[-1]
            # It rightly gets a task while a busy machine delays the other workers even more.
            wait_until(lambda: not any(count_executions() for _ in range(3)), TIMEOUT_S)
        wait_until(lambda: not read_metric("worker_slow"), TIMEOUT_S)
        wait_until(count_executions, TIMEOUT_S)


def test_tasks_leave_a_worker_whose_import_hangs_and_execute_once(tmp_path):
    marker_path, log_path = tmp_path / "importing", tmp_path / "executions"
    source = f"import time\nopen({str(marker_path)!r}, 'w').close()\ntime.sleep(3600)"
    (tmp_path / "iniconfig.py").write_text(source)
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}

    def run_batch_and_find_marker():
        """On a busy machine, a batch can end before the import has started."""
        log_path.write_text("")
        nodes = [record_execution.bind(str(log_path), index) for index in range(8)]
        assert client.submit(nodes).result(timeout=60) == ["iniconfig"] * 8
        assert sorted(map(int, log_path.read_text().split())) == list(range(8))
        return marker_path.exists()

    with caravel.LocalCluster(workers=1, slots=2, replicas=1) as cluster:
        command = [sys.executable, "-m", "caravel", "worker", "--name=hung", "--slots=2"]
        command += ["--memory-limit=256MiB", f"--cluster={cluster.cluster_file}"]
        with subprocess.Popen(command, env=environment) as worker, cluster.connect() as client:
            try:
                arguments = "nodes", "--cluster", cluster.cluster_file
                wait_until(lambda: "hung" in run_caravel(*arguments).stdout)
                wait_until(run_batch_and_find_marker, TIMEOUT_S)
            finally:
                worker.kill()
    assert sorted(map(int, log_path.read_text().split())) == list(range(8))
