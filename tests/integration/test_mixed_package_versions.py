import contextlib
import os
import subprocess
import sys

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


def test_all_tasks_of_a_run_see_one_version(tmp_path):
    def build_environment(version):
        install_package(directory := tmp_path / version / "site-packages", version)
        variables = {"PYTHONPATH": str(directory), "CARAVEL_CLUSTER": str(cluster.cluster_file)}
        return os.environ | variables

    def run_client(version):
        command = [sys.executable, "-c", SCRIPT]
        return subprocess.check_output(command, env=build_environment(version), text=True).strip()

    with (
        caravel.LocalCluster(workers=1, slots=1, shards=1) as cluster,
        contextlib.ExitStack() as stack,
    ):
        for version in ("2.2.1", "2.2.3", "3.1.0"):
            command = [sys.executable, "-m", "caravel", "worker", "--slots=1"]
            worker = subprocess.Popen(
                command, env=build_environment(version), cwd=tmp_path / version
            )
            stack.enter_context(worker)
            stack.callback(worker.terminate)
        config = load_cluster_config(cluster.cluster_file)
        wait_until(lambda: len(call_shard(config, 0, ListWorkers(), list[WorkerInfo])) == 4)
        assert run_client("3.1.5") == "3.1.0"
        assert run_client("2.2.3") == "2.2.3"
        assert run_client("2.2.9") in ("2.2.1", "2.2.3")
        assert "caldera-indices 3.1.0 (client: 3.2.0)" in run_client("3.2.0")
