# requires: CARAVEL_040_PYTHON
# marks: slow
"""After an upgrade, a key that 0.4.0 stored refuses its repeat if an argument is an open dataset.

Needs xarray, netCDF4, Zarr and $CARAVEL_040_PYTHON. With `--control`, this release submits twice.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import xarray as xr
import zarr
from _support import IS_CONTROL, report_outcome

JOB = """
import caravel
import xarray as xr
import zarr

@caravel.task
def count_items(value):
    return int(value.size)

if __name__ == "__main__":
    values = {"netcdf": xr.open_dataset("rain.nc").rain, "zarr": zarr.open_array("rain.zarr")}
    outcomes = {}
    with (
        caravel.LocalCluster(directory="cluster", workers=1, slots=1) as cluster,
        cluster.connect() as client,
    ):
        for key, value in values.items():
            try:
                run = client.submit(count_items.bind(value), idempotency_key=key)
                assert run.result(60) == 4
                outcomes[key] = "repeat" if run.is_repeat else "new"
            except caravel.IdempotencyKeyError as error:
                outcomes[key] = type(error).__name__
    print(outcomes)
"""


def main():
    first_python = sys.executable if IS_CONTROL else os.environ["CARAVEL_040_PYTHON"]
    with tempfile.TemporaryDirectory() as path:
        xr.Dataset({"rain": ("x", np.arange(4.0))}).to_netcdf(f"{path}/rain.nc")
        zarr.create_array(f"{path}/rain.zarr", data=np.arange(4.0))
        Path(path, "job.py").write_text(JOB)
        for python in first_python, sys.executable:
            outcome = subprocess.check_output([python, "job.py"], cwd=path, text=True).strip()
            print(f"{python=}: {outcome}")
    return report_outcome(str({"netcdf": "repeat", "zarr": "repeat"}), outcome)


if __name__ == "__main__":
    sys.exit(main())
