"""A task after a Dask writer sees the `.caravel-*` marker. A renamed directory keeps it for good.

The control renames the directory after `compute`.
"""

import os

import dask
import dask.dataframe as dd
import pandas as pd
from _support import IS_CONTROL, exit_with_verdict, start_user_session


def publish_directory(writes, name):
    file_count = len(os.listdir(f"{name}.staging"))
    os.rename(f"{name}.staging", name)
    return file_count


def write_table(name, scheduler):
    frame = dd.from_pandas(pd.DataFrame({"area": range(4)}), npartitions=2)
    writes = frame.to_csv(f"{name}.staging/*.csv", compute=False)
    if IS_CONTROL:
        file_count = publish_directory(dask.compute(writes, scheduler=scheduler), name)
    else:
        file_count = dask.delayed(publish_directory)(writes, name).compute(scheduler=scheduler)
    return file_count, sorted(os.listdir(name))


with start_user_session() as (_, client, _):
    expected, got = write_table("a", dask.get), write_table("b", client.get)
exit_with_verdict(expected, got)
