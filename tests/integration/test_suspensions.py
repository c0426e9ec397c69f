"""An urgent run gets the slot of a long task, and reports show for how long."""

import contextlib
import os
import time
from unittest.mock import patch

import psutil
import pytest

import caravel
from caravel.worker.scheduling import suspension_policy
from tests.faults.harness.patches import extend_silence_limit, start_patched_cluster
from tests.support import is_process_alive, run_caravel, wait_until

TIMEOUT_S = 200


@caravel.task(retries=0)
def wait_for_release(directory, name):
    with (directory / name).open("a") as file:
        print(os.getpid(), file=file)
    while not (directory / f"release {name}").exists():
        time.sleep(0.02)
    return name


def extend_suspension_credit():
    """A task otherwise resumes after about 11 s, which a command on a busy machine can take."""
    return patch.object(suspension_policy, "INITIAL_CREDIT_S", suspension_policy.MAX_SUSPENSION_S)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("faults")
    patches = [extend_suspension_credit, extend_silence_limit]
    options = {"workers": 1, "slots": 2, "memory_limit": 2**27}
    with start_patched_cluster(directory, patches, **options) as local_cluster:
        yield local_cluster


def read_pids(path):
    return list(map(int, path.read_text().split())) if path.exists() else []


@contextlib.contextmanager
def suspend_long_task(client, directory):
    """Yield the run of the two tasks that hold the slots, of which one is not preemptible."""
    pinned_task = wait_for_release.options(preemptible=False, name="pinned")
    nodes = [wait_for_release.bind(directory, "long"), pinned_task.bind(directory, "pinned")]
    long_run = client.submit(nodes)
    wait_until(lambda: read_pids(directory / "long") and read_pids(directory / "pinned"))
    urgent_run = client.submit(wait_for_release.bind(directory, "urgent"), priority=1)
    wait_until(lambda: read_pids(directory / "urgent"), TIMEOUT_S)
    try:
        yield long_run
    finally:
        (directory / "release urgent").touch()
    assert urgent_run.result(TIMEOUT_S) == "urgent"


def test_long_task_resumes_and_reports_show_its_suspension(cluster, client, tmp_path):
    with suspend_long_task(client, tmp_path) as run:
        environment = os.environ | {"CARAVEL_CLUSTER": str(cluster.cluster_file)}
        wait_until(
            lambda: "(now)" in run_caravel("status", run.id, env=environment).stdout, TIMEOUT_S
        )
        running_tasks = wait_until(run.list_running_tasks)
        assert {task.name for task in running_tasks if task.suspended_s} == {"wait_for_release"}
    (tmp_path / "release pinned").touch()
    wait_until(lambda: run.get_info().committed_count)
    (tmp_path / "release long").touch()
    assert run.result(TIMEOUT_S) == ["long", "pinned"]
    assert len(read_pids(tmp_path / "long")) == 1
    pinned_task, long_task = sorted(run.list_tasks(), key=lambda task: task.name)
    assert long_task.suspended_s > pinned_task.suspended_s == 0
    report = run.explain_time()
    assert report.phase_durations_s["suspended"] == pytest.approx(long_task.suspended_s, abs=0.01)
    elapsed_s = sum(task.finished_at - task.started_at for task in (pinned_task, long_task))
    assert report.slot_s == pytest.approx(elapsed_s - long_task.suspended_s, abs=0.01)


def test_cancellation_ends_a_suspended_task(client, tmp_path):
    with suspend_long_task(client, tmp_path) as run:
        [pid] = read_pids(tmp_path / "long")
        wait_until(lambda: psutil.Process(pid).status() == psutil.STATUS_STOPPED, TIMEOUT_S)
        run.cancel()
        wait_until(lambda: not is_process_alive(pid))


def test_preemptible_must_be_a_bool():
    with pytest.raises(caravel.GraphError, match="preemptible='no' must be True or False"):
        caravel.task(preemptible="no")
