"""Runs whose tasks alternate between CPU workers and a pool with GPUs, under load and faults."""

import signal

import pytest

import caravel
from tests.faults.harness import faults
from tests.faults.harness.graphs import build_stencil, build_uniform_graph
from tests.faults.harness.patches import extend_silence_limit
from tests.faults.harness.scenario import wait_for_progress
from tests.support import wait_until

WIDTH, STAGE_COUNT, HELD_STAGE = 6, 8, 5
GPU_WORKER = {"pool": "gpu", "resources": (("gpu", 1),), "gpu_devices": ("0",)}
# By stage, in turn. The held stage is a GPU stage, after outputs of both pools.
STAGE_OPTIONS = [{}, {"pool": "gpu"}, {"pool": "gpu", "resources": {"gpu": 1}}]


def submit_mixed_graph(scenario, barrier=None):
    shape = build_stencil(WIDTH, STAGE_COUNT)
    graph = build_uniform_graph(shape, payload_size=150_000, duration_s=0.02)
    for number, task in enumerate(graph.tasks):
        task.options = STAGE_OPTIONS[number // WIDTH % len(STAGE_OPTIONS)]
        task.barrier = barrier if number // WIDTH == HELD_STAGE else None
    return scenario.submit_graph(graph)


@pytest.mark.parametrize("fault", ["kill with election", "drain", "pause", "kill CPUs"])
def test_mixed_runs_complete_under_load_after_all_workers_of_a_pool_fail(start_scenario, fault):
    scenario = start_scenario(workers=3)
    cluster, cpu_names = scenario.cluster, scenario.cluster.list_workers()
    cluster.wait_until_ready(names := cluster.add_workers(2, **GPU_WORKER))
    with scenario.apply_load():
        runs = [submit_mixed_graph(scenario, "continue") for _ in range(2)]
        wait_until(lambda: any(_count_commits(scenario, run) >= 3 * WIDTH for run in runs))
        if fault == "pause":
            cluster.signal_nodes(names, signal.SIGSTOP)
        elif fault == "drain":
            cluster.signal_nodes(names, signal.SIGTERM)
        elif fault == "kill with election":
            cluster.stop_nodes(names := [*names, cluster.find_leader(0)])
        else:
            cluster.stop_nodes(names := cpu_names)
        scenario.release_barrier("continue")
        if fault != "kill CPUs":
            wait_until(
                lambda: any("--pool gpu" in _read_stall_reason(scenario, run) for run in runs)
            )
        if fault == "pause":
            cluster.signal_nodes(names, signal.SIGCONT)
        elif fault == "drain":
            wait_until(lambda: not any(cluster.get_process(name).is_alive for name in names))
        cluster.start_nodes(names)
        assert list(map(scenario.wait_for_run, runs)) == ["completed"] * 2
    scenario.assert_promises()


@pytest.mark.parametrize(
    "partition", [faults.separate_workers_from_workers, faults.separate_workers_from_store]
)
def test_mixed_runs_complete_under_load_after(start_scenario, partition):
    scenario = start_scenario(workers=3, uses_network=True)
    scenario.cluster.wait_until_ready(scenario.cluster.add_workers(3, **GPU_WORKER))
    with scenario.apply_load() as load:
        runs = [submit_mixed_graph(scenario) for _ in range(3)]
        partition(
            scenario.cluster, faults.create_fixed_generator(0, lambda: wait_for_progress(load))
        )
        assert list(map(scenario.wait_for_run, runs)) == ["completed"] * 3
    scenario.assert_promises()


def test_mixed_runs_execute_each_task_once_without_faults(start_scenario):
    scenario = start_scenario(workers=2, shards=2, patches=[extend_silence_limit])
    scenario.cluster.wait_until_ready(scenario.cluster.add_workers(3, **GPU_WORKER))
    for _ in range(6):
        submit_mixed_graph(scenario)
    assert scenario.assert_promises(expects_single_execution=True)["runs completed"] == 6


def _count_commits(scenario, run):
    return scenario.client.read_status(*run).get("committed_count", 0)


def _read_stall_reason(scenario, run):
    with caravel.connect(scenario.cluster.cluster_file) as client:
        return client.get_run(run[1]).get_info().stall_reason or ""
