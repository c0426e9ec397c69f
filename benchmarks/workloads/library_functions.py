"""Steps that spend their duration as CPU time in rasterio, xarray and scikit-learn."""

import time

import numpy as np
import xarray as xr
from rasterio.features import sieve
from sklearn.tree import DecisionTreeClassifier

from benchmarks.workloads.functions import STEP_NAMES, define_step

TILE_SHAPE = 32, 32


def classify_tiles(cpu_time_s: float) -> None:
    finish_time = time.thread_time() + cpu_time_s
    generator = np.random.default_rng(0)
    while time.thread_time() < finish_time:
        bands = xr.DataArray(generator.random((*TILE_SHAPE, 2)), dims=("y", "x", "band"))
        index = (bands.isel(band=1) - bands.isel(band=0)) / bands.sum("band")
        labels = sieve((index > 0).values.astype(np.uint8), 4)
        DecisionTreeClassifier(max_depth=3).fit(bands.values.reshape(-1, 2), labels.ravel())


globals().update({name: define_step(name, classify_tiles) for name in STEP_NAMES})
