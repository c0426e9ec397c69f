# marks: slow
# requires: root
"""A worker that lacks the mount of a Zarr store reads fill values, and the result is silently wrong.

One of two workers lacks the mount. `dask.array.from_zarr(path)` and `xarray.open_zarr("file://...")`
use an `FsspecStore`, which the guard for `LocalStore` does not cover.
With --control, both workers have the mount. Needs `unshare -rm`.
"""

import sys
import tempfile
import time
from pathlib import Path

import dask.array as da
import numpy as np
import xarray as xr
from _unshared_worker import start_worker

import caravel

CHUNK_COUNT = 64
CHUNK_LENGTH = 1000


def process_chunk(chunk):
    time.sleep(0.1)  # The chunks then run on both workers.
    return chunk


def compute_sum(array, client):
    try:
        total = array.map_blocks(process_chunk, dtype=array.dtype).sum()
        return int(total.compute(scheduler=client.get))
    except caravel.CaravelError:
        return "an error"


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(1, 1, memory_limit=1e9) as cluster,
        cluster.connect() as client,
    ):
        mount_directory = Path(directory, "data")
        store_path = mount_directory / "flood.zarr"
        expected = CHUNK_COUNT * CHUNK_LENGTH
        xr.Dataset({"flooded": ("x", np.ones(expected, "int32"))}).to_zarr(
            store_path, encoding={"flooded": {"chunks": CHUNK_LENGTH}}, consolidated=False
        )
        hidden_directory = None if "--control" in sys.argv else mount_directory
        with start_worker(cluster, Path(directory, "worker"), hidden_directory):
            dataset = xr.open_zarr(f"file://{store_path}", consolidated=False)
            sums = {
                "from_zarr": compute_sum(da.from_zarr(str(store_path), "flooded"), client),
                "open_zarr": compute_sum(dataset.flooded.data, client),
            }
    print(f"expected an error or sum={expected}, got {sums}")
    return int(any(total not in (expected, "an error") for total in sums.values()))


if __name__ == "__main__":
    sys.exit(main())
