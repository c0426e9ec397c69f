# marks: slow
# requires: birth_times
# case: zarr
# case: parquet
"""A script that is repeated with its idempotency key reports success, and its output is gone.

With `mode="w"` or `overwrite=True`, the library empties the directory while it builds the graph.
The repeat then returns the first run, and writes nothing. The control repeats without a key.
"""

import glob
import sys

import dask.array as da
import dask.dataframe as dd
import pandas as pd
import xarray as xr
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client


def write_and_sum(client):
    if "parquet" in sys.argv:
        frame = dd.from_pandas(pd.DataFrame({"rain": [1.0] * 4}), npartitions=2)
        write = frame.to_parquet("out", overwrite=True, compute=False)
    else:
        dataset = xr.Dataset({"rain": ("x", da.ones(4, chunks=2))})
        write = dataset.to_zarr("out", mode="w", compute=False)
    client.submit(write, idempotency_key=None if IS_CONTROL else "rain").result(timeout=120)
    if "parquet" in sys.argv:
        return float(sum(pd.read_parquet(path).rain.sum() for path in glob.glob("out/*")))
    return float(xr.open_zarr("out", chunks=None).rain.sum())


with start_value_client() as client:
    got = [describe_outcome(write_and_sum, client) for _ in range(2)]
exit_with_verdict([4.0, 4.0], got)
