# case: xarray
# case: sparse
# case: thread_pool
# case: singledispatch
# case: flag
# case: abstract_class
"""N440: A cached loader that only reads a global runs again for each task."""

import abc
import concurrent.futures
import enum
import functools
import sys
from pathlib import Path

import numpy as np
import scipy.sparse
import xarray as xr
from _support import IS_CONTROL, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120
GRID = xr.Dataset({"height": ("x", [1, 2])}, coords={"x": [3, 4]})
WEIGHTS = scipy.sparse.csr_matrix(np.eye(3))
POOL = concurrent.futures.ThreadPoolExecutor(2)


class Quality(enum.IntFlag):
    CLOUD = 1
    SHADOW = 2


class BaseModel(abc.ABC):  # noqa: B024
    pass


class Model(BaseModel):
    pass


@functools.singledispatch
def convert_value(value):
    return value


READERS = {
    "xarray": lambda: (int(GRID.height.sel(x=3)), GRID.attrs, GRID.encoding, GRID.height.attrs),
    "sparse": lambda: (float(WEIGHTS.max()), WEIGHTS.has_sorted_indices),
    "thread_pool": lambda: list(POOL.map(abs, [1, 2])),
    "singledispatch": lambda: convert_value(1),
    "flag": lambda: int(Quality.CLOUD | Quality.SHADOW),
    "abstract_class": lambda: isinstance(Model(), BaseModel),
}
CASE = next((name for name in sys.argv[1:] if name in READERS), "xarray")
read_global = (lambda: 1) if IS_CONTROL else READERS[CASE]


@functools.cache
def load_model():
    with open("loads.txt", "a") as file:
        file.write("x")
    return repr(read_global())


@caravel.task
def predict_tile(index):
    return index, load_model()


with start_value_client() as client:
    client.submit(predict_tile.map(range(10))).result(timeout=TIMEOUT_S)
    load_count = len(Path("loads.txt").read_text())
exit_with_verdict({"load_count": 1}, {"load_count": load_count})
