"""Workers that join a busy fleet take queued tasks at once."""

import statistics

import pytest

from tests.simulation.mix.cluster import Cluster, Worker
from tests.simulation.system_scenario import patch_global_state

SLOT_COUNT = 4
LINK_RATE = 3e8
GROWTH_TIME_S = 2


def simulate_growth(worker_count, shard_count, run_count, growth_s, duration_s, size, seed=0):
    """Return the new workers' delays until their first tasks, and the duration over its limit."""
    cluster, total_count = Cluster(seed), 10 * worker_count
    work_s = total_count * SLOT_COUNT * (growth_s / 2 + 9 * duration_s)
    width = int(work_s / duration_s / 3 / run_count)
    shape = [[]] * width + [[index] for index in range(2 * width)]
    sizes = [size] * 2 * width + [8] * width
    join_times = {}

    def add_worker(worker_id):
        cluster.workers[worker_id] = Worker(cluster, worker_id, SLOT_COUNT, LINK_RATE)
        join_times[worker_id] = cluster.clock.now

    with patch_global_state(cluster, seed):
        cluster.start_nodes(shard_count, SLOT_COUNT, [LINK_RATE] * worker_count)
        start_time = cluster.clock.now
        arguments = shape, [duration_s] * len(shape), sizes, ["function"] * len(shape)
        runs = [cluster.submit_run(*arguments, f"user-{index}") for index in range(run_count)]
        for index in range(new_count := total_count - worker_count):
            delay_s = GROWTH_TIME_S + growth_s * index / new_count
            cluster.clock.call_later(delay_s, add_worker, f"new-{index}:1/0")
        assert cluster.clock.run_until(lambda: all(run.finished_at for run in runs), 1000)
    assert not any(leader.gateway.suspicion_count for leader in cluster.leaders)
    first_starts = dict.fromkeys(cluster.workers, cluster.clock.now)
    for task in (task for run in runs for task in run.times):
        first_starts[task.worker_id] = min(first_starts[task.worker_id], task.started_at)
    absence_s = sum(time - start_time for time in join_times.values())
    limit_s = (run_count * len(shape) * duration_s / SLOT_COUNT + absence_s) / total_count
    delays_s = [first_starts[worker_id] - time for worker_id, time in join_times.items()]
    return delays_s, (max(run.finished_at for run in runs) - start_time) / limit_s


@pytest.mark.parametrize(
    ("shard_count", "run_count", "growth_s", "duration_s"), [(1, 1, 0, 1), (8, 3, 4, 1)]
)
def test_new_workers_start_queued_tasks_at_once(shard_count, run_count, growth_s, duration_s):
    delays_s, slowdown = simulate_growth(8, shard_count, run_count, growth_s, duration_s, 700)
    assert statistics.median(delays_s) < 0.1 and max(delays_s) < 0.5
    assert slowdown < 1.35
