# known-issue: N729
# requires: birth_times
# marks: slow
"""A keyed repeat is refused if the graph's last task renames its staging directory.

Nothing is overwritten, and the published data is complete. Building the repeat creates the staging
directory again, which counts as an emptied target. The control copies the directory instead.
"""

import os
import shutil

import dask
import dask.dataframe as dd
import pandas as pd
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client

TIMEOUT_S = 120


def publish_directory(_write):
    (shutil.copytree if IS_CONTROL else os.rename)("staging", "published")
    return "published"


def build_publication():
    frame = dd.from_pandas(pd.DataFrame({"rain": [1, 2, 3, 4]}), npartitions=2)
    write = frame.to_parquet("staging", compute=False).to_delayed()
    return dask.delayed(publish_directory)(write)


def submit_publication():
    run = client.submit(build_publication(), idempotency_key="rain")
    return run.id, run.result(timeout=TIMEOUT_S)


with start_value_client() as client:
    expected = submit_publication()
    got = describe_outcome(submit_publication)
exit_with_verdict(expected, got)
