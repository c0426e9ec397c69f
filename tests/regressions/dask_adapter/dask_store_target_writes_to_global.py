"""`da.store(lock=False)` into a target that writes to a global array loses all writes.

The control keeps the array in an attribute of the target.
"""

import dask
import dask.array as da
import numpy as np
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

MOSAIC = np.zeros((8, 8))


class GlobalTarget:
    def __setitem__(self, window, block):
        MOSAIC[window] = block


class AttributeTarget:
    def __init__(self):
        self.mosaic = np.zeros((8, 8))

    def __setitem__(self, window, block):
        self.mosaic[window] = block


def store_mosaic(scheduler):
    MOSAIC[:] = 0
    target = AttributeTarget() if IS_CONTROL else GlobalTarget()
    da.store(da.ones((8, 8), chunks=4), target, lock=False, scheduler=scheduler)
    return float((target.mosaic if IS_CONTROL else MOSAIC).sum())


expected = store_mosaic(dask.get)
with start_value_cluster() as cluster, cluster.connect() as client:
    got = describe_outcome(lambda: store_mosaic(client.get))
exit_with_verdict(expected, got)
