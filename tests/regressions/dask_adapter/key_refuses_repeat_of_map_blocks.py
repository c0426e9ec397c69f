# marks: slow
"""An unchanged `Dataset.map_blocks` job with an idempotency key is refused in a new process.

xarray fills its own dicts in hash order, so the fingerprint must not count that order.
Needs xarray and Dask. With `--control`, all processes have the same PYTHONHASHSEED.
"""

import os
import subprocess
import sys

from _support import IS_CONTROL, report_outcome, start_cluster_with_client

JOB = """
import sys
import caravel, dask
import numpy as np
import xarray as xr

bands = {name: (("time", "y", "x"), np.ones((4, 4, 4))) for name in ("red", "nir", "swir")}
coordinates = {name: np.arange(4.0) for name in ("time", "y", "x")} | {"spatial_ref": 0}
job = xr.Dataset(bands, coordinates).chunk(y=2).map_blocks(lambda block: block + 1)
with caravel.connect(sys.argv[1]) as client:
    try:
        (result,) = dask.compute(job, scheduler=client.get, idempotency_key="daily")
        print(float(result.red.sum()))
    except caravel.IdempotencyKeyError as error:
        print(type(error).__name__)
"""


def main():
    outcomes = []
    with start_cluster_with_client(workers=1) as (cluster, _, directory):
        (directory / "job.py").write_text(JOB)
        for hash_seed in "1111" if IS_CONTROL else "1234":
            command = [sys.executable, "job.py", cluster.cluster_file]
            variables = os.environ | {"PYTHONHASHSEED": hash_seed}
            outcome = subprocess.check_output(command, cwd=directory, env=variables, text=True)
            outcomes.append(outcome.strip())
    return report_outcome(["128.0"] * 4, outcomes)


if __name__ == "__main__":
    sys.exit(main())
