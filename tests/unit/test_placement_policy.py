"""The placement policy, as a pure function."""

import pytest

from caravel.protocol.limits import GIB
from caravel.protocol.placement import (
    Backlog,
    GroupHint,
    InputSummary,
    Load,
    TaskHandle,
    TaskProfile,
)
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


def count_assignments(profile, loads, task_count=1, link_rate=LINK_RATE, group_size=8):
    """Return the task count of each of `loads`. The first is the owner's."""
    candidates = [Candidate(load, URGENCY_KEY, is_owner=load is loads[0]) for load in loads]
    handles = [TaskHandle(index, 1, 0, index // group_size) for index in range(task_count)]
    assign_handles(
        handles,
        [profile],
        candidates,
        candidates[0],
        build_cost_model(link_rate, 0.005),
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
    profile = TaskProfile(0.4, 0, inputs, group=GroupHint(collector, collected_size=500_000_000))
    assert count_assignments(profile, [build_load(name) for name in "abc"]) == expected_counts


@pytest.mark.parametrize(
    ("joined_size", "queued_s", "expected_counts"),
    [(0, 0.25, [1, 0]), (0, 0.27, [0, 1]), (20e6, 0.89, [1, 0]), (20e6, 0.91, [0, 1])],
)
def test_task_leaves_its_home_only_for_more_than_its_transfers_cost(
    joined_size, queued_s, expected_counts
):
    group = GroupHint("a", joined_size=joined_size)
    profile = TaskProfile(0.4, 0, [InputSummary(0, "a", 30_000_000, 1)], group=group)
    loads = [build_load("a", queued_s), build_load("b")]
    assert count_assignments(profile, loads) == expected_counts


@pytest.mark.parametrize(("slot_count", "expected_counts"), [(8, [1, 0]), (2, [0, 1])])
def test_task_that_leaves_a_large_home_pays_for_a_whole_shared_input(slot_count, expected_counts):
    profile = TaskProfile(0.4, 0, [InputSummary(0, "a", 50_000_000, 40)], group=GroupHint("a"))
    loads = [build_load("a", 0.35), build_load("b")]
    candidates = [Candidate(load, URGENCY_KEY, is_owner=load is loads[0]) for load in loads]
    cost_model = build_cost_model(LINK_RATE, 0.005, slot_count=slot_count)
    assign_handles([TaskHandle(0, 1)], [profile], candidates, candidates[0], cost_model)
    assert [len(candidate.handles) for candidate in candidates] == expected_counts


def build_partly_busy_load(worker_id, busy_count, remaining_s=0.2):
    return Load(worker_id, 8, GIB, [0.0] * (8 - busy_count) + [remaining_s] * busy_count)


@pytest.mark.parametrize(("joined_size", "expected_counts"), [(1e3, [0, 2, 6]), (6e7, [0, 0, 8])])
def test_group_goes_to_the_most_free_slots_and_splits_only_if_that_is_cheap(
    joined_size, expected_counts
):
    loads = [build_partly_busy_load(*item) for item in [("a", 8), ("b", 5), ("c", 2)]]
    profile = TaskProfile(0.4, 0, [], group=GroupHint(joined_size=joined_size))
    assert count_assignments(profile, loads, 8) == expected_counts


@pytest.mark.parametrize(("lane_key", "expected_counts"), [(1.0, [0, 8]), (9.0, [8, 0])])
def test_group_waits_for_the_later_tasks_of_equally_urgent_groups(lane_key, expected_counts):
    loads = [build_partly_busy_load("a", 8, 0.1), build_partly_busy_load("b", 8, 0.3)]
    loads[0].lanes = [(lane_key, 1.0)] * 8
    assert count_assignments(TaskProfile(0.4, 0, []), loads, 8) == expected_counts


@pytest.mark.parametrize("fault", ["lost", "slow", "too small"])
def test_group_without_a_usable_home_gets_a_new_one_as_a_whole(fault):
    loads = [build_load("a", 1.0), build_load("b", slot_count=16), build_load("c", slot_count=1)]
    loads[2].is_slow = fault == "slow"
    group = GroupHint("lost" if fault == "lost" else "c", joined_size=6e7)
    profile = TaskProfile(0.4, 0, [], cpu_count=2 if fault == "too small" else 1, group=group)
    candidates = [Candidate(load, URGENCY_KEY, is_owner=load is loads[0]) for load in loads]
    handles = [TaskHandle(index, 1, 0, 7) for index in range(8)]
    assign_handles(
        handles, [profile], candidates, candidates[0], build_cost_model(LINK_RATE, 0.005)
    )
    assert (candidates[1].handles, candidates[1].group_indices) == (handles, [7])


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
    assert count_assignments(profile, [build_load(name) for name in "abcd"], 4, group_size=1) == [
        1,
        1,
        1,
        1,
    ]


def build_leaf_handles(leaf_count):
    """Return the leaves of a reduction of arity 4, with depth-first indices."""
    return [
        TaskHandle(sum(leaf // 4**level for level in range(6)), 1, 0, leaf // 8)
        for leaf in range(leaf_count)
    ]


def test_wide_reduction_is_divided_into_whole_subtrees():
    handles = build_leaf_handles(1024)
    owner = Candidate(build_load("a", slot_count=2), URGENCY_KEY, is_owner=True)
    peer = Candidate(build_load("b", slot_count=2), URGENCY_KEY)
    cost_model = build_cost_model(LINK_RATE, 0.005)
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
    handles = [TaskHandle(index, 1, 0, index // 8) for index in range(119)]
    cost_model = build_cost_model(LINK_RATE, 0.005)
    assign_handles(handles, [TaskProfile(0.4, 0, [])], candidates, None, cost_model)
    assert max(len(candidate.handles) for candidate in candidates) == 8


def test_defragmentation_leaves_other_handles_with_their_candidates():
    sources = [TaskHandle(index, 1, index, index // 2) for index in range(8)]
    merge = TaskHandle(20, 1, 8, 9)
    first, second = [Candidate(build_load(name), URGENCY_KEY) for name in "ab"]
    first.handles, first.group_indices = [*sources[:2], *sources[4:6], merge], [0, 2, 9]
    second.handles, second.group_indices = [*sources[2:4], *sources[6:]], [1, 3]
    defragment_handles(sources, [first, second])
    assert (first.handles, first.group_indices) == ([merge, *sources[:4]], [9, 0, 1])
    assert (second.handles, second.group_indices) == (sources[4:], [2, 3])
