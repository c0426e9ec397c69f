"""Shards keep to their subsets of the workers, and still find every free slot."""

import math
from collections import Counter
from functools import partial

import pytest

from caravel.protocol.identifiers import get_shard_index
from caravel.worker.scheduling.subsets import MIN_SUBSET_SIZE, SUBSETS_PER_WORKER, SubsetMembership
from tests.simulation import environment
from tests.simulation.mix import cluster as mix
from tests.simulation.system_scenario import patch_global_state

WORKER_COUNT = 128
SHARD_COUNT = 16
SLOT_COUNT = 4


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(environment, "MAX_STEP_COUNT", math.inf)
    cluster = mix.Cluster(0)
    with patch_global_state(cluster, 0):
        cluster.start_nodes(SHARD_COUNT, SLOT_COUNT, [3e8] * WORKER_COUNT)
        cluster.clock.run_for(10)  # Each worker has learned the pool's size.
        yield cluster


def submit_map(cluster, task_count, duration_s):
    """Return the run, and the IDs of the workers in its shard's subset."""
    columns = [[]], [duration_s], [8], ["function"]
    run = cluster.submit_run(*[column * task_count for column in columns])
    shard_index = get_shard_index(list(cluster.runs)[-1])
    memberships = {x: y.scheduler._loads.subsets for x, y in cluster.workers.items()}
    return run, {key for key, item in memberships.items() if shard_index in item.shard_indices}


def measure_duration_s(cluster, run):
    assert cluster.clock.run_until(lambda: run.finished_at, 1000)
    return run.finished_at - run.submitted_at


def list_subsets(worker_id, shard_count, worker_count):
    membership = SubsetMembership(worker_id)
    for index in range(shard_count):
        membership.set_worker_count(index, worker_count)
    return set(membership.shard_indices)


def test_subsets_are_even_and_an_added_shard_moves_few_workers():
    subsets = {f"host-{index}": list_subsets(f"host-{index}", 20, 1000) for index in range(1000)}
    sizes = Counter(index for indices in subsets.values() for index in indices)
    assert {len(indices) for indices in subsets.values()} == {SUBSETS_PER_WORKER}
    assert len(sizes) == 20 and 150 < min(sizes.values()) <= max(sizes.values()) < 250
    assert all(list_subsets(x, 21, 1000) - indices <= {20} for x, indices in subsets.items())


def test_workers_of_a_small_pool_are_in_every_subset():
    assert len(list_subsets("host", 48, MIN_SUBSET_SIZE)) == 48


def test_narrow_run_stays_in_its_subset_and_few_shards_hear_of_it(cluster):
    cluster.message_counts.clear()
    run, subset_ids = submit_map(cluster, 16, 1.0)
    assert measure_duration_s(cluster, run) < 1.3
    assert {task.worker_id for task in run.times} <= subset_ids
    assert len(subset_ids) < WORKER_COUNT / 2
    assert cluster.message_counts["Load"] - cluster.message_counts["Heartbeat"] < 4 * 16


def test_wide_runs_in_turn_borrow_every_slot(cluster):
    for _ in range(3):  # The next shard must have learned that the workers are idle again.
        run, _ = submit_map(cluster, WORKER_COUNT * SLOT_COUNT, 2.0)
        assert measure_duration_s(cluster, run) < 2.5


def test_every_shard_learns_of_slots_that_stay_free(cluster, monkeypatch):
    monkeypatch.setattr(mix, "build_template", partial(mix.build_template, is_preemptible=False))
    task_count = WORKER_COUNT * SLOT_COUNT
    durations_s = [500.0, *[18.0] * (SLOT_COUNT - 1)] * WORKER_COUNT  # No worker becomes idle.
    cluster.submit_run([[]] * task_count, durations_s, [8] * task_count, ["other"] * task_count)
    sessions = [x for leader in cluster.leaders for x in leader.gateway.registry.sessions.values()]
    cluster.clock.run_for(17)  # Each shard has had a heartbeat.
    assert not any(session.load.has_spare_slots(1) for session in sessions)
    cluster.clock.run_for(3)
    assert all(session.load.has_spare_slots(1) for session in sessions)


def test_idle_workers_poll_shards_outside_their_subsets_less_often(cluster):
    cluster.message_counts.clear()
    cluster.clock.run_for(54)
    assert cluster.message_counts["Heartbeat"] < 0.7 * WORKER_COUNT * SHARD_COUNT * 54 / 9
    assert not any(leader.gateway.suspicion_count for leader in cluster.leaders)
