import contextlib
import shutil
from unittest.mock import Mock

import msgspec
import pytest

from caravel.protocol.errors import ClusterOverloadedError
from caravel.protocol.limits import MAX_UNWRITTEN_HISTORY_SIZE
from caravel.store.leader.admission import AdmissionControl
from tests.store_support import build_plan

PLAN = build_plan(task_count=10)


def count_admitted_runs(admission, user):
    run_count = 0
    with contextlib.suppress(ClusterOverloadedError):
        while True:
            admission.admit_run(f"{user}-{run_count}", user, PLAN)
            run_count += 1
    return run_count


def test_heavy_users_leave_capacity_for_others(tmp_path):
    admission = AdmissionControl(tmp_path, lambda: 0, {"task_count": 160})
    assert [count_admitted_runs(admission, user) for user in ("ada", "bob", "eve")] == [8, 4, 2]


def test_finished_run_frees_its_capacity(tmp_path):
    admission = AdmissionControl(tmp_path, lambda: 0, {"task_count": 20})
    admission.admit_run("first", "ada", PLAN)
    with pytest.raises(ClusterOverloadedError, match="max_active_task_count=20") as refusal:
        admission.admit_run("second", "ada", PLAN)
    assert refusal.value.retry_after_s > 0
    admission.release_run("first")
    assert count_admitted_runs(admission, "ada") == 1


def test_nearly_full_disk_refuses_runs(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(free=1000)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    with pytest.raises(ClusterOverloadedError, match="free_size=1000"):
        AdmissionControl(tmp_path, lambda: 0).admit_run("run", "ada", PLAN)


def test_history_backlog_refuses_runs(tmp_path):
    admission = AdmissionControl(tmp_path, lambda: MAX_UNWRITTEN_HISTORY_SIZE + 1)
    admission.on_disk_full = Mock()
    with pytest.raises(ClusterOverloadedError, match="unwritten_size"):
        admission.admit_run("run", "ada", PLAN)
    admission.on_disk_full.assert_called_once()


def test_returned_graphs_count_until_their_run_finishes(tmp_path):
    admission = AdmissionControl(tmp_path, lambda: 0, {"task_count": 100})
    admission.admit_run("first", "ada", PLAN)
    admission.extend_run("first", {"task_count": 40})
    assert count_admitted_runs(admission, "ada") == 0
    admission.release_run("first")
    assert count_admitted_runs(admission, "ada") == 5


def test_unwritten_history_counts_as_used_disk_space(tmp_path, monkeypatch):
    monkeypatch.setattr("shutil.disk_usage", lambda path: Mock(total=10**9, free=150 * 10**6))
    AdmissionControl(tmp_path, lambda: 0).admit_run("run", "ada", build_plan())
    with pytest.raises(ClusterOverloadedError, match="caravel delete"):
        AdmissionControl(tmp_path, lambda: 10**8).admit_run("run", "ada", build_plan())


def test_returned_graphs_lock_no_light_user_out_and_are_bounded(tmp_path):
    admission = AdmissionControl(tmp_path, lambda: 0, {"task_count": 2000})
    admission.admit_run("heavy", "ada", PLAN)
    admission.extend_run("heavy", {"task_count": 3000})
    assert admission.describe_excess("heavy", PLAN) is None
    admission.extend_run("heavy", {"task_count": 990})
    assert "task_count=4010, over 4000" in admission.describe_excess("heavy", PLAN)
    admission.admit_run("light", "bob", PLAN)
    assert admission.describe_excess("light", PLAN) is None
    assert count_admitted_runs(admission, "ada") == 0


def test_plan_that_a_majority_has_no_room_for_is_refused(tmp_path):
    admission = AdmissionControl(tmp_path, lambda: 0)
    # The size of PLAN depends on the modules that other test files have imported.
    free_size = len(msgspec.msgpack.encode(PLAN))
    admission.is_majority_full = lambda pending_size: pending_size > free_size
    admission.admit_run("small", "ada", PLAN)
    with pytest.raises(ClusterOverloadedError, match=r"majority.*caravel delete"):
        admission.admit_run("large", "ada", build_plan(task_count=20_000))
