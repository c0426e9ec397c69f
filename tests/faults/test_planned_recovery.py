"""Iterative runs that lose workers after a long lineage."""

import os
import signal
import time

import numpy as np
import pytest

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import ListWorkers, WorkerInfo
from tests.faults.harness import faults
from tests.faults.harness.graphs import build_stencil, build_uniform_graph
from tests.faults.harness.scenario import RUN_TIMEOUT_S
from tests.probes import wait_for_metrics
from tests.support import wait_until

WIDTH, STAGE_COUNT, HELD_STAGE, TASK_DURATION_S = 4, 34, 31, 0.25
# The first copies follow 5 s of lineage, or 20 stages. A late survey answer can repeat the roots.
BOUNDED_STAGES = range(8, 12)


def read_copied_size(config):
    reports = wait_for_metrics(config.shards[0], config.credentials).values()
    return sum(report.values["store_lineage_copy_bytes_total"] for report in reports)


@pytest.mark.parametrize("fault", ["kill", "pause", "kill with election"])
def test_chains_are_recomputed_from_their_lineage_copies(start_scenario, fault):
    scenario = start_scenario(workers=4)
    # The neighbors of a stencil this small would cache all its outputs.
    shape = [[]] * WIDTH + [[index] for index in range((STAGE_COUNT - 1) * WIDTH)]
    graph = build_uniform_graph(shape, payload_size=150_000, duration_s=TASK_DURATION_S)
    for task in graph.tasks[HELD_STAGE * WIDTH : (HELD_STAGE + 1) * WIDTH]:
        task.barrier = "continue"
    run = scenario.submit_graph(graph)
    scenario.wait_for_commits(run, HELD_STAGE * WIDTH)
    with caravel.connect(scenario.cluster.cluster_file) as client:
        handle = client.get_run(run[1])
        last_task = max(handle.list_tasks(), key=lambda task: task.committed_at or 0)
        workers = call_shard(scenario.cluster.load_config(), 0, ListWorkers(), list[WorkerInfo])
        names = [worker.name for worker in workers if worker.id == last_task.worker]
        if fault == "kill with election":
            names.append(scenario.cluster.find_leader(0))
        scenario.cluster.signal_nodes(names, signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        scenario.release_barrier("continue")
        assert scenario.assert_promises()["runs completed"] == 1
        tasks = sorted(handle.list_tasks(), key=lambda task: task.committed_at)
    early_tasks = tasks[BOUNDED_STAGES.start * WIDTH : BOUNDED_STAGES.stop * WIDTH]
    assert not any(task.restore_count for task in early_tasks)


@pytest.mark.parametrize(
    "partition", [faults.separate_workers_from_workers, faults.separate_workers_from_store]
)
def test_stencil_with_lineage_copies_completes_under_load_during(start_scenario, partition):
    scenario = start_scenario(uses_network=True)
    shape = build_stencil(WIDTH, STAGE_COUNT)
    with scenario.apply_load():
        graph = build_uniform_graph(shape, payload_size=150_000, duration_s=TASK_DURATION_S)
        run = scenario.submit_graph(graph)
        wait_until(lambda: read_copied_size(scenario.cluster.load_config()), RUN_TIMEOUT_S)

        def require_completion():
            assert scenario.wait_for_run(run) == "completed"

        partition(scenario.cluster, faults.create_fixed_generator(0, require_completion))
    scenario.wait_for_workers()
    scenario.assert_promises()


@caravel.task
def advance_state(state):
    time.sleep(TASK_DURATION_S)
    return state + 1


@caravel.task
def iterate_state(state, barrier_path):
    if state[0] == STAGE_COUNT:
        return int(state.sum())
    while state[0] == HELD_STAGE and not barrier_path.exists():
        time.sleep(0.01)
    next_state = advance_state.bind(state)
    return iterate_state.bind(next_state, barrier_path)


def test_loop_of_returned_graphs_is_recomputed_from_its_lineage_copies(tmp_path):
    with (
        caravel.LocalCluster(workers=3, slots=1, replicas=1) as cluster,
        cluster.connect() as client,
    ):
        first_state = advance_state.bind(np.zeros(50_000, "int32"))
        run = client.submit(iterate_state.bind(first_state, tmp_path / "continue"))
        wait_until(lambda: run.get_info().committed_count >= 2 * HELD_STAGE - 1)
        assert read_copied_size(load_cluster_config(cluster.cluster_file)) > 0
        last_task = max(run.list_tasks(), key=lambda task: task.committed_at or 0)
        address = last_task.worker.partition("/")[0]
        [node] = [item for item in cluster.list_nodes() if item.address == address]
        os.kill(node.pid, signal.SIGKILL)
        (tmp_path / "continue").touch()
        assert run.result(timeout=120) == 50_000 * STAGE_COUNT
        steps = [task for task in run.list_tasks() if task.name == "advance_state"]
    assert not any(steps[stage].restore_count for stage in BOUNDED_STAGES)
