"""The Caldera mix adds uneven tiles and scheduled jobs to the same runs."""

import pytest

from benchmarks.harness.slot_usage import compute_busy_fraction, count_overlaps
from benchmarks.workloads.arrivals import generate_arrivals
from benchmarks.workloads.mixes import MIXES
from benchmarks.workloads.scenarios import FLOOD_USER, generate_flood
from benchmarks.workloads.shapes import build_flat_fan_out
from benchmarks.workloads.workflow import Workflow


def test_scheduled_jobs_arrive_together_and_add_no_runs():
    plain, scheduled = (
        generate_arrivals(3, 15_000, 40, 0.001, mix_name=name) for name in ("pipelines", "caldera")
    )
    assert sorted(item.user for item in scheduled) == sorted(item.user for item in plain)
    times_s = [arrival.time_s for arrival in scheduled]
    assert times_s == sorted(set(times_s))
    scheduled_count = sum(round(time_s, 3) in (10, 30) for time_s in times_s)
    assert 0.05 < scheduled_count / len(times_s) < 0.15


def test_uneven_step_is_fast_and_small_or_slow_and_large():
    workflow = MIXES["caldera"].build_workflow(build_flat_fan_out, 200, 1.0, 5)
    kinds = {
        (duration_s <= 0.2 and size < 3e6, duration_s >= 0.65 and size > 26e6)
        for inputs, duration_s, size in zip(
            workflow.shape, workflow.durations_s, workflow.sizes, strict=True
        )
        if inputs == [0]
    }
    assert kinds == {(True, False), (False, True)}


def test_flood_offers_twice_the_peak_mostly_in_long_tasks_of_one_user():
    slot_count, duration_s = 128, 2000
    flood_durations_s, other_durations_s = [], []
    for arrival in generate_flood(slot_count, duration_s, 0.001, 1):
        durations_s = flood_durations_s if arrival.user == FLOOD_USER else other_durations_s
        durations_s += arrival.build_workflow().durations_s
    assert sum(flood_durations_s) / (slot_count * duration_s) == pytest.approx(1.28, rel=0.1)
    assert sum(other_durations_s) / (slot_count * duration_s) == pytest.approx(0.32, rel=0.1)
    assert 9.9 < max(flood_durations_s) <= 10


def test_busy_fraction_counts_only_slot_time_within_the_interval():
    run_details = [{"running_tasks": count_overlaps([(0, 15), (18, 30)])}, {}]
    assert compute_busy_fraction(run_details, slot_count=2, start_time=10, end_time=20) == 0.35


def test_critical_path_is_the_longest_path_to_any_output():
    workflow = Workflow([[], [0], [0]], durations_s=[1.0, 5.0, 2.0], sizes=[8, 8, 8], seed=0)
    assert workflow.compute_critical_path_s() == 6.0
