"""Outputs of libraries survive the crash of their worker after a task has read them."""

import functools
import os
import signal
import time
import types

import numpy as np
import pytest
from msgspec.structs import force_setattr

import caravel
from caravel.store.runs.rules import CURRENT_RULES
from tests import library_outputs as outputs
from tests.support import wait_until

SHAPE = 300, 300
RECOMPUTED_FUNCTIONS = [
    outputs.read_with_rasterio,
    outputs.read_with_rioxarray,
    outputs.reproject_with_rioxarray,
    outputs.transform_with_pyproj,
    outputs.dissolve_with_geopandas,
    outputs.fit_clusters_beside_pixels,
    outputs.build_masked_pixels,
    outputs.build_masked_array_with_session,
    outputs.build_nullable_columns,
]
MASKED_NAMES = {"build_masked_pixels", "build_masked_array_with_session", "build_nullable_columns"}
STORED_FUNCTIONS = [
    outputs.build_small_masked_array,
    outputs.group_with_polars,
    outputs.fit_forest,
    outputs.fit_spline,
]


@caravel.task(retries=0)
def describe_value(value, *_):
    items = value if type(value) is tuple else [value]
    return [str(item)[:150].partition(" at 0x")[0] for item in items]


@caravel.task(retries=0)
def wait_for_gate(path, *_):
    path.with_name("waiting").touch()
    wait_until(path.exists, 300)


def kill_workers(cluster, indices=(0,)):
    workers = [node for node in cluster.list_nodes() if node.role == "worker"]
    for index in indices:
        os.kill(workers[index].pid, signal.SIGKILL)
    for index in indices:
        cluster.restart_node(workers[index].name)


def build_two_readers(functions, gate_path):
    values = [caravel.task(function, retries=0).bind() for function in functions]
    first_reads = [describe_value.bind(value) for value in values]
    gate = wait_for_gate.bind(gate_path, *first_reads)
    return first_reads, [describe_value.bind(value, gate) for value in values]


def check_crash(directory, recomputed_functions, stored_functions):
    with (
        caravel.LocalCluster(workers=1, slots=2, replicas=1) as cluster,
        cluster.connect() as client,
    ):
        functions = recomputed_functions + stored_functions
        run = client.submit(build_two_readers(functions, directory / "gate"))
        wait_until(lambda: (directory / "waiting").exists() or run.get_info().failure, 300)
        earlier_tasks = {task.name: task for task in run.list_tasks()}
        kill_workers(cluster)
        (directory / "gate").touch()
        first_reads, second_reads = run.result(300)
        tasks, report = {task.name: task for task in run.list_tasks()}, str(run.explain_time())
    assert first_reads == second_reads
    for function in functions:
        name, is_stored = function.__name__, function in stored_functions
        assert (name, earlier_tasks[name].is_stored) == (name, is_stored)
        assert (name, tasks[name].restore_count) == (name, 0 if is_stored else 1)
        assert (tasks[name].digest != earlier_tasks[name].digest) == (name in MASKED_NAMES), name
    return report


def test_outputs_of_libraries_survive_a_crash(tmp_path):
    report = check_crash(tmp_path, RECOMPUTED_FUNCTIONS, STORED_FUNCTIONS)
    assert "of remainders of intermediates" in report
    assert "of intermediates with polars.dataframe.frame.DataFrame" in report


@pytest.mark.slow
def test_torch_module_survives_a_crash(tmp_path):
    pytest.importorskip("torch")
    check_crash(tmp_path, [outputs.build_torch_module], [])


@pytest.mark.parametrize("method", ["retry", "reuse"])
def test_later_run_recomputes_the_unverified_input_of_a_reused_output(tmp_path, method):
    with (
        caravel.LocalCluster(workers=1, slots=2, replicas=1) as cluster,
        cluster.connect() as client,
    ):
        nodes = build_two_readers([outputs.build_masked_array_with_session], tmp_path / "gate")
        run = client.submit(nodes)
        wait_until((tmp_path / "waiting").exists, 300)
        run.cancel()
        (tmp_path / "gate").touch()
        later_run = run.retry() if method == "retry" else client.submit(nodes, reuse=run)
        first_reads, second_reads = later_run.result(300)
        assert first_reads == second_reads  # They show the session's random name.
        assert [task.restore_count for task in later_run.list_tasks() if task.is_reused] == [1, 0]


def test_nondeterministic_array_beside_an_unverified_object_fails_and_its_retry_succeeds(tmp_path):
    def draw_pixels():
        return outputs.build_noise(np.ones(9000, "u1")), outputs.build_session()

    with (
        caravel.LocalCluster(workers=1, slots=2, replicas=1) as cluster,
        cluster.connect() as client,
    ):
        run = client.submit(build_two_readers([draw_pixels], tmp_path / "gate"))
        wait_until((tmp_path / "waiting").exists, 300)
        kill_workers(cluster)
        (tmp_path / "gate").touch()
        with pytest.raises(caravel.RunFailedError, match="different bytes"):
            run.result(300)
        first_reads, second_reads = run.retry().result(300)
        assert first_reads == second_reads


