# shared-cluster: 2
"""`np.nan` in a default, a global or an argument is no longer `np.nan` in a task (VAL1, VAL10).

`is`, `in` and dict lookups then give the other answer. With --control the constant is None.
"""

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
NODATA = None if IS_CONTROL else np.nan
INVALID_VALUES = [NODATA, -9999]


@caravel.task
def select_dtype(fill_value=NODATA):
    return "float32" if fill_value is NODATA else "int16"


@caravel.task
def count_valid(values):
    return sum(value not in INVALID_VALUES for value in values)


if __name__ == "__main__":
    values = [1.0, NODATA, -9999, NODATA]
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = client.submit([select_dtype.bind(), count_valid.bind(values)]).result(TIMEOUT_S)
    exit_with_verdict([select_dtype(), count_valid(values)], got)
