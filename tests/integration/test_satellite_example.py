import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import rasterio
from satellite_maps import build_maps
from synthetic_scene import generate_scene

import caravel
from tests.probes import wait_for_leader
from tests.support import wait_until

PROJECT_DIRECTORY = Path(__file__).parents[2]
LANDSAT_PATH = os.environ.get("CARAVEL_LANDSAT_SCENE")


@pytest.fixture(params=["generated", "landsat"])
def scene_path(request, tmp_path):
    if request.param == "generated":
        generate_scene(tmp_path / "scene.tif", 350)
        return str(tmp_path / "scene.tif")
    if not LANDSAT_PATH:
        pytest.skip("set CARAVEL_LANDSAT_SCENE to inst/tif/L7_ETMs.tif of r-spatial/stars")
    return os.path.abspath(LANDSAT_PATH)


def test_tile_edges_leave_no_trace(scene_path):
    untiled = caravel.run_sequential(build_maps(scene_path, tile_size=1000)).data
    tiled = caravel.run_sequential(build_maps(scene_path, tile_size=29)).data
    np.testing.assert_array_equal(tiled, untiled)
    assert {1, 2, 3, 4} <= set(np.unique(tiled[0]))
    assert {1, 2, 3} <= set(np.unique(tiled[1]))


def test_result_survives_worker_loss_leader_loss_and_restart(scene_path, tmp_path):
    graph = build_maps(scene_path, tile_size=12)
    expected = caravel.run_sequential(graph).data
    directory = tmp_path / "cluster"
    with (
        caravel.LocalCluster(workers=3, slots=1, directory=directory) as cluster,
        cluster.connect() as client,
    ):
        nodes = cluster.list_nodes()
        worker = next(node for node in nodes if node.role == "worker")
        leader = wait_for_leader(cluster)
        run = client.submit(graph)
        wait_until(lambda: run.get_info().committed_count > 100)
        os.kill(worker.pid, signal.SIGKILL)
        os.kill(leader.pid, signal.SIGKILL)
        np.testing.assert_array_equal(run.result(timeout=200).data, expected)
        assert any(task.loss_count or task.restore_count for task in run.list_tasks())
    with (
        caravel.LocalCluster(workers=1, slots=1, directory=directory) as cluster,
        cluster.connect() as client,
    ):
        np.testing.assert_array_equal(client.get_run(run.id).result(timeout=60).data, expected)


def test_script_writes_georeferenced_maps(scene_path, tmp_path):
    script_path = PROJECT_DIRECTORY / "examples" / "satellite_maps.py"
    subprocess.run([sys.executable, script_path, scene_path], cwd=tmp_path, check=True)
    expected = caravel.run_sequential(build_maps(scene_path)).data
    for layer, name in zip(expected, ("crop_map", "flood_map"), strict=True):
        assert (tmp_path / "output" / f"{name}.png").read_bytes().startswith(b"\x89PNG")
        with (
            rasterio.open(tmp_path / "output" / f"{name}.tif") as output,
            rasterio.open(scene_path) as scene,
        ):
            assert (output.crs, output.transform) == (scene.crs, scene.transform)
            np.testing.assert_array_equal(output.read(1), layer)
