"""Usage and time reports count the attempts that fail, and those that their run's end stops."""

import time

import pytest

import caravel
from tests.faults.harness.patches import extend_running_task_timeouts, start_patched_cluster
from tests.support import wait_until

TIMEOUT_S = 120
SLOT_COUNT = 4
HOLD_S = 1.0


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory, patches = tmp_path_factory.mktemp("faults"), [extend_running_task_timeouts]
    options = {"workers": 1, "slots": SLOT_COUNT, "replicas": 1}
    with start_patched_cluster(directory, patches, **options) as local_cluster:
        yield local_cluster


@caravel.task(retries=0, preemptible=False)
def hold_slot(path, raises=False):
    wait_until(path.exists, TIMEOUT_S)
    if raises:
        raise ValueError("expected failure")


def start_blocking_run(client, user, path):
    """Fill the slots. The first task fails once `path` exists, and the others never end."""
    nodes = [hold_slot.bind(path, True), *hold_slot.map([path / "never"] * (SLOT_COUNT - 1))]
    return client.submit(nodes, user=user)


def wait_until_running(run):
    wait_until(lambda: len(run.list_running_tasks()) == SLOT_COUNT, TIMEOUT_S)


def end_run(run, path, ending):
    """Return a lower bound of the slot time of its running tasks."""
    tasks = wait_until(lambda: len(items := run.list_running_tasks()) == SLOT_COUNT and items)
    if ending == "cancel":
        run.cancel()
    else:
        path.touch()
    assert run.wait(TIMEOUT_S) == "failed"
    return sum(task.elapsed_s for task in tasks)


@pytest.mark.parametrize("ending", ["fail", "cancel"])
def test_end_of_a_run_counts_its_running_attempts(client, tmp_path, ending):
    run = start_blocking_run(client, user := f"usage-{ending}", tmp_path / "fail")
    wait_until_running(run)
    time.sleep(HOLD_S)
    min_slot_s = end_run(run, tmp_path / "fail", ending)
    (row,) = [row for row in client.list_usage() if row.user == user]
    info = run.get_info()
    assert 0.9 * min_slot_s <= row.slot_s <= SLOT_COUNT * (info.finished_at - info.submitted_at)


@pytest.mark.parametrize("ending", ["fail", "cancel"])
def test_run_that_queued_and_then_failed_is_named_for_the_time_of_its_attempts(
    client, tmp_path, ending
):
    first_run = client.submit(hold_slot.map([tmp_path / "release"] * SLOT_COUNT), user="ada")
    wait_until_running(first_run)
    blocking_run = start_blocking_run(client, "bob", tmp_path / "fail")
    time.sleep(2 * HOLD_S)
    (tmp_path / "release").touch()
    wait_until_running(blocking_run)
    waiting_run = client.submit(caravel.task(abs).bind(-1), user="carol")
    time.sleep(HOLD_S)
    blocked_until = time.time()  # `finished_at` also includes the leader's query of the worker.
    end_run(blocking_run, tmp_path / "fail", ending)
    waiting_run.wait(TIMEOUT_S)
    report = waiting_run.explain_time()
    # The wait goes on until an executor has started.
    blocked_s = blocked_until - waiting_run.get_info().submitted_at
    blocked_share = min(blocked_s / report.phase_durations_s["queue"], 1)
    assert list(report.user_slot_counts) == ["bob"]
    assert report.user_slot_counts["bob"] >= 0.8 * blocked_share * SLOT_COUNT


def test_cancelled_run_keeps_the_explanation_of_its_wait(client, tmp_path):
    blocking_run = start_blocking_run(client, "ada", tmp_path / "fail")
    wait_until_running(blocking_run)
    waiting_run = client.submit(caravel.task(abs).bind(-1), user="bob")
    time.sleep(HOLD_S)
    waiting_run.cancel()
    blocking_run.cancel()
    report = waiting_run.explain_time()
    assert report.phase_durations_s["queue"] == pytest.approx(report.duration_s)
    assert "other runs of ada held" in str(report)
    assert blocking_run.explain_time().phase_durations_s["uncommitted"] >= HOLD_S
