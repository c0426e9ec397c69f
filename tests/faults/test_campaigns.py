"""Short versions of the long campaigns, and sharing of a full cluster."""

import dataclasses
import random

import pytest

from tests.faults.harness import operations
from tests.faults.harness.campaign import CampaignSettings, run_campaign
from tests.faults.harness.graphs import (
    build_chain,
    build_fan_in,
    build_fork_join,
    build_layers,
    build_uniform_graph,
)
from tests.faults.harness.patches import FREQUENT_MAINTENANCE, extend_silence_limit
from tests.faults.harness.scenario import LIGHT_LOAD, wait_for_progress
from tests.support import HANG_TIMEOUT_S


def test_each_function_executes_once_without_faults(start_scenario):
    scenario = start_scenario(shards=2, patches=[extend_silence_limit])
    with scenario.apply_load(dataclasses.replace(LIGHT_LOAD, rate=20)) as load:
        wait_for_progress(load, run_count=60, timeout_s=HANG_TIMEOUT_S)
    scenario.assert_promises(expects_single_execution=True)


@pytest.mark.parametrize(
    ("cluster_options", "scale"),
    [
        ({"shards": 2}, 1),
        ({"uses_network": True}, 1),
        ({"replicas": 5, "memory_limit": 16 << 20}, 8),
        ({"patches": FREQUENT_MAINTENANCE}, 2),
    ],
    ids=["two_shards", "partitions", "tight_memory", "frequent_maintenance"],
)
def test_mixed_faults(start_scenario, cluster_options, scale):
    cluster = start_scenario(workers=6, **cluster_options).cluster
    settings = CampaignSettings(duration_s=20, fault_count=20, seed=scale)
    report, _ = run_campaign(cluster, settings, dataclasses.replace(LIGHT_LOAD, scale=scale))
    assert not report.violations, str(report)
    assert report.counts["faults"] == settings.fault_count


def test_operations_under_load(start_scenario):
    cluster = start_scenario().cluster
    settings = CampaignSettings(duration_s=10, fault_count=0, has_operations=True)
    report, growth_rows = run_campaign(cluster, settings, LIGHT_LOAD)
    assert not report.violations, str(report)
    for operation in operations.INITIAL_OPERATIONS + operations.REPEATED_OPERATIONS:
        assert report.counts[f"operation {operation.__name__}"]
    assert report.counts["deleted runs"]
    assert {"heap_mib", "descriptors"} <= {row.metric for row in growth_rows}


@pytest.mark.parametrize(
    ("shape", "task_duration_s"),
    [
        (build_layers(6, 5, random.Random(0)), 0.4),
        (build_chain(30), 0.1),
        (build_fork_join(28), 0.4),
    ],
    ids=["layers", "chain", "fork_join"],
)
def test_small_run_completes_on_a_full_cluster(start_scenario, shape, task_duration_s):
    """tests/simulation/test_fair_sharing.py bounds the slowdown of these runs on a fake clock."""
    slot_count = 16
    scenario = start_scenario(workers=4, slots=slot_count // 4)
    large_graph = build_uniform_graph(build_fan_in(8_000), duration_s=0.4)
    large_run = scenario.submit_graph(large_graph, user="heavy")
    scenario.wait_for_commits(large_run, 5 * slot_count)
    small_graph = build_uniform_graph(shape, duration_s=task_duration_s)
    assert scenario.wait_for_run(scenario.submit_graph(small_graph, user="light")) == "completed"
    assert scenario.client.read_status(*large_run)["status"] == "running"
    scenario.client.cancel_run(*large_run)
    scenario.assert_promises()
