"""`caravel autoscale` on a real cluster. tests/unit/test_scaling_policy.py has the timing."""

import contextlib
import shlex
import subprocess
import sys

import psutil
import pytest

import caravel
from tests.integration.client_tasks import wait_for_file
from tests.support import run_caravel, wait_until

TIMEOUT_S = 200


@pytest.fixture(scope="module")
def cluster():
    with caravel.LocalCluster(workers=0, slots=2, shards=2, replicas=1) as local_cluster:
        yield local_cluster


@contextlib.contextmanager
def start_autoscaler(cluster, directory, pool, start_command):
    """Yield the process and its log. Its commands are killed at the end, also after its death."""
    directory.mkdir(exist_ok=True)
    log_path, pid_path = directory / "log", directory / "pids"
    pid_path.touch()
    command = [sys.executable, "-m", "caravel", "autoscale", "--cluster", cluster.cluster_file]
    command += ["--pool", pool, "--max-workers", "2", "--scale-down-delay", "1"]
    command += ["--start-command", f"echo $$ >> {shlex.quote(str(pid_path))}; {start_command}"]
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            yield process, log_path
        finally:
            process.kill()
            process.wait()
            for pid in map(int, pid_path.read_text().split()):
                with contextlib.suppress(psutil.Error):
                    if (child := psutil.Process(pid)).environ().get("CARAVEL_POOL") == pool:
                        child.kill()


WORKER_COMMAND = f'exec {sys.executable} -m caravel worker --slots 1 --pool "$CARAVEL_POOL"'


def get_pool(client, name):
    return next(pool for pool in client.list_pools() if pool.name == name)


def test_standby_takes_over_and_scales_to_zero_and_back(cluster, client, tmp_path):
    gate_path = tmp_path / "gate"
    with contextlib.ExitStack() as resources:
        first, first_log = resources.enter_context(
            start_autoscaler(cluster, tmp_path / "first", "maps", WORKER_COMMAND)
        )
        run = client.submit(wait_for_file.map([gate_path] * 6), pool="maps")
        wait_until(lambda: get_pool(client, "maps").worker_count >= 2, TIMEOUT_S)
        _, second_log = resources.enter_context(
            start_autoscaler(cluster, tmp_path / "second", "maps", WORKER_COMMAND)
        )
        wait_until(lambda: "stands by" in second_log.read_text() + first_log.read_text())
        first.kill()
        gate_path.touch()
        assert len(run.result(TIMEOUT_S)) == 6
        wait_until(lambda: get_pool(client, "maps").worker_count == 0, TIMEOUT_S)
        assert client.submit(caravel.task(abs).bind(-7), pool="maps").result(TIMEOUT_S) == 7


def test_failing_command_is_reported_and_repeated(cluster, client, tmp_path):
    repair_path = tmp_path / "repaired"
    command = f"test -e {repair_path} || exit 9; {WORKER_COMMAND}"
    run = client.submit(caravel.task(abs).bind(-3), pool="repaired")
    with start_autoscaler(cluster, tmp_path, "repaired", command) as (_, log_path):
        wait_until(lambda: "failed with exit_code=9" in log_path.read_text())
        repair_path.touch()
        assert run.result(TIMEOUT_S) == 3


def test_demand_counts_only_tasks_that_more_workers_would_run(cluster, client, tmp_path):
    cluster.add_worker(pool="sized", slots=4, resources={"license": 1})
    wait_until(lambda: any(pool.name == "sized" for pool in client.list_pools()))
    gate_paths = [tmp_path / "gate"] * 12
    for options, expected_count in [
        ({}, 3),
        ({"max_concurrency": 2}, 0.5),
        ({"cpus": 3}, 12),
        ({"resources": {"license": 1}}, 12),
    ]:
        run = client.submit(wait_for_file.options(**options).map(gate_paths), pool="sized")
        wait_until(lambda x=expected_count: get_pool(client, "sized").required_worker_count == x)
        run.cancel()
        wait_until(lambda: get_pool(client, "sized").required_worker_count == 0)


def test_ordinary_user_and_wrong_limits_are_refused(cluster, tmp_path):
    user_file = tmp_path / "ada.toml"
    run_caravel("user", "issue", "ada", "--output", user_file, "--cluster", cluster.cluster_file)
    arguments = ["autoscale", "--max-workers", "1", "--start-command", "true"]
    arguments += ["--cluster", user_file]
    assert "may not scale a pool" in run_caravel(*arguments, exit_code=1).stderr
    error_text = run_caravel(*arguments, "--min-workers", "2", exit_code=1).stderr
    assert "min_workers=2 exceeds max_workers=1" in error_text
