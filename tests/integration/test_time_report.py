import json
import os
import signal
import time
from unittest.mock import patch

import pytest

import caravel
from caravel.client import run_analysis
from caravel.client.formatting import convert_to_builtins
from tests.integration.client_tasks import add, wait_for_file
from tests.support import run_caravel, wait_until


@pytest.fixture(scope="module")
def cluster():
    with caravel.LocalCluster(workers=1, slots=2, shards=2, replicas=1) as cluster:
        yield cluster


@caravel.task(retries=1, retry_delay=0, cpus=2)
def fail_slowly():
    time.sleep(0.1)
    raise ValueError("no valid pixels")


@caravel.task(cpus=2, preemptible=False)
def hold_slots(path):
    print("started", flush=True)
    wait_for_file(path)


@pytest.mark.parametrize("ending", ["release", "cancel"])
def test_wait_names_the_user_that_held_the_slots(cluster, client, tmp_path, monkeypatch, ending):
    monkeypatch.setattr(run_analysis, "SHARD_TIMEOUT_S", 60)
    path = tmp_path / "release"
    blocking_run = client.submit(hold_slots.bind(path), user="bob")
    next(blocking_run.iter_logs())  # A running task may still be waiting for its executor.
    with cluster.connect(user="ada") as user_client:
        run = user_client.submit(add.bind(1, 2))
        wait_until(lambda: run.explain_time().duration_s > 1)
        report = run.explain_time()
        assert report.phase_durations_s["queue"] == report.duration_s
        assert report.user_slot_counts == {"bob": 2}
        wait_until(lambda: "wait for slots" in (run.get_info().stall_reason or ""))
        assert blocking_run.get_info().stall_reason is None
        text = run_caravel("status", run.id, "--cluster", cluster.cluster_file).stdout
        assert "of 2 slots, other runs of bob held 2.0" in text

        path.touch() if ending == "release" else blocking_run.cancel()
        blocking_run.wait()
        blocking_run.delete()
        assert run.wait() == "completed"
        report, info = run.explain_time(), run.get_info()
    assert report.duration_s == pytest.approx(info.finished_at - info.submitted_at)
    assert sum(report.phase_durations_s.values()) == pytest.approx(report.duration_s)
    assert report.phase_durations_s["queue"] > 1
    assert list(report.user_slot_counts) == ["bob"]
    for command in (["status"], ["trace", "--output", tmp_path / "trace.json"]):
        arguments = *command, run.id, "--cluster", cluster.cluster_file
        assert json.loads(run_caravel(*arguments, "--json").stdout)["time"] == (
            convert_to_builtins(report)
        )
        assert str(report) in run_caravel(*arguments).stdout


def test_report_says_that_a_shard_did_not_answer(cluster, client):
    (run := client.submit(add.bind(1, 2))).wait()
    (node,) = [x for x in cluster.list_nodes() if x.role == "store" and x.shard != int(run.id[:2])]
    os.kill(node.pid, signal.SIGSTOP)
    try:
        wait_until(lambda: "omit 1 shards" in str(run.explain_time()))
    finally:
        os.kill(node.pid, signal.SIGCONT)


def test_failed_attempts_count_as_slot_time(cluster):
    with cluster.connect(user="failing") as client:
        run = client.submit(fail_slowly.bind())
        assert run.wait() == "failed"
        assert client.list_usage()[0].slot_s >= 2 * 2 * 0.1
        report = run.explain_time()
        assert report.phase_durations_s["uncommitted"] >= 2 * 0.1
        assert run.list_tasks()[0].last_error == "ValueError: no valid pixels"


DELETED_RUN_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N171: a deleted run keeps only its mean"
)


@pytest.mark.parametrize("is_deleted", [False, pytest.param(True, marks=DELETED_RUN_MARK)])
def test_wait_does_not_name_a_user_whose_run_was_between_two_executions(
    tmp_path, monkeypatch, is_deleted
):
    monkeypatch.setattr(run_analysis, "SHARD_TIMEOUT_S", 60)
    with caravel.LocalCluster(1, 3, replicas=1) as cluster, cluster.connect() as client:
        first = caravel.task(time.sleep).bind(1)
        # Its second task needs all slots, so the run holds none while `blocking_run` holds two.
        blocking_run = client.submit(hold_slots.bind(tmp_path / "release"), user="bob")
        wait_until(blocking_run.list_running_tasks)
        idle_run = client.submit(caravel.task(str, cpus=3).bind(first), user="carol")
        wait_until(lambda: idle_run.get_info().committed_count)
        run = client.submit(caravel.task(abs, cpus=2).bind(-1), user="ada")
        time.sleep(2)
        cluster.add_worker(slots=2)  # It ends the wait of `run`, but not that of `idle_run`.
        assert run.wait(120) == "completed"
        (tmp_path / "release").touch()
        assert idle_run.wait(120) == "completed"
        if is_deleted:
            idle_run.delete()
        assert run.explain_time().user_slot_counts.keys() == {"bob"}


def test_report_omits_the_slot_counts_if_no_shard_sends_them_in_time(client, monkeypatch):
    run = client.submit(caravel.task(abs).bind(-1))
    run.wait(120)
    monkeypatch.setattr(run_analysis, "SHARD_TIMEOUT_S", 0)
    analysis = run.analyze_tasks()
    assert [task.name for task in analysis.tasks] == ["abs"]
    assert analysis.missing_shard_count
    assert "did not answer" in analysis.report.findings[-1]


@pytest.fixture(scope="module")
def gpu_wait_reports(tmp_path_factory):
    """By pool: the report of a task that waited while bob held the GPU and ada the other slot."""
    path = tmp_path_factory.mktemp("gpu") / "release"
    options = {"default": {}, "gpu": {"pool": "gpu", "resources": {"gpu": 1}}}
    with (
        caravel.LocalCluster(workers=1, slots=1, replicas=1) as cluster,
        cluster.connect() as client,
        patch.object(run_analysis, "SHARD_TIMEOUT_S", 60),
    ):
        cluster.add_worker(**options["gpu"])
        blocking_runs = [
            client.submit(hold_slots.options(cpus=1, **options[pool]).bind(path), user=user)
            for pool, user in (("default", "ada"), ("gpu", "bob"))
        ]
        for run in blocking_runs:
            next(run.iter_logs())
        runs = {pool: client.submit(add.options(**options[pool]).bind(1, 2)) for pool in options}
        wait_until(lambda: runs["gpu"].explain_time().duration_s > 2)
        path.touch()
        for run in (*blocking_runs, *runs.values()):
            run.wait()
        return {pool: run.explain_time() for pool, run in runs.items()}


def test_wait_does_not_name_a_user_of_another_pool(gpu_wait_reports):
    assert list(gpu_wait_reports["default"].user_slot_counts) == ["ada"]
    assert "waiting for gpu or an executor in pool='gpu'" in str(gpu_wait_reports["gpu"])


def test_wait_for_a_gpu_names_its_holder(gpu_wait_reports):
    assert "of 1 gpu, other runs of bob held" in str(gpu_wait_reports["gpu"])
    assert list(gpu_wait_reports["gpu"].user_slot_counts) == ["bob"]
