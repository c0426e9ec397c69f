# known-issue: N533
# marks: slow
# case: xarray
# case: sparse
"""A cached loader runs for each task if it reads a global dataset or matrix, and also returns it.

Nothing changes any data. The read fills a cache of the library's object, so its pickle differs from
that of its successor. 0.4.0 ran the loader once. The control returns only the derived value.
"""

import functools
import os
import sys

import numpy as np
import rioxarray  # noqa: F401
import scipy.sparse
import xarray as xr
from _support import IS_CONTROL, exit_with_verdict, start_value_client

import caravel

IS_SPARSE = "sparse" in sys.argv
GRID = xr.DataArray(np.ones((2, 2)), {"y": [2.0, 1.0], "x": [1.0, 2.0]}).rio.write_crs(4326)
WEIGHTS = scipy.sparse.csr_matrix(np.eye(3))


@functools.cache
def load_model():
    with open("loads", "a") as file:
        file.write("x")
    if IS_SPARSE:
        return WEIGHTS.max(), None if IS_CONTROL else WEIGHTS
    return GRID.rio.bounds(), None if IS_CONTROL else GRID


def process_tile(index):
    return index, load_model()[0]


with start_value_client() as client:
    client.submit(caravel.task(process_tile).map(range(6))).result(timeout=120)
    got = os.path.getsize("loads")
exit_with_verdict({"load_count": 1}, {"load_count": got})
