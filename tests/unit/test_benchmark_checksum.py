"""The benchmarks' constant-memory reference must agree with really running the graph."""

import dataclasses
import lzma

import numpy as np
import pytest
from affine import Affine
from rasterio.crs import CRS

from benchmarks.workloads.mixes import MIXES
from benchmarks.workloads.raster_workflow import TILE_TYPE_WEIGHTS, RasterWorkflow
from benchmarks.workloads.shapes import list_sinks


@pytest.mark.parametrize(
    ("build_workflow", "build_shape"),
    [(mix.build_workflow, shape) for mix in MIXES.values() for shape in mix.shape_weights],
)
@pytest.mark.parametrize("payload_scale", [1e-6, 1e-3, 0.02])
def test_expected_checksum_equals_sequential_run(build_workflow, build_shape, payload_scale):
    workflow = build_workflow(build_shape, 80, payload_scale, seed=7)
    outputs = run_sequentially(workflow)
    assert workflow.compute_expected_checksum() == workflow.compute_checksum(outputs)


def run_sequentially(workflow):
    workflow = dataclasses.replace(workflow, durations_s=[0.0] * len(workflow.shape))
    values = {}
    for key, (function, *arguments) in workflow.build_graph().items():
        values[key] = function(*[values.get(argument, argument) for argument in arguments])
    payloads = list(values.values())
    return [payloads[index] for index in list_sinks(workflow.shape)]


def create_raster_workflow(tile_type):
    return RasterWorkflow([[], [0], [1, 0]], [0.0] * 3, [100_000] * 3, 7, tile_type=tile_type)


@pytest.mark.parametrize("tile_type", TILE_TYPE_WEIGHTS)
def test_expected_checksum_holds_for_each_tile_type(tile_type):
    workflow = create_raster_workflow(tile_type)
    outputs = run_sequentially(workflow)
    assert workflow.compute_checksum(outputs) == workflow.compute_expected_checksum()


@pytest.mark.parametrize(
    ("tile_type", "damage_tile"),
    [
        ("array", lambda tile: tile ^ (np.arange(tile.size) == 999).reshape(tile.shape)),
        ("array", lambda tile: tile[::-1]),
        ("masked_array", lambda tile: tile.data),
        ("tuple", lambda tile: (tile[0], Affine.identity(), tile[2])),
        ("dataclass", lambda tile: dataclasses.replace(tile, crs=CRS.from_epsg(4326))),
        ("data_array", lambda tile: tile.assign_coords(x=tile.x + 10)),
    ],
)
def test_checksum_detects_a_damaged_tile(tile_type, damage_tile):
    workflow = create_raster_workflow(tile_type)
    outputs = [damage_tile(tile) for tile in run_sequentially(workflow)]
    assert workflow.compute_checksum(outputs) != workflow.compute_expected_checksum()


def test_raster_tile_has_its_size_and_does_not_compress():
    [tile] = run_sequentially(create_raster_workflow("array"))
    assert 99_000 < tile.nbytes <= 100_000
    assert len(lzma.compress(tile.tobytes())) > tile.nbytes
