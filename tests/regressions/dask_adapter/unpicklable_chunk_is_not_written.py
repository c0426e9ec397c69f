# case: zarr
# case: csv
"""A chunk from the user's function is no longer fused with its write, so it must be picklable.

`zarr` converts HDF5 datasets. `csv` writes a column of `re.Match` objects twice: the first call
works, and the second fails because its files exist. The control returns picklable chunks.
"""

import pathlib
import re
import sys

import dask
import dask.array as da
import dask.dataframe as dd
import h5py
import numpy as np
import pandas as pd
import zarr
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client


def open_band(path):
    dataset = h5py.File(path)["band"]
    return dataset[:] if IS_CONTROL else dataset


def convert_bands(scheduler, name):
    bands = []
    for index in range(2):
        with h5py.File(path := f"{name}-{index}.h5", "w") as file:
            file["band"] = np.arange(2.0) + index
        bands.append(da.from_delayed(dask.delayed(open_band)(path), (2,), float))
    da.concatenate(bands).to_zarr(f"{name}.zarr", compute=False).compute(scheduler=scheduler)
    return zarr.open(f"{name}.zarr")[:].tolist()


def add_matches(frame):
    matches = [re.match("a", text) for text in frame.text]
    return frame.assign(match=list(map(str, matches)) if IS_CONTROL else matches)


def write_twice(scheduler, name):
    def write_table():
        frame = dd.from_pandas(pd.DataFrame({"text": ["a", "ab"]}), 2)
        frame = frame.map_partitions(add_matches, meta={"text": object, "match": object})
        frame.to_csv(f"{name}/part-*.csv", compute_kwargs={"scheduler": scheduler})
        return len(pathlib.Path(name, "part-0.csv").read_text())

    return [describe_outcome(write_table) for _ in range(2)]


program = write_twice if "csv" in sys.argv else convert_bands
with start_value_client() as client:
    expected, got = program("sync", "direct"), describe_outcome(program, client.get, "cluster")
exit_with_verdict(expected, got)
