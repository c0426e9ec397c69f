"""Prints the CPU time of serializing one output, and of copying and hashing it, in microseconds.

It also runs under 0.5.0. See journal/intermediates-in-memory.md.
"""

import argparse
import functools
import time
import timeit

import affine
import numpy as np
import pandas as pd
import rasterio
import rioxarray  # noqa: F401
import xarray as xr

from caravel.executor.outputs import _write_extent
from caravel.serialization import values

if hasattr(values, "serialize_output"):
    serialize = functools.partial(values.serialize_output, expected_digest=None)
else:
    from caravel.serialization.outputs import serialize_output

    def serialize(value):
        return serialize_output(value, 256 * 1024).segments


def build_values(side):
    pixels = np.random.default_rng(0).random((side, side), "float32")
    coordinates = {"y": 5e6 - 30.0 * np.arange(side), "x": 5e5 + 30.0 * np.arange(side)}
    raster = xr.DataArray(pixels, coordinates).rio.write_crs(32633)
    opened_raster = raster.copy().rio.write_nodata(0)
    opened_raster.encoding["source"] = "scene.tif"
    opened_raster.rio.crs  # noqa: B018
    clouds = np.zeros(pixels.shape, bool)
    clouds[: side // 4] = True
    return {
        "array": pixels,
        "array, tuple": (pixels, (1.0, 2.0)),
        "array, Affine, CRS": (pixels, affine.Affine.scale(2), rasterio.CRS.from_epsg(32633)),
        "array, unverified object": (pixels, argparse.Namespace(band=4)),
        "masked in a quarter": np.ma.array(pixels, mask=clouds),
        "masked at random": np.ma.masked_less(pixels, 0.3),
        "rioxarray": raster,
        "rioxarray with a source": opened_raster,
        "frame": pd.DataFrame(pixels[:, :9]),
    }


def measure_call(function):
    count = max(1, int(0.01 / timeit.timeit(function, number=1)))
    return min(timeit.Timer(function, timer=time.process_time).repeat(9, count)) / count * 1e6


cases = {"integer": 1, "dict": {"a": [1, 2.0], "b": "text"}}
for side in 256, 2740:
    cases |= {f"{name}, {side}": value for name, value in build_values(side).items()}
for name, value in cases.items():
    segments = serialize(value)
    extent = memoryview(bytearray(sum(map(len, segments))))
    write_us = measure_call(functools.partial(_write_extent, segments, extent))
    print(f"{name}|{measure_call(functools.partial(serialize, value)):.1f}|{write_us:.0f}")
