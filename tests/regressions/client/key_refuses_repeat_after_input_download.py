"""A keyed job downloads its input again, with equal bytes, and its repeat is refused.

The fingerprint of an open xarray dataset has the file's inode. 0.4.0 recognizes the repeat.
Needs xarray and netCDF4. With `--control`, the second attempt keeps the first file.
"""

import os
import shutil
import subprocess
import sys

import numpy as np
import xarray as xr
from _support import IS_CONTROL, report_outcome, start_cluster_with_client

JOB = """
import sys
import caravel
import xarray as xr

@caravel.task
def sum_rain(dataset):
    return float(dataset.rain.sum())

with caravel.connect(sys.argv[1]) as client:
    try:
        run = client.submit(sum_rain.bind(xr.open_dataset(sys.argv[2])), idempotency_key="daily")
        print(f"is_repeat={run.is_repeat} result={run.result(60)}")
    except caravel.CaravelError as error:
        print(type(error).__name__)
"""


def main():
    with start_cluster_with_client(workers=1) as (cluster, _, directory):
        source, path = directory / "source.nc", directory / "rain.nc"
        xr.Dataset({"rain": ("x", np.arange(4.0))}).to_netcdf(source)
        (directory / "job.py").write_text(JOB)
        for attempt_index in range(2):
            if not (IS_CONTROL and attempt_index):
                os.replace(shutil.copy(source, directory / "download.tmp"), path)
            command = [sys.executable, directory / "job.py", cluster.cluster_file, path]
            outcome = subprocess.check_output(command, text=True).strip()
            print(f"{attempt_index=}: {outcome}")
    return report_outcome("is_repeat=True result=6.0", outcome)


if __name__ == "__main__":
    sys.exit(main())
