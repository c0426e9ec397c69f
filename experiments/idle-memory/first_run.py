"""Time the start of a local cluster and its first run. Arguments: `dask` to import it too."""

import sys
import time

import numpy

import caravel

if "dask" in sys.argv:
    import dask.array
    import dask.bag
    import dask.dataframe  # noqa: F401
    import pandas  # noqa: F401

cluster_type, node = caravel.LocalCluster, caravel.task(numpy.ones).bind(1)
start_time = time.monotonic()
with cluster_type(workers=4, slots=8) as cluster, cluster.connect() as client:
    ready_time = time.monotonic()
    assert client.submit(node).result() == 1
    end_time = time.monotonic()
print(f"start_s={ready_time - start_time:.2f} first_run_s={end_time - ready_time:.2f}")
