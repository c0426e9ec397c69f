"""Times 16 chains of 7 tasks of 0.1 s for each kind of 30 MB value, and prints what they store."""

import argparse
import sys
import time

import numpy as np

import caravel

SIDE = 2740


def build_value(kind, index):
    pixels = np.arange(index, index + SIDE**2, dtype="float32").reshape(SIDE, SIDE)
    if kind == "masked":
        return np.ma.array(pixels, mask=pixels % 7 == 0), None
    if kind == "rioxarray":
        import rioxarray  # noqa: F401
        import xarray

        raster = xarray.DataArray(pixels, dims=("y", "x")).rio.write_crs(32633)
        return raster, raster.rio.crs
    if kind == "polars":
        import polars

        return polars.DataFrame({"value": pixels.ravel()}), None
    extras = {
        "object": argparse.Namespace(index=index),
        "2 MB": argparse.Namespace(data=bytes(2**21)),
    }
    return pixels, extras.get(kind)


@caravel.task
def load_value(kind, index):
    time.sleep(0.1)
    return build_value(kind, index)


@caravel.task
def adjust_value(value):
    time.sleep(0.1)
    return value[0] + np.float32(1), value[1]


with caravel.LocalCluster(workers=4, slots=4, memory_limit=2**31) as cluster:
    client = cluster.connect()
    for kind in sys.argv[1:] or ["array", "object", "masked", "rioxarray", "2 MB", "polars"]:
        durations_s = []
        for _ in range(4):
            nodes = [load_value.bind(kind, index) for index in range(16)]
            for _ in range(6):
                nodes = adjust_value.map(nodes)
            start_s = time.monotonic()
            (run := client.submit(caravel.task(len).map(nodes))).result(200)
            durations_s.append(round(time.monotonic() - start_s, 2))
            stored_sizes = getattr(run.get_info(), "stored_sizes", "")
            run.delete()
        print(kind, durations_s[1:], stored_sizes, flush=True)
