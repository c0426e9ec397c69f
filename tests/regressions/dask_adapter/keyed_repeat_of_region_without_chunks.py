# marks: slow
# case: cloudy
# case: retracted
"""A true keyed repeat of a Zarr region write is refused, or undoes a later run's correction.

Nothing uses `mode="w"`. Zarr stores no chunk that has only fill values, which the fix of N537 takes
as an emptied target once the key's run is deleted, and always in a bucket. In the case `cloudy` the
region is all NaN. In the case `retracted` a later run sets it to NaN. The control deletes no run.
"""

import sys

import dask.array as da
import numpy as np
import xarray as xr
import zarr
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client

IS_RETRACTED = "retracted" in sys.argv


def write_region(value, key):
    rain, region = da.full(2, value), slice(0, 2)
    if IS_RETRACTED:
        write = da.store(rain, zarr.open_array("out/rain"), False, (region,), compute=False)
    else:
        write = xr.Dataset({"rain": ("day", rain)}).to_zarr(
            "out", region={"day": region}, compute=False, consolidated=False
        )
    run = client.submit(write, idempotency_key=key)
    if not run.is_repeat:
        run.result(timeout=120)
        if not IS_CONTROL:
            run.delete()
    return run.is_repeat


with start_value_client() as client:
    template = xr.Dataset({"rain": ("day", da.zeros(4, chunks=2))})
    template.to_zarr("out", compute=False, consolidated=False)
    write_region(value := 7.0 if IS_RETRACTED else np.nan, "monday")
    if IS_RETRACTED:
        write_region(np.nan, "correction")
    got = describe_outcome(write_region, value, "monday"), str(zarr.open_array("out/rain")[:2])
exit_with_verdict((True, "[nan nan]"), got)
