"""One worker that cannot run a task fails no run."""

import json
import os
import subprocess
import sys
import time

import pytest

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import ListWorkers, WorkerInfo
from tests.support import wait_until

BAD_UMASK = 0o067


def list_workers(cluster):
    config = load_cluster_config(cluster.cluster_file)
    return call_shard(config, 0, ListWorkers(), list[WorkerInfo])


@pytest.fixture(scope="module")
def cluster():
    """Tasks recognize the worker named "bad" by its umask."""
    with caravel.LocalCluster(workers=2, slots=1, replicas=1) as cluster:
        command = [sys.executable, "-m", "caravel", "worker", "--name=bad", "--slots=3"]
        command += ["--memory-limit=256MiB", f"--cluster={cluster.cluster_file}"]
        with subprocess.Popen(command, umask=BAD_UMASK) as worker:
            try:
                wait_until(lambda: len(list_workers(cluster)) == 3)
                yield cluster
            finally:
                worker.terminate()


def is_on_bad_worker():
    return os.umask(0) == BAD_UMASK


@caravel.task(retries=1)
def read_tile(index):
    if is_on_bad_worker():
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
    assert node["name"].startswith("bad")
    assert f"FileNotFoundError in run {run.id}" in node["detail"]
    assert "private" not in node["detail"]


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
