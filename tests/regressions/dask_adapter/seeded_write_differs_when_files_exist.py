# case:
# case: parquet known-issue: N408
"""A seeded script writes other random numbers when it is repeated, because its files exist then.

The control removes the files before the repeat.
"""

import pathlib
import random
import shutil
import sys

import dask.dataframe as dd
import numpy as np
import pandas as pd
from _support import IS_CONTROL, exit_with_verdict, start_value_client


def draw_sample(index):
    return pd.DataFrame({"value": [np.random.randint(1000)]})


def write_samples(client):
    random.seed(1)
    np.random.seed(1)
    frame = dd.from_map(draw_sample, range(3), meta={"value": int})
    if "parquet" in sys.argv:
        frame.to_parquet("output", compute_kwargs={"scheduler": client.get})
        return pd.read_parquet("output")["value"].tolist()
    paths = frame.to_csv("output/*.csv", index=False, compute_kwargs={"scheduler": client.get})
    return [pathlib.Path(path).read_text().split()[1] for path in paths]


with start_value_client() as client:
    expected = write_samples(client)
    if IS_CONTROL:
        shutil.rmtree("output")
    got = write_samples(client)
exit_with_verdict(expected, got)
