"""The first keyed `submit` of a Zarr write raises `TypeError` if a chunk comes from the user's code.

The control submits without a key.
"""

import dask.array as da
import zarr
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client

TIMEOUT_S = 120


def calibrate(chunk):
    return chunk + 1


def write_array(client):
    writes = da.ones(4, chunks=2).map_blocks(calibrate).to_zarr("map.zarr", compute=False)
    client.submit(writes, idempotency_key=None if IS_CONTROL else "daily").result(timeout=TIMEOUT_S)
    return zarr.open("map.zarr")[:].tolist()


with start_value_client() as client:
    got = describe_outcome(write_array, client)
exit_with_verdict([2.0] * 4, got)
