# marks: slow
# requires: birth_times
"""A keyed repeat reports success, and its overwritten Zarr array has no data.

The graph overwrites the array `latest`, and writes a row of `series` in the same group. The row's
chunks hide that `latest` was emptied. The control repeats without a key.
"""

import dask.array as da
import zarr
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client


def write_and_sum(client):
    rain, group = da.ones(4, chunks=2), zarr.open_group("out", mode="a")
    series = group.require_array("series", shape=(7, 4), chunks=(1, 2), dtype="f8")
    latest = group.create_array("latest", shape=(4,), chunks=(2,), dtype="f8", overwrite=True)
    writes = [
        da.store(rain, latest, lock=False, compute=False),
        da.store(rain, series, regions=(0, slice(None)), lock=False, compute=False),
    ]
    client.submit(writes, idempotency_key=None if IS_CONTROL else "rain").result(timeout=120)
    return float(latest[:].sum())


with start_value_client() as client:
    got = [describe_outcome(write_and_sum, client) for _ in range(2)]
print(f"sums of latest: {got}")
if str(got[1]).startswith("InvalidArgumentError"):  # The documented refusal is right too.
    got[1] = 4.0
exit_with_verdict([4.0, 4.0], got)
