"""The order of runs, and each user's backlog across shards."""

import math
from types import SimpleNamespace

import pytest

from caravel.store.leader.hints import urgency
from caravel.store.leader.hints.urgency import UserBacklogs, compute_urgency_key


def test_less_remaining_work_goes_first():
    assert compute_urgency_key(10, 3, 3) < compute_urgency_key(11, 3, 3)


def test_run_at_twice_its_bound_ranks_with_a_sixteenth_of_its_work():
    assert compute_urgency_key(160, 6, 3) == pytest.approx(compute_urgency_key(10, 3, 3))


def test_delayed_run_overtakes_any_new_run():
    assert compute_urgency_key(1e6, 1e4, 100) < compute_urgency_key(0.1, 0.1, 0.1)


@pytest.mark.parametrize("work_s", [0.0, -1e-12])
def test_key_of_a_run_without_work_is_finite(work_s):
    assert math.isfinite(compute_urgency_key(work_s, 0.0, 0.0))


def add_runs(backlogs, user, run_count, work_s):
    for _ in range(run_count):
        backlog = backlogs.add_run(user, "default")
        backlog.work_s += work_s
    return backlog


def test_splitting_work_over_runs_and_shards_does_not_lower_the_counted_work():
    local, remote = UserBacklogs(), UserBacklogs()
    split, other = add_runs(local, "ada", 2, 10.0), add_runs(local, "bob", 1, 60.0)
    add_runs(remote, "ada", 30, 10.0)
    for _ in range(2):
        local.apply_report(remote.build_report(1))
    assert split.compute_fair_work_s(10.0, 0.0, slot_count=4) == 320
    assert split.compute_fair_work_s(1.0, 9.0, slot_count=4) == 311
    assert other.compute_fair_work_s(60.0, 100.0, slot_count=4) == 60


def test_small_run_does_not_count_its_users_large_run():
    backlogs = UserBacklogs()
    add_runs(backlogs, "ada", 1, 1e4)
    assert add_runs(backlogs, "ada", 1, 5.0).compute_fair_work_s(5.0, 0.0, slot_count=4) == 10


def test_other_runs_of_a_user_with_a_small_backlog_do_not_count():
    backlog = add_runs(UserBacklogs(), "ada", 5, 100.0)
    assert backlog.compute_fair_work_s(100.0, 50.0, slot_count=1000) == 100


def test_report_of_a_silent_shard_expires(monkeypatch):
    monkeypatch.setattr(urgency, "REPORT_LIFETIME_S", 0.0)
    local, remote = UserBacklogs(), UserBacklogs()
    backlog = add_runs(local, "ada", 1, 10.0)
    add_runs(remote, "ada", 30, 10.0)
    local.apply_report(remote.build_report(1))
    assert local.build_report(0).backlogs == [("ada", "default", 1, 10.0, 0.0, 0.0)]
    local.remove_expired_entries()
    assert backlog.compute_fair_work_s(10.0, 0.0, slot_count=4) == 10


def test_lone_root_of_a_wide_run_precedes_the_fan_out_of_a_smaller_one():
    root_key = compute_urgency_key(1000.0, 2.0, 2.0, ready_share=1 / 2500)
    assert root_key < compute_urgency_key(100.0, 2.0, 2.0, ready_share=1 / 4)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=1000.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(urgency, "time", clock)
    return clock


def finish_runs(backlogs, run_count, usage_s):
    for _ in range(run_count):
        backlogs.add_run("ada", "default")
        backlogs.remove_run("ada", "default", 0.0, usage_s)


@pytest.mark.parametrize(
    ("run_count", "usage_s", "delay_s", "expected_work_s"),
    [(16, 0.25, 0, 34), (16, 0.25, 8, 18), (1, 1e4, 0, 2), (1000, 1, 0, 122), (1000, 1, 60, 2)],
)
def test_finished_runs_count_once_on_every_shard(
    clock, run_count, usage_s, delay_s, expected_work_s
):
    local, remote = UserBacklogs(), UserBacklogs()
    finish_runs(local, run_count, usage_s)
    for _ in range(2):
        local.remove_expired_entries()
        remote.apply_report(local.build_report(0))
    clock.now += delay_s
    for backlogs in local, remote:
        backlogs.remove_expired_entries()
        backlog = add_runs(backlogs, "ada", 1, 2.0)
        assert backlog.compute_fair_work_s(2.0, 0.0, slot_count=8) == expected_work_s


def test_steady_use_of_a_fifth_of_the_pool_does_not_count(clock):
    backlogs = UserBacklogs()
    for _ in range(1000):
        clock.now += 1
        finish_runs(backlogs, 1, 0.2)
    assert add_runs(backlogs, "ada", 1, 2.0).compute_fair_work_s(2.0, 0.0, slot_count=8) == 2


def test_user_without_runs_or_recent_usage_is_removed(clock):
    backlogs = UserBacklogs()
    finish_runs(backlogs, 4, 1.0)
    backlogs.build_report(0)
    clock.now += 16
    backlogs.remove_expired_entries()
    assert not backlogs._backlogs
