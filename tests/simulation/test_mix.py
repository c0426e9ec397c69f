"""The placement policy with real payloads and modelled links."""

import statistics

import pytest

from tests.simulation.mix.__main__ import parse_options, simulate_mix
from tests.simulation.mix.cluster import Cluster
from tests.simulation.system_scenario import patch_global_state

LINK_RATE = 3e8


def test_groups_keep_most_bytes_on_their_workers_under_load():
    runs = simulate_mix(parse_options(["--workers=24", "--shards=3", "--duration=20"]), seed=1)
    assert sum(run.moved_size for run in runs) / sum(run.task_count for run in runs) < 4.4e6
    assert statistics.mean(run.slowdown for run in runs) < 1.8


@pytest.mark.parametrize("output_size", [700, 30_000_000])
def test_one_group_spreads_over_an_idle_pool_of_small_workers(output_size):
    cluster, duration_s = Cluster(0), 0.5
    shape = [[]] * 8 + [[index] for index in range(16)] + [list(range(16, 24))]
    arguments = shape, [duration_s] * 25, [output_size] * 24 + [8], ["function"] * 25
    with patch_global_state(cluster, 0):
        cluster.start_nodes(1, 2, [LINK_RATE] * 4)
        for _ in range(2):  # The first run measures the function.
            run = cluster.submit_run(*arguments)
            cluster.clock.run_for(10)
    transfer_s = 6 * output_size / LINK_RATE
    assert run.finished_at - run.submitted_at < 4 * duration_s + transfer_s + 0.5
