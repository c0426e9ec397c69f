# marks: slow
"""An unchanged xarray job with an idempotency key is refused in a new process.

Needs xarray, Dask and Zarr. With `--control`, both processes have the same PYTHONHASHSEED.
"""

import os
import subprocess
import sys

from _support import IS_CONTROL, report_outcome, start_cluster_with_client

JOB = """
import sys, warnings
import caravel, dask
import numpy as np
import xarray as xr

warnings.simplefilter("ignore")
bands = {name: (("y", "x"), np.ones((4, 4))) for name in ("red", "nir", "swir", "blue")}
dataset = xr.Dataset(bands, coords={"y": range(4), "x": range(4)}).chunk(y=2)
jobs = {
    "to_zarr": dataset.to_zarr("bands.zarr", mode="w", compute=False),
}
jobs["successor"] = dask.delayed(lambda write: None)(jobs["to_zarr"])
outcomes = {}
with caravel.connect(sys.argv[1]) as client:
    for key, job in jobs.items():
        try:
            dask.compute(job, scheduler=client.get, idempotency_key=key)
            outcomes[key] = "accepted"
        except caravel.IdempotencyKeyError as error:
            outcomes[key] = type(error).__name__
print(outcomes)
"""


def main():
    with start_cluster_with_client(workers=1) as (cluster, _, directory):
        (directory / "job.py").write_text(JOB)
        for hash_seed in "1", "1" if IS_CONTROL else "2":
            command = [sys.executable, "job.py", cluster.cluster_file]
            variables = os.environ | {"PYTHONHASHSEED": hash_seed}
            outcome = subprocess.check_output(command, cwd=directory, env=variables, text=True)
            print(f"{hash_seed=}: {outcome}", end="")
    return report_outcome(str({"to_zarr": "accepted", "successor": "accepted"}), outcome.strip())


if __name__ == "__main__":
    sys.exit(main())
