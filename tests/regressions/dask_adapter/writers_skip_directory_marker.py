# requires: root
"""Two writers put their partitions on the private disk of a worker that lacks the output directory.

`to_parquet` with a `pyarrow.fs.LocalFileSystem`, and `to_zarr` with obstore's `LocalStore`, return
normally, and the client finds no data. With --control, the worker has the mount.
Needs `unshare -rm`.
"""

import sys
import tempfile
from pathlib import Path

import dask
import dask.dataframe as dd
import numpy as np
import obstore.store
import pandas as pd
import pyarrow.fs
import xarray as xr
import zarr
from _unshared_worker import start_worker

import caravel

ROW_COUNT = 40


def write_parquet(output_directory):
    frame = dd.from_pandas(pd.DataFrame({"area": 1, "crop": np.arange(ROW_COUNT) % 2}), 4)
    file_system = pyarrow.fs.LocalFileSystem()
    frame.to_parquet(str(output_directory), filesystem=file_system, partition_on=["crop"])
    return sum(len(pd.read_parquet(path)) for path in output_directory.rglob("*.parquet"))


def write_zarr(output_directory):
    store = zarr.storage.ObjectStore(obstore.store.LocalStore(output_directory, mkdir=True))
    dataset = xr.Dataset({"area": ("x", np.ones(ROW_COUNT, "int32"))}).chunk(10)
    dataset.to_zarr(store, consolidated=False)
    return int(zarr.open_array(output_directory / "area")[:].sum())


def main():
    row_counts = {}
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(0, 1, memory_limit=1e9) as cluster,
        cluster.connect() as client,
        dask.config.set(scheduler=client.get),
    ):
        mount_directory = Path(directory, "exports")
        mount_directory.mkdir()
        hidden_directory = None if "--control" in sys.argv else mount_directory
        with start_worker(cluster, Path(directory, "worker"), hidden_directory):
            for write in write_parquet, write_zarr:
                try:
                    row_counts[write.__name__] = write(mount_directory / write.__name__)
                except caravel.CaravelError:
                    row_counts[write.__name__] = "an error"
    print(f"expected an error or row_count={ROW_COUNT}, got {row_counts}")
    return int(any(count not in (ROW_COUNT, "an error") for count in row_counts.values()))


if __name__ == "__main__":
    sys.exit(main())
