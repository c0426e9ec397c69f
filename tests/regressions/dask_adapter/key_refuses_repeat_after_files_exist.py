# case: csv
# case: parquet
# case: text
"""A true repeat of a keyed Dask write is refused once the first run has written.

The graph has more tasks if its output files exist. The control removes them before the repeat.
"""

import shutil
import sys

import dask.bag as db
import dask.dataframe as dd
import pandas as pd
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client

TIMEOUT_S = 120


def load_table(index):
    return pd.DataFrame({"value": [index]})


def format_line(index):
    return f"tile {index}"


def build_writes():
    if "text" in sys.argv:
        lines = db.from_sequence(range(2), npartitions=2).map(format_line)
        return lines.to_textfiles("output/*.txt", compute=False)
    frame = dd.from_map(load_table, range(2), meta={"value": int})
    if "parquet" in sys.argv:
        return frame.to_parquet("output", compute=False)
    return frame.to_csv("output/*.csv", compute=False)


with start_value_client() as client:
    client.submit(build_writes(), idempotency_key="daily").result(timeout=TIMEOUT_S)
    if IS_CONTROL:
        shutil.rmtree("output")
    got = describe_outcome(lambda: client.submit(build_writes(), idempotency_key="daily").is_repeat)
exit_with_verdict(True, got)
