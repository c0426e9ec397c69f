"""One worker that cannot run a task fails no run."""

import errno
import json
import resource
import subprocess
import sys
import time

import pytest

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import ListWorkers, WorkerInfo
from tests.support import wait_until

RLIMIT_LOCKS = 10
FAULTY_WORKER_LOCK_LIMIT = 12345


def list_workers(cluster):
    config = load_cluster_config(cluster.cluster_file)
    return call_shard(config, 0, ListWorkers(), list[WorkerInfo])


@pytest.fixture
def cluster():
    """Tasks recognize the worker named "faulty" by a resource limit that Linux ignores.

    Each test has its own cluster, since the leader counts the failures of each worker.
    """
    with caravel.LocalCluster(workers=2, slots=1, replicas=1) as cluster:
        command = ["prlimit", f"--locks={FAULTY_WORKER_LOCK_LIMIT}"]
        command += [sys.executable, "-m", "caravel", "worker", "--name=faulty", "--slots=3"]
        command += ["--memory-limit=256MiB", f"--cluster={cluster.cluster_file}"]
        with subprocess.Popen(
            command,
        ) as worker:
            try:
                wait_until(lambda: len(list_workers(cluster)) == 3)
                yield cluster
            finally:
                worker.terminate()


def is_on_faulty_worker():
    return resource.getrlimit(RLIMIT_LOCKS)[0] == FAULTY_WORKER_LOCK_LIMIT


@caravel.task(retries=1)
def read_tile(index):
    if is_on_faulty_worker():
        raise FileNotFoundError(f"/mnt/private/{index}.tif")
    time.sleep(0.02)
    return index


def test_retry_runs_elsewhere_and_the_operator_sees_the_worker(cluster, client):
    run = client.submit([read_tile.bind(index) for index in range(40)])
    assert run.result(timeout=60) == list(range(40))
    command = [
        sys.executable,
        "-m",
        "caravel",
        "nodes",
        "--json",
        f"--cluster={cluster.cluster_file}",
    ]
    nodes = json.loads(subprocess.check_output(command))
    [node] = [node for node in nodes if "succeeded elsewhere" in (node["detail"] or "")]
    assert node["name"].startswith("faulty")
    assert f"FileNotFoundError in run {run.id}" in node["detail"]
    assert "private" not in node["detail"]


def load_plugin(is_installed_elsewhere):
    if is_on_faulty_worker() or not is_installed_elsewhere:
        raise ModuleNotFoundError("No module named 'plugin'", name="plugin")
    return 0.02


class PluginObject:
    def __init__(self, is_installed_elsewhere):
        self.is_installed_elsewhere = is_installed_elsewhere

    def __reduce__(self):
        return load_plugin, (self.is_installed_elsewhere,)


def test_faults_of_one_worker_fail_no_task_without_retries(client):
    @caravel.task(retries=0)
    def read_mount():
        if is_on_faulty_worker():
            raise OSError(errno.ESTALE, "Stale file handle")
        time.sleep(0.02)

    sleep = caravel.task(time.sleep, retries=0)
    nodes = [(read_mount.bind(), sleep.bind(PluginObject(True))) for _ in range(30)]
    assert client.submit(nodes).result(timeout=60) == [(None, None)] * 30


def test_run_fails_with_the_cause_once_every_worker_has_declined(client):
    run = client.submit([caravel.task(time.sleep).bind(PluginObject(False)) for _ in range(30)])
    with pytest.raises(caravel.RunFailedError, match="provides 'plugin'"):
        run.result(timeout=60)


def test_retries_wait_for_the_retry_delay(client, tmp_path):
    @caravel.task(retries=2, retry_delay=0.5)
    def call_service():
        with open(tmp_path / "times", "a+") as file:
            print(time.time(), file=file)
            file.seek(0)
            first, second, third = map(float, file)
        return second - first, third - second

    first_delay_s, second_delay_s = client.submit(call_service.bind()).result(timeout=60)
    assert first_delay_s >= 0.5
    assert second_delay_s >= 1


@pytest.mark.parametrize("retry_delay", [-1, True, "1", float("nan"), float("inf")])
def test_invalid_retry_delay_is_refused(retry_delay):
    with pytest.raises(caravel.GraphError, match="retry_delay="):
        caravel.task(retry_delay=retry_delay)
