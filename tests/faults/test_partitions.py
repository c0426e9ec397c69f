"""Partitions between network namespaces. All of them leave a majority that can make progress."""

import pytest

from tests.faults.harness import faults
from tests.faults.harness.graphs import build_layers, build_uniform_graph
from tests.faults.harness.scenario import wait_for_progress


@pytest.mark.parametrize("partition", list(faults.NETWORK_FAULT_WEIGHTS))
def test_runs_complete_while_the_partition_lasts(start_scenario, partition):
    scenario = start_scenario(uses_network=True)
    with scenario.apply_load() as load:
        # Outputs of these sizes are on the worker's heap and in its arena.
        for payload_size in (6_000, 600_000):
            shape = build_layers(8, depth=3)
            graph = build_uniform_graph(shape, payload_size=payload_size, duration_s=0.2)
            scenario.submit_graph(graph)
        scenario.wait_for_commits(scenario.runs[-1], 4)

        def require_progress():
            assert [scenario.wait_for_run(run) for run in scenario.runs] == ["completed"] * 2
            wait_for_progress(load)

        partition(scenario.cluster, faults.create_fixed_generator(0, require_progress))
    scenario.wait_for_workers()
    scenario.assert_promises()
