"""A Zarr write that fits the limit on tasks in 0.4.0 is refused, since each chunk is two tasks.

The client's limit is lowered. The control calls a NumPy function instead of the user's.
"""

from unittest import mock

import dask.array as da
import numpy as np
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client

CHUNK_COUNT = 20


def negate_chunk(chunk):
    return -chunk


def write_array(client):
    array = da.ones(CHUNK_COUNT, chunks=1).map_blocks(np.negative if IS_CONTROL else negate_chunk)
    array.to_zarr("map.zarr", compute=False).compute(scheduler=client.get)
    return float(da.from_zarr("map.zarr").sum().compute(scheduler="sync"))


with (
    start_value_client() as client,
    mock.patch("caravel.graph.traversal.MAX_TASK_COUNT", CHUNK_COUNT + 10),
):
    got = describe_outcome(write_array, client)
exit_with_verdict(-float(CHUNK_COUNT), got)
