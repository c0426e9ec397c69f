"""The Caldera mix adds uneven tiles and scheduled jobs to the same runs."""

import random
from types import SimpleNamespace

import pytest

from benchmarks.harness.slot_usage import compute_busy_fraction, count_overlaps
from benchmarks.workloads import task_time
from benchmarks.workloads.arrivals import generate_arrivals
from benchmarks.workloads.mixes import MIXES
from benchmarks.workloads.raster_workflow import shuffle_tasks
from benchmarks.workloads.scenarios import FLOOD_USER, generate_flood
from benchmarks.workloads.shapes import build_flat_fan_out, build_focal_filter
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


def test_linked_path_splits_a_wide_join_between_slots_and_link():
    # One slot computes 4 inputs in 4 s, while the link receives 8. The output takes 0.5 s.
    workflow = Workflow([*[[]] * 12, list(range(12))], [1.0] * 13, [100] * 13, seed=0)
    assert workflow.compute_linked_path_s(link_rate=200, worker_slot_count=1) == 4 + 1 + 0.5
    assert workflow.compute_linked_path_s(link_rate=200, worker_slot_count=12) == 1 + 1 + 0.5


def test_focal_filter_reads_two_dimensional_neighborhoods():
    shape = build_focal_filter(38)  # A source, and 3 x 3 tiles per step.
    assert [len(inputs) for inputs in shape[19:28]] == [4, 6, 4, 6, 9, 6, 4, 6, 4]
    assert shape[19] == [10, 11, 13, 14]


def test_shuffled_workflow_is_the_same_graph_in_another_order():
    def list_edges(workflow):
        durations_s = workflow.durations_s  # They identify the tasks.
        return [
            (durations_s[j], durations_s[i]) for i, row in enumerate(workflow.shape) for j in row
        ]

    workflow = MIXES["caldera"].build_workflow(build_focal_filter, 200, 1.0, 5)
    shuffled = shuffle_tasks(workflow, random.Random(1))
    assert list_edges(shuffled) != list_edges(workflow)
    assert sorted(list_edges(shuffled)) == sorted(list_edges(workflow))
    assert all(j < i for i, row in enumerate(shuffled.shape) for j in row)


@pytest.mark.parametrize("stop_s", [0.0, 3.0])
def test_stopped_task_makes_no_progress(monkeypatch, stop_s):
    sleeps_s = [0.0]

    def sleep(duration_s):
        sleeps_s.append(duration_s + stop_s * (len(sleeps_s) == 5))

    clock = SimpleNamespace(sleep=sleep, monotonic=lambda: sum(sleeps_s))
    monkeypatch.setattr(task_time, "time", clock)
    task_time.consume_time(0.5)
    assert sum(sleeps_s) == pytest.approx(0.5 + stop_s, abs=task_time.SLICE_S)


@pytest.mark.parametrize(("probe_s", "expected_s"), [(2e-4, 1.0), (0.5e-4, 0.5)])
def test_only_a_slower_processor_changes_the_duration(monkeypatch, probe_s, expected_s):
    monkeypatch.setattr(task_time, "measure_probe_s", lambda: probe_s)
    assert task_time.scale_duration(0.5, reference_probe_s=1e-4) == expected_s
