import importlib
import os
import signal

import numpy as np
import pytest
import rasterio

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.protocol.client_messages import ListWorkers, WorkerInfo
from tests.faults.harness.graphs import Graph, Task
from tests.support import find_paths, wait_until


def test_adaptive_flood_map_is_one_run_while_workers_are_killed(
    pytestconfig, monkeypatch, tmp_path
):
    monkeypatch.syspath_prepend(pytestconfig.rootpath / "examples")
    build_flood_map = importlib.import_module("adaptive_flood_map").build_flood_map
    scene_path = tmp_path / "scene.tif"
    importlib.import_module("synthetic_scene").generate_scene(scene_path, 1000)
    expected = caravel.run_sequential(build_flood_map(scene_path, tmp_path / "expected.tif", 40))
    assert 0 < expected["tile_count"] < 25 * 25
    with (
        caravel.LocalCluster(workers=3, slots=1, replicas=1) as cluster,
        cluster.connect() as client,
    ):
        workers = [node for node in cluster.list_nodes() if node.role == "worker"]
        run = client.submit(build_flood_map(scene_path, tmp_path / "actual.tif", 40))
        for index, worker in enumerate(workers):
            count = 1 + index * expected["tile_count"]
            wait_until(lambda count=count: run.get_info().committed_count >= count, interval_s=0)
            os.kill(worker.pid, signal.SIGKILL)
        cluster.add_worker()
        assert run.result(timeout=120) == expected
        tasks = run.list_tasks()
    assert sum(task.name == "refine_threshold" for task in tasks) > 1
    assert any(task.restore_count for task in tasks)
    with (
        rasterio.open(tmp_path / "actual.tif") as actual,
        rasterio.open(tmp_path / "expected.tif") as reference,
    ):
        np.testing.assert_array_equal(actual.read(), reference.read())


@pytest.mark.parametrize("signal_number", [signal.SIGCONT, signal.SIGKILL])
def test_one_graph_becomes_visible_of_a_task_that_executes_twice(start_scenario, signal_number):
    scenario = start_scenario()
    tasks = [Task([]), Task([0], function="return_graph", barrier="continue"), Task([1])]
    run = scenario.submit_graph(Graph(tasks, "returned"))

    def count_graphs():
        lines = "".join(path.read_text() for path in find_paths(scenario.directory, "*.records"))
        return lines.count('"expansion"')

    wait_until(count_graphs)
    with caravel.connect(scenario.cluster.cluster_file) as client:
        owner_id = client.get_run(run[1]).list_tasks()[1].worker
    workers = call_shard(scenario.cluster.load_config(), 0, ListWorkers(), list[WorkerInfo])
    owner_names = [worker.name for worker in workers if worker.id == owner_id]
    scenario.cluster.signal_nodes(owner_names, signal.SIGSTOP)
    wait_until(lambda: count_graphs() == 2)
    scenario.cluster.signal_nodes(owner_names, signal_number)
    scenario.release_barrier("continue")
    assert scenario.assert_promises()["runs completed"] == 1
