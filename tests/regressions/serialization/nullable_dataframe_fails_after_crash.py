"""WRK1, P2: a deterministic run must complete after a worker crash.

A task returns a dataframe with a nullable column. pandas keeps one instance of each nullable dtype
per process, and pickles its cache of properties. So the output's bytes depend on the operations
that earlier tasks of the executor applied to other dataframes, and a recomputation differs.

With --control, no earlier run uses the executor. The worker still crashes.
"""

import numpy as np
import pandas as pd
from _recomputation import run_with_crash
from _support import IS_CONTROL, exit_with_verdict

import caravel


def build_fields():
    frame = pd.DataFrame({"crop": np.arange(300) % 7, "area": np.arange(300)})
    return frame.convert_dtypes()


@caravel.task
def load_fields():
    return build_fields()


@caravel.task
def sum_areas():
    return int(build_fields().groupby("crop")["area"].sum().max())


if __name__ == "__main__":
    earlier_node = None if IS_CONTROL else sum_areas.bind()
    exit_with_verdict("completed", run_with_crash(earlier_node, load_fields.bind()))
