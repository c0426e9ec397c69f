# marks: slow
"""A true keyed repeat is refused if one of its two Parquet outputs has no rows.

Nothing is overwritten or removed. With `partition_on`, an empty frame writes no file, which the
fix of N537 takes as an emptied target. The control has one rejected row.
"""

import dask.dataframe as dd
import pandas as pd
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client


def submit_writes(client):
    rows = {"rain": [1.0, 2.0, 3.0, -1.0 if IS_CONTROL else 4.0], "day": [1, 1, 2, 2]}
    frame = dd.from_pandas(pd.DataFrame(rows), npartitions=2)
    writes = [
        frame[frame.rain >= 0].to_parquet("accepted", partition_on=["day"], compute=False),
        frame[frame.rain < 0].to_parquet("rejected", partition_on=["day"], compute=False),
    ]
    run = client.submit(writes, idempotency_key="rain")
    run.result(timeout=120)
    return run.is_repeat


with start_value_client() as client:
    got = [describe_outcome(submit_writes, client) for _ in range(2)]
exit_with_verdict([False, True], got)