@functools.cache
def load_references():
    import pyresample
    import rioxarray  # noqa: F401  # It adds `.rio`.
    import xarray

    grid = xarray.DataArray(outputs.build_pixels(SHAPE), {"y": range(300), "x": range(300)})
    area = pyresample.create_area_def("area", 4326, area_extent=(0, 0, 1, 1), shape=SHAPE)
    return {
        "masked": outputs.build_masked_pixels(SHAPE),
        "grid": grid.rio.write_crs(4326),
        "area": area,
    }


@caravel.task(retries=0)
def read_reference(name, *_):
    """Without a name, only read the references. That fills their caches."""
    masked, grid, area = load_references().values()
    if name is None:
        return masked.filled().size, grid.rio.bounds(), len(area.get_lonlats(cache=True))
    return {"masked": masked[:100], "grid": grid, "area": (area, outputs.build_pixels())}[name]


@pytest.mark.parametrize("name", ["masked", "grid", "area"])
def test_cached_value_that_another_task_has_read_survives_a_crash(tmp_path, name):
    with (
        caravel.LocalCluster(workers=1, slots=1, replicas=1) as cluster,
        cluster.connect() as client,
    ):
        value = read_reference.bind(name, read_reference.options(checkpoint=True).bind(None))
        first_read = describe_value.bind(value)
        gate = wait_for_gate.bind(tmp_path / "gate", first_read)
        run = client.submit([first_read, describe_value.bind(value, gate)])
        wait_until(lambda: (tmp_path / "waiting").exists() or run.get_info().failure, 300)
        kill_workers(cluster)
        (tmp_path / "gate").touch()
        first_description, second_description = run.result(300)
    assert first_description == second_description


def lower_total_remainder_size():
    """The specs of a wide map allow for more than their run's shard keeps."""
    arguments = CURRENT_RULES, "max_total_remainder_size", 20_000
    return types.SimpleNamespace(start=lambda: force_setattr(*arguments))


def test_output_whose_remainder_exceeds_the_runs_total_is_stored(start_scenario, tmp_path):
    def build_tile():
        return os.urandom(9000).hex(), outputs.build_pixels(), outputs.build_session()

    cluster = start_scenario(workers=1, patches=[lower_total_remainder_size]).cluster
    with caravel.connect(cluster.cluster_file) as client:
        run = client.submit(build_two_readers([build_tile] * 6, tmp_path / "gate"))
        wait_until((tmp_path / "waiting").exists, 300)
        cluster.stop_nodes(cluster.list_workers())
        cluster.start_nodes(cluster.list_workers())
        (tmp_path / "gate").touch()
        first_reads, second_reads = run.result(300)
        tasks = [task for task in run.list_tasks() if task.name.endswith("build_tile")]
    assert first_reads == second_reads
    assert sorted(task.restore_count for task in tasks) == [0] * 5 + [1]


@caravel.task(retries=0)
def add_tiles(*tiles, gate=None):
    time.sleep(0.02)
    pixels = sum(tile[0] for tile in tiles) if tiles else outputs.build_masked_pixels(SHAPE, "i8")
    pixels.data[pixels.mask] = outputs.build_noise(pixels.data)[pixels.mask]
    return pixels, outputs.build_session()


@caravel.task
def sum_tile(tile):
    return int(tile[0].sum())


def test_stencil_of_masked_tiles_survives_repeated_crashes(tmp_path):
    """A gate delays one tile of a layer, so that a crash loses outputs that have been read."""
    width, depth, gate_paths = 8, 20, []
    layer = [add_tiles.bind() for _ in range(width)]
    for step in range(depth):
        inputs = [(layer[x], layer[x - 1], layer[x - 2]) for x in range(width)]
        layer = [add_tiles.bind(*tiles) for tiles in inputs]
        if step in (5, 10, 15):
            (directory := tmp_path / str(step)).mkdir()
            gate_paths.append(directory / "gate")
            layer[0] = add_tiles.bind(*inputs[0], gate=wait_for_gate.bind(gate_paths[-1], layer[1]))
    expected_sum = int(outputs.build_masked_pixels(SHAPE, "i8").sum()) * 3**depth
    with (
        caravel.LocalCluster(workers=3, slots=2, replicas=1) as cluster,
        cluster.connect() as client,
    ):
        run = client.submit(sum_tile.map(layer))
        for gate_path, worker_indices in zip(gate_paths, [[0], [1, 2], [0, 1, 2]], strict=True):
            wait_until(gate_path.with_name("waiting").exists, 300)
            kill_workers(cluster, worker_indices)
            gate_path.touch()
        assert run.result(300) == [expected_sum] * width
        assert any(task.restore_count for task in run.list_tasks())
        assert set(run.get_info().stored_sizes) <= {
            "remainders of intermediates",
            "intermediates that a reader could not fetch",
        }
