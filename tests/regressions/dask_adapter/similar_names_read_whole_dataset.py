"""Sending a lazy netCDF dataset reads all of it twice if `day10.nc` is open beside `day1.nc`.

No file has been replaced. Each was renamed into place, as by `write_atomically`, rsync or `cp -p`.
The control uses names of which neither is a prefix of the other.
"""

import os
from unittest import mock

import numpy as np
import xarray as xr
from _support import IS_CONTROL, exit_with_verdict, start_value_client

from caravel.serialization.adapters import open_datasets

paths = ["day01.nc" if IS_CONTROL else "day1.nc", "day10.nc", "day2A.nc"]
paths.append("day02.nc" if IS_CONTROL else "day2.nc")
compare_contents = mock.Mock(wraps=open_datasets._has_equal_contents)
with (
    start_value_client() as client,
    mock.patch.object(open_datasets, "_has_equal_contents", compare_contents),
):
    for path in paths:
        xr.Dataset({"rain": ("x", np.ones(9))}).to_netcdf("download.nc")
        os.utime("download.nc", (0, 0))
        os.rename("download.nc", path)
    total = sum(xr.open_dataset(path).rain.chunk()[0] for path in paths)
    got = {"total": float(total.compute(scheduler=client.get))}
got["full_read_count"] = compare_contents.call_count
exit_with_verdict({"total": 4.0, "full_read_count": 0}, got)
