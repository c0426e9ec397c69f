"""Regions that share a Zarr chunk are not refused if each `store` call has its own delayed target.

The writes of one `compute` then overwrite each other, with no error. With --control, all calls
use one delayed target, and the write is refused.
"""

import sys
import tempfile
from pathlib import Path

import dask
import dask.array as da
import numpy as np
import zarr

import caravel

LENGTH = 8000
REGION_LENGTH = 100


def count_missing_values(path, scheduler):
    zarr.create_array(path, shape=(LENGTH,), chunks=(LENGTH // 2,), dtype="int64", fill_value=-1)
    open_target = dask.delayed(zarr.open_array)
    shared_target = open_target(path, mode="r+")
    writes = [
        da.store(
            da.arange(start, start + REGION_LENGTH),
            shared_target if "--control" in sys.argv else open_target(path, mode="r+"),
            regions=(slice(start, start + REGION_LENGTH),),
            lock=False,
            compute=False,
        )
        for start in range(0, LENGTH, REGION_LENGTH)
    ]
    try:
        dask.compute(writes, scheduler=scheduler)
    except caravel.GraphError:
        return "a refusal"
    return int((zarr.open_array(path)[:] != np.arange(LENGTH)).sum())


def main():
    with tempfile.TemporaryDirectory() as directory:
        expected = count_missing_values(str(Path(directory, "sync.zarr")), "sync")
        with caravel.LocalCluster(3, 1, memory_limit=1e9) as cluster, cluster.connect() as client:
            actual = count_missing_values(str(Path(directory, "cluster.zarr")), client.get)
    print(f"expected a refusal or missing_value_count={expected}, got {actual}")
    return int(actual not in (expected, "a refusal"))


if __name__ == "__main__":
    sys.exit(main())
