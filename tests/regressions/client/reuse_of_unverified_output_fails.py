"""Without a fault, `reuse=` of a completed run fails with `DigestMismatch` on deterministic code.

The first run stores its nullable dataframe only until it completes. The second reuses one reader
of the frame, and recomputes it for an edited reader. With `--control`, the frame is a checkpoint.
"""

import sys

import numpy as np
import pandas as pd
from _support import IS_CONTROL, describe_call, report_outcome, start_cluster_with_client

import caravel


@caravel.task(checkpoint=IS_CONTROL)
def load_fields():
    return pd.DataFrame({"crop": np.arange(300) % 7, "area": np.arange(300)}).convert_dtypes()


@caravel.task
def find_largest_area(fields):
    return int(fields.groupby("crop")["area"].sum().max())


@caravel.task
def count_large_fields(fields, min_area):
    return int((fields["area"] >= min_area).sum())


def build_graph(min_area):
    fields = load_fields.bind()
    return [find_largest_area.bind(fields), count_large_fields.bind(fields, min_area)]


def main():
    with start_cluster_with_client(workers=1, slots=1) as (_, client, _):
        first_run = client.submit(build_graph(100))
        largest_area, _ = first_run.result(60)
        second_run = client.submit(build_graph(200), reuse=first_run)
        outcome = describe_call(lambda: second_run.result(60))
    return report_outcome(f"result={[largest_area, 100]}", outcome)


if __name__ == "__main__":
    sys.exit(main())
