"""The placement policy, as a pure function."""

import pytest

from caravel.protocol.limits import GIB
from caravel.protocol.placement import Backlog, InputSummary, Load, TaskHandle, TaskProfile
from caravel.worker.scheduling.assignment import assign_handles, defragment_handles
from caravel.worker.scheduling.policy import Candidate, build_cost_model

LINK_RATE = 1e9
URGENCY_KEY = 1.0


def build_load(worker_id, queued_s=None, urgency_key=URGENCY_KEY, slot_count=8):
    """Return an idle worker, or a full one whose queue takes `queued_s`."""
    if queued_s is None:
        return Load(worker_id, slot_count, GIB, [0.0] * slot_count)
    backlog = Backlog(urgency_key, slot_count, queued_s * slot_count)
    return Load(worker_id, slot_count, GIB, [0.02] * slot_count, [backlog])


def count_assignments(profile, loads, task_count=1, link_rate=LINK_RATE, tasks_per_slot=0.0):
    """Return the task count of each of `loads`. The first is the owner's."""
    candidates = [Candidate(load, URGENCY_KEY, is_owner=load is loads[0]) for load in loads]
    handles = [TaskHandle(index, 1) for index in range(task_count)]
    assign_handles(
        handles,
        [profile],
        candidates,
        candidates[0],
        build_cost_model(link_rate, 0.005, tasks_per_slot),
    )
    return [len(candidate.handles) for candidate in candidates]


def test_owner_fills_its_own_slots_first():
    loads = [build_load(name) for name in "abc"]
    assert count_assignments(TaskProfile(0.4, 0, []), loads, 8) == [8, 0, 0]


def test_fan_out_queues_nothing_while_a_slot_is_free():
    loads = [build_load(str(index)) for index in range(100)]
    assert count_assignments(TaskProfile(0.4, 0, []), loads, 800) == [8] * 100


def test_wide_fan_out_is_divided_by_slot_count():
    loads = [build_load("a", slot_count=2), build_load("b", slot_count=8)]
    counts = count_assignments(TaskProfile(0.4, 0, []), loads, 1000)
    assert counts == pytest.approx([200, 800], abs=8)


def test_tasks_that_are_shorter_than_a_move_stay():
    loads = [build_load(name) for name in "ab"]
    assert count_assignments(TaskProfile(1e-5, 0, []), loads, 200) == [200, 0]


def test_short_tasks_with_large_outputs_use_every_idle_worker():
    loads = [build_load(name) for name in "abcd"]
    assert min(count_assignments(TaskProfile(1e-5, 1_000_000, []), loads, 400)) >= 64


@pytest.mark.parametrize(
    ("queued_s", "link_rate", "expected_counts"),
    [(0.01, 1e9, [1, 0]), (1.0, 1e9, [0, 1]), (1.0, 1e7, [1, 0])],
)
def test_task_leaves_its_input_only_if_the_wait_exceeds_the_transfer(
    queued_s, link_rate, expected_counts
):
    profile = TaskProfile(0.4, 0, [InputSummary(0, "a", 60_000_000, 1)])
    loads = [build_load("a", queued_s), build_load("b")]
    assert count_assignments(profile, loads, link_rate=link_rate) == expected_counts


@pytest.mark.parametrize(("collector", "expected_counts"), [(None, [0, 1, 0]), ("c", [0, 0, 1])])
def test_join_goes_to_the_worker_with_most_of_its_bytes(collector, expected_counts):
    inputs = [InputSummary(0, "a", 100_000_000, 1), InputSummary(1, "b", 400_000_000, 1)]
    profile = TaskProfile(0.4, 0, inputs, collector=collector)
    assert count_assignments(profile, [build_load(name) for name in "abc"]) == expected_counts


@pytest.mark.parametrize(
    ("tasks_per_slot", "queued_s", "expected_counts"),
    [
        (0.01, 0.07, [1, 0]),
        (0.01, 0.09, [0, 1]),
        (0.01, 0.4, [0, 1]),
        (5.0, 0.46, [1, 0]),
        (5.0, 0.48, [0, 1]),
    ],
)
def test_task_of_a_wide_run_waits_longer_for_its_input(tasks_per_slot, queued_s, expected_counts):
    profile = TaskProfile(0.4, 0, [InputSummary(0, "a", 30_000_000, 1)])
    loads = [build_load("a", queued_s), build_load("b")]
    assert count_assignments(profile, loads, tasks_per_slot=tasks_per_slot) == expected_counts


