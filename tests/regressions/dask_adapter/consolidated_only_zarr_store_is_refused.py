# marks: slow
"""A Zarr 2 store that has only consolidated metadata fails at its first empty chunk.

The error says that the store has been removed. The control keeps the `.zarray` files.
"""

import pathlib

import numpy as np
import xarray as xr
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client

with start_value_client() as client:
    dataset = xr.Dataset({"rain": ("x", [1, 2, np.nan, np.nan])})
    dataset.to_zarr("rain.zarr", zarr_format=2, encoding={"rain": {"chunks": (2,)}})
    if not IS_CONTROL:
        pathlib.Path("rain.zarr/rain/.zarray").unlink()
    total = xr.open_zarr("rain.zarr", consolidated=True).rain.sum()
    expected = float(total.compute(scheduler="sync"))
    got = describe_outcome(lambda: float(total.compute(scheduler=client.get)))
exit_with_verdict(expected, got)
