"""Short versions of the long campaigns, and sharing of a full cluster."""

import dataclasses
import random

import pytest

import caravel
from tests.faults.harness import operations
from tests.faults.harness.campaign import CampaignSettings, run_campaign
from tests.faults.harness.graphs import (
    build_chain,
    build_fan_in,
    build_fork_join,
    build_layers,
    build_uniform_graph,
)
from tests.faults.harness.patches import FREQUENT_MAINTENANCE
from tests.faults.harness.scenario import LIGHT_LOAD, wait_for_progress


def test_each_function_executes_once_without_faults(start_scenario):
    scenario = start_scenario(shards=2)
    with scenario.apply_load(dataclasses.replace(LIGHT_LOAD, rate=20)) as load:
        wait_for_progress(load, run_count=60)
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
    ("shape", "task_duration_s", "idle_duration_s"),
    [
        (build_layers(6, 5, random.Random(0)), 0.4, 2.0),
        (build_chain(30), 0.1, 3.0),
        (build_fork_join(28), 0.4, 1.6),
    ],
    ids=["layers", "chain", "fork_join"],
)
def test_small_run_takes_at_most_twice_its_idle_time_on_a_full_cluster(
    start_scenario, shape, task_duration_s, idle_duration_s
):
    slot_count, duration_s = 16, 0.4
    scenario = start_scenario(workers=4, slots=slot_count // 4)
    large_graph = build_uniform_graph(build_fan_in(8_000), duration_s=duration_s)
    large_run = scenario.submit_graph(large_graph, user="heavy")
    scenario.wait_for_commits(large_run, 5 * slot_count)
    small_graph = build_uniform_graph(shape, duration_s=task_duration_s)
    small_run = scenario.submit_graph(small_graph, user="light")
    assert scenario.wait_for_run(small_run) == "completed"
    commit_count = scenario.client.read_status(*large_run)["committed_count"]
    scenario.wait_for_commits(large_run, commit_count + 2 * slot_count)

    # The work done during the small run measures its time, whatever the machine's speed.
    with caravel.connect(scenario.cluster.cluster_file) as client:
        info = client.get_run(small_run[1]).get_info()
        large_run_tasks = client.get_run(large_run[1]).list_tasks()
    work_s = len(shape) * task_duration_s
    for task in (task for task in large_run_tasks if task.finished_at):
        overlap_s = min(task.finished_at, info.finished_at) - max(
            task.started_at, info.submitted_at
        )
        work_s += duration_s * max(overlap_s, 0) / (task.finished_at - task.started_at)
    slowdown = work_s / slot_count / idle_duration_s
    print(f"{slowdown=:.2f}")
    assert slowdown <= 2
    scenario.client.cancel_run(*large_run)
    scenario.assert_promises()