@pytest.mark.parametrize(("duration_s", "task_count"), [(0.005, 1000), (0.00002, 5000)])
def test_short_readers_of_a_large_input_use_few_copies(duration_s, task_count):
    profile = TaskProfile(duration_s, 0, [InputSummary(0, "0", 60_000_000, task_count)])
    loads = [build_load(str(index)) for index in range(128)]
    counts = count_assignments(profile, loads, task_count)
    assert 2 <= sum(map(bool, counts)) <= 16


@pytest.mark.parametrize(("task_count", "max_share"), [(100, 1), (5000, 0.25)])
def test_only_a_wide_fan_out_of_no_ops_leaves_its_owner(task_count, max_share):
    loads = [build_load(str(index), slot_count=2) for index in range(16)]
    counts = count_assignments(TaskProfile(1e-6, 0, []), loads, task_count)
    assert max_share / 4 < counts[0] / task_count <= max_share
    assert all(counts) == (max_share < 1)


def test_only_a_more_urgent_backlog_delays_a_task():
    loads = [build_load("a", 1.0), build_load("b", 9.0, urgency_key=100.0)]
    assert count_assignments(TaskProfile(0.4, 0, []), loads) == [0, 1]


def test_task_avoids_a_worker_that_would_spill_its_output():
    loads = [build_load(name) for name in "ab"]
    loads[0].stored_size = GIB
    assert count_assignments(TaskProfile(0.4, 60_000_000, []), loads) == [0, 1]


@pytest.mark.parametrize(
    ("needs", "expected_counts"),
    [
        ({"cpu_count": 16}, [0, 0, 1]),
        ({"cpu_count": 17}, [0, 0, 0]),
        ({"memory_size": 2 * GIB}, [0, 0, 0]),
        ({"excluded_worker_ids": ("a", "b")}, [0, 0, 1]),
    ],
)
def test_task_goes_only_to_a_worker_that_can_run_it(needs, expected_counts):
    loads = [build_load("a"), build_load("b"), build_load("c", 60.0, slot_count=16)]
    assert count_assignments(TaskProfile(0.4, 0, [], **needs), loads) == expected_counts


@pytest.mark.parametrize("output_size", [0, 30_000_000])
def test_producers_of_widely_read_outputs_use_different_links(output_size):
    profile = TaskProfile(0.4, output_size, [], is_fan_out=True)
    assert count_assignments(profile, [build_load(name) for name in "abcd"], 4) == [1, 1, 1, 1]


def build_leaf_handles(leaf_count):
    """Return the leaves of a reduction of arity 4, with depth-first indices."""
    return [
        TaskHandle(sum(leaf // 4**level for level in range(6)), 1) for leaf in range(leaf_count)
    ]


def test_wide_reduction_is_divided_into_whole_subtrees():
    handles = build_leaf_handles(1024)
    owner = Candidate(build_load("a", slot_count=2), URGENCY_KEY, is_owner=True)
    peer = Candidate(build_load("b", slot_count=2), URGENCY_KEY)
    cost_model = build_cost_model(LINK_RATE, 0.005, 256)
    assign_handles(handles, [TaskProfile(0.4, 0, [])], [owner, peer], owner, cost_model)
    assert len(owner.handles) == pytest.approx(512, abs=8)
    for start in range(0, 768, 64):
        assert len({handle in owner.handles for handle in handles[start : start + 64]}) == 1


@pytest.mark.parametrize(
    ("leaf_count", "expected_counts"), [(1, [1, 0, 0]), (3, [1, 1, 1]), (180, [64, 64, 52])]
)
def test_interleaved_handles_become_contiguous_subtrees(leaf_count, expected_counts):
    handles = build_leaf_handles(leaf_count)
    candidates = [Candidate(build_load(name), URGENCY_KEY) for name in "abc"]
    for index, candidate in enumerate(candidates):
        candidate.handles = handles[index::3]
    defragment_handles(handles, candidates)
    assert [handle for candidate in candidates for handle in candidate.handles] == handles
    assert [len(candidate.handles) for candidate in candidates] == expected_counts


def test_last_siblings_of_a_fan_out_do_not_queue_while_a_slot_is_free():
    candidates = [Candidate(build_load(str(index)), URGENCY_KEY) for index in range(24)]
    handles = [TaskHandle(index, 1, join_index=119) for index in range(119)]
    cost_model = build_cost_model(LINK_RATE, 0.005, 0.6)
    assign_handles(handles, [TaskProfile(0.4, 0, [])], candidates, None, cost_model)
    assert max(len(candidate.handles) for candidate in candidates) == 8
