"""Task functions that pass raster tiles in the types that analysts use.

Each tile type has its own functions, so a run reaches only its type's libraries. As in a real
pipeline, a source creates the CRS, and every other task takes it from its first input.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np
import rioxarray  # noqa: F401  Registers the accessor `rio`.
import xarray as xr
from affine import Affine
from rasterio.crs import CRS

from benchmarks.workloads import raster_pixels, task_time
from benchmarks.workloads.functions import STEP_NAMES

PIXEL_SIZE_M = 10.0
TOP_NORTHING_M = 5_000_000.0


@dataclass(frozen=True)
class Tile:
    pixels: np.ndarray
    transform: Affine
    crs: CRS


def create_transform(word: int) -> Affine:
    origin = raster_pixels.compute_origin(word)
    return Affine(PIXEL_SIZE_M, 0, origin, 0, -PIXEL_SIZE_M, TOP_NORTHING_M)


def create_array(word: int, size: int, first_input: np.ndarray | None) -> np.ndarray:
    return raster_pixels.create_pixels(word, size, is_masked=False)


def create_masked_array(word: int, size: int, first_input: np.ndarray | None) -> np.ndarray:
    return raster_pixels.create_pixels(word, size, is_masked=True)


def create_tuple(word: int, size: int, first_input: tuple | None) -> tuple:
    crs = first_input[2] if first_input else CRS.from_epsg(raster_pixels.EPSG_CODE)
    return create_array(word, size, None), create_transform(word), crs


def create_dataclass(word: int, size: int, first_input: Tile | None) -> Tile:
    crs = first_input.crs if first_input else CRS.from_epsg(raster_pixels.EPSG_CODE)
    return Tile(create_array(word, size, None), create_transform(word), crs)


def create_data_array(word: int, size: int, first_input: xr.DataArray | None) -> xr.DataArray:
    pixels, transform = create_array(word, size, None), create_transform(word)
    row_count, column_count = pixels.shape
    coordinates = {
        "y": transform.f + transform.e * (np.arange(row_count) + 0.5),
        "x": transform.c + transform.a * (np.arange(column_count) + 0.5),
    }
    if first_input is not None:
        coordinates["spatial_ref"] = first_input["spatial_ref"].variable.copy()
    tile = xr.DataArray(pixels, coordinates, dims=("y", "x"))
    if first_input is None:
        tile.rio.write_crs(raster_pixels.EPSG_CODE, inplace=True)
    return tile.rio.write_transform(transform, inplace=True)


def digest_array(tile: np.ndarray) -> bytes:
    return raster_pixels.compute_digest(tile, None)


def digest_tuple(tile: tuple) -> bytes:
    return raster_pixels.compute_digest(tile[0], tile[1].c)


def digest_dataclass(tile: Tile) -> bytes:
    return raster_pixels.compute_digest(tile.pixels, tile.transform.c)


def digest_data_array(tile: xr.DataArray) -> bytes:
    return raster_pixels.compute_digest(tile.data, float(tile.indexes["x"][0]) - PIXEL_SIZE_M / 2)


# Per tile type: the functions that create a tile, return its digest, and return its CRS.
TILE_FUNCTIONS = {
    "array": (create_array, digest_array, None),
    "masked_array": (create_masked_array, digest_array, None),
    "tuple": (create_tuple, digest_tuple, lambda tile: tile[2]),
    "dataclass": (create_dataclass, digest_dataclass, lambda tile: tile.crs),
    "data_array": (create_data_array, digest_data_array, lambda tile: tile.rio.crs),
}


def define_step(
    name: str, create_tile: Callable[[int, int, Any], Any], digest_tile: Callable[[Any], bytes]
) -> Callable[..., Any]:
    def simulate_step(
        duration_s: float, reference_probe_s: float | None, size: int, seed: int, *inputs: Any
    ) -> Any:
        start_cpu_s = time.thread_time()
        duration_s = task_time.scale_duration(duration_s, reference_probe_s)
        word = raster_pixels.combine_digests(map(digest_tile, inputs), seed)
        tile = create_tile(word, size, inputs[0] if inputs else None)
        task_time.consume_time(duration_s - (time.thread_time() - start_cpu_s))
        return tile

    simulate_step.__name__ = simulate_step.__qualname__ = name
    return simulate_step


def compute_checksum(tile_type: str, outputs: list[Any]) -> int | None:
    """Return the checksum of a run's outputs, or None if one has the wrong CRS."""
    _, digest_tile, get_crs = TILE_FUNCTIONS[tile_type]
    if get_crs and any(get_crs(tile).to_epsg() != raster_pixels.EPSG_CODE for tile in outputs):
        return None
    return raster_pixels.combine_digests(map(digest_tile, outputs), 0)


globals().update(
    {
        f"{name}_{tile_type}": define_step(f"{name}_{tile_type}", create_tile, digest_tile)
        for tile_type, (create_tile, digest_tile, _) in TILE_FUNCTIONS.items()
        for name in STEP_NAMES
    }
)
