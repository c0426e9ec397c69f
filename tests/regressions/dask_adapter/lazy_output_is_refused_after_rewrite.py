# case: message
# case: result known-issue: N413
"""One task opens a dataset, a second adds an attribute to its file, and a third reads the dataset.

The file that the first task opened is gone. So the error must name the cause and the remedy, and
the remedy must give the direct call's result. The control writes to another path.
`result` requires the direct call's result without the remedy, as 0.4.0 gives it.
"""

import sys

import numpy as np
import xarray as xr
from _support import IS_CONTROL, call_directly, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120


def open_rain(path):
    return xr.open_dataset(path)


def load_rain(path):
    return xr.load_dataset(path)


def add_history(dataset, path):
    with caravel.write_atomically(f"new-{path}" if IS_CONTROL else path) as temporary_path:
        dataset.copy(deep=True).assign_attrs(history="checked").to_netcdf(temporary_path)


def sum_rain(dataset, _written):
    return float(dataset.rain.sum())


def call_functions(path):
    return sum_rain(dataset := open_rain(path), add_history(dataset, path))


def run_tasks(client, open_function, path):
    dataset = caravel.task(open_function).bind(path)
    node = caravel.task(sum_rain, retries=0).bind(
        dataset, caravel.task(add_history).bind(dataset, path)
    )
    try:
        return client.submit(node).result(timeout=TIMEOUT_S)
    except caravel.RunFailedError as error:
        return "refused" if "replaced" in str(error) and "load the data" in str(error) else error


with start_value_client() as client:
    for path in "direct.nc", "lazy.nc", "loaded.nc":
        xr.Dataset({"rain": ("x", np.arange(5.0))}).to_netcdf(path)
    total = call_directly(call_functions, "direct.nc")
    got = run_tasks(client, open_rain, "lazy.nc"), run_tasks(client, load_rain, "loaded.nc")
exit_with_verdict((total if IS_CONTROL or "result" in sys.argv else "refused", total), got)
