# case: retries
# case: cpus
"""`dask.annotate` around `map_blocks(function).to_zarr` no longer applies to the function.

The control computes the array instead of writing it.
"""

import os
import sys

import dask
import dask.array as da
import numpy as np
import zarr
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client


def download_chunk(chunk):
    with open("attempts", "a") as file:
        file.write("x")
    if os.path.getsize("attempts") < 5:
        raise ConnectionError("the archive is busy")
    return chunk * 2


def count_threads(chunk):
    return chunk * int(os.environ["OMP_NUM_THREADS"])


def write_array(client):
    function = count_threads if "cpus" in sys.argv else download_chunk
    with dask.annotate(retries=6, resources={"CPU": 2}):
        array = da.ones(1).map_blocks(function, meta=np.ones(0))
        if not IS_CONTROL:
            array = array.to_zarr("map.zarr", compute=False)
    result = array.compute(scheduler=client.get)
    return (result if IS_CONTROL else zarr.open("map.zarr")[:]).tolist()


with start_value_client(slot_count=2) as client:
    got = describe_outcome(write_array, client)
exit_with_verdict([2.0], got)
