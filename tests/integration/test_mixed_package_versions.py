import contextlib
import os
import subprocess
import sys
import tempfile

import pytest

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import ListWorkers, WorkerInfo
from tests.support import wait_until

SCRIPT = """
import time, caravel
def get_version():
    import crop_index
    time.sleep(0.02)
    return crop_index.VERSION
try:
    run = caravel.connect().submit([caravel.task(get_version, retries=0).bind() for _ in range(40)])
except caravel.IncompatibleVersionError as error:
    print(error)
else:
    print(*set(run.result()))
"""


def install_package(directory, version):
    metadata_directory = directory / f"caldera_indices-{version}.dist-info"
    metadata_directory.mkdir(parents=True, exist_ok=True)
    (metadata_directory / "RECORD").write_text("crop_index.py,,\n")
    (directory / "crop_index.py").write_text(f"VERSION = {version!r}")


class MixedCluster:
    """Its first worker lacks the package."""

    def __init__(self, cluster, directory, stack):
        self.cluster, self._directory, self._stack = cluster, directory, stack
        self._workers = []

    def _build_environment(self, version):
        install_package(directory := self._directory / version / "site-packages", version)
        cluster_file = str(self.cluster.cluster_file)
        return os.environ | {"PYTHONPATH": str(directory), "CARAVEL_CLUSTER": cluster_file}

    def run_client(self, version, script=SCRIPT, *arguments):
        command, environment = [sys.executable, "-c", script], self._build_environment(version)
        return subprocess.check_output([*command, *arguments], env=environment, text=True).strip()

    def start_workers(self, *versions, options=()):
        for version in versions:
            environment = self._build_environment(version)
            command = [sys.executable, "-m", "caravel", "worker", "--slots=1", *options]
            directory = tempfile.mkdtemp(dir=self._directory)
            self._workers.append(
                worker := subprocess.Popen(command, env=environment, cwd=directory)
            )
            self._stack.enter_context(worker)
            self._stack.callback(worker.terminate)
        self._wait_for_workers()

    def stop_oldest_worker(self):
        self._workers.pop(0).terminate()
        self._wait_for_workers()

    def _wait_for_workers(self):
        config, count = load_cluster_config(self.cluster.cluster_file), 1 + len(self._workers)
        wait_until(lambda: len(call_shard(config, 0, ListWorkers(), list[WorkerInfo])) == count)


@pytest.fixture
def mixed_cluster(tmp_path):
    with (
        caravel.LocalCluster(workers=1, slots=1, shards=1) as cluster,
        contextlib.ExitStack() as stack,
    ):
        yield MixedCluster(cluster, tmp_path, stack)


def test_all_tasks_of_a_run_see_one_version(mixed_cluster):
    mixed_cluster.start_workers("2.2.1", "2.2.3", "3.1.0")
    assert mixed_cluster.run_client("3.1.5") == "3.1.0"
    assert mixed_cluster.run_client("2.2.3") == "2.2.3"
    assert mixed_cluster.run_client("2.2.9") in ("2.2.1", "2.2.3")
    assert "caldera-indices 3.1.0 (client: 3.2.0)" in mixed_cluster.run_client("3.2.0")


FAILING_SCRIPT = """
import os, sys, caravel
@caravel.task(retries=0)
def get_version(marker_path="/", _previous=None):
    import crop_index
    os.stat(marker_path)
    return crop_index.VERSION
client = caravel.connect()
(earlier_run := client.submit(caravel.task(str).bind("earlier"))).wait()
first = get_version.options(checkpoint=sys.argv[2] == "True").bind()
returned = caravel.task(lambda: get_version.bind()).bind()
last = get_version.bind(sys.argv[1], [first, returned])
(run := client.submit([earlier_run.get_output(), first, returned, last])).wait()
print(run.id)
"""


def test_retry_has_the_outputs_of_one_version(mixed_cluster, tmp_path):
    mixed_cluster.start_workers("2.2.1")
    run_id, checkpointed_run_id = (
        mixed_cluster.run_client("2.2.1", FAILING_SCRIPT, tmp_path / "ready", str(has_checkpoint))
        for has_checkpoint in (False, True)
    )
    (tmp_path / "ready").touch()
    mixed_cluster.start_workers("2.2.3", "2.2.3")
    with mixed_cluster.cluster.connect() as client:
        run = client.get_run(run_id).retry()
        assert run.result(120) == ["earlier", "2.2.1", "2.2.1", "2.2.1"]
        assert run.get_info().reused_count > 1

        mixed_cluster.stop_oldest_worker()
        run = client.get_run(run_id).retry()
        assert run.result(120) == ["earlier", "2.2.3", "2.2.3", "2.2.3"]
        names = {reason.name for item in run.explain_reuse() for reason in item.reasons}
        assert names == {"caldera-indices 2.2.3 (was 2.2.1)"}
        with pytest.raises(caravel.IncompatibleVersionError, match="checkpoint 'get_version'"):
            client.get_run(checkpointed_run_id).retry()


POOL_SCRIPT = """
import caravel, crop_index
@caravel.task(retries=0)
def get_version(*versions):
    return [*versions, crop_index.VERSION]
@caravel.task
def plan_tasks():
    return get_version.options(pool="large").bind(get_version.bind())
client = caravel.connect()
node = get_version.bind(get_version.options(pool="gpu").bind())
run = client.submit([node, plan_tasks.bind()])
print(run.result(), client.submit(node, reuse=run).get_info().reused_count > 0)
"""


def test_each_pool_of_a_run_keeps_its_own_build(mixed_cluster):
    mixed_cluster.start_workers("2.0.1")
    mixed_cluster.start_workers("2.0.2", options=["--pool=gpu"])
    mixed_cluster.start_workers("2.0.3", options=["--pool=large"])
    expected = "[[['2.0.2'], '2.0.1'], [['2.0.1'], '2.0.3']] True"
    assert mixed_cluster.run_client("2.0.0", POOL_SCRIPT) == expected
