# requires: root
"""A worker reads fill values if it sees a store's root, but lacks the mount of one array in it.

The array's directory is a symbolic link to another volume. With --control, both workers have it.
"""

import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import xarray as xr
from _unshared_worker import start_worker

import caravel


def process_chunk(chunk):
    time.sleep(0.1)  # The chunks then run on both workers.
    return chunk


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(1, 1, memory_limit=1e9) as cluster,
        cluster.connect() as client,
    ):
        store_path, mount_directory = Path(directory, "flood.zarr"), Path(directory, "volume")
        mount_directory.mkdir()
        expected = 640
        xr.Dataset({"flooded": ("x", np.ones(expected, "int32"))}).to_zarr(
            store_path, encoding={"flooded": {"chunks": 10}}, consolidated=False
        )
        (store_path / "flooded").rename(mount_directory / "flooded")
        (store_path / "flooded").symlink_to(mount_directory / "flooded")
        hidden_directory = None if "--control" in sys.argv else mount_directory
        with start_worker(cluster, Path(directory, "worker"), hidden_directory):
            array = xr.open_zarr(store_path, consolidated=False).flooded.data
            total = array.map_blocks(process_chunk, dtype=array.dtype).sum()
            try:
                actual = int(total.compute(scheduler=client.get))
            except caravel.CaravelError:
                actual = "an error"
    print(f"expected an error or sum={expected}, got {actual}")
    return int(actual not in (expected, "an error"))


if __name__ == "__main__":
    sys.exit(main())
