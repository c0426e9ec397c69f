# marks: slow
# case: csv
# case: parquet
"""`reuse=` of a failed update in place was not refused if Dask's own reader names the files.

The unchanged graph is `read_csv(...).map_partitions(...).to_csv(...)`, or the same with Parquet.
Its finished partitions were read and updated again. A refusal must name `retry()`, which must give
the right files. The control calls it at once.
"""

import sys
import time
from pathlib import Path

import dask.dataframe as dd
import pandas as pd
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120
IS_PARQUET = "parquet" in sys.argv
PATHS = [f"totals/part.{index}.{'parquet' if IS_PARQUET else 'csv'}" for index in range(3)]


def read_totals():
    read_file = pd.read_parquet if IS_PARQUET else pd.read_csv
    return [describe_outcome(lambda path: int(read_file(path).total[0]), path) for path in PATHS]


def add_daily_count(partition):
    if partition.station.iloc[0] == 2 and not Path("delivered").exists():
        while not Path("may-fail").exists():
            time.sleep(0.05)
        raise FileNotFoundError("the last input has not been delivered")
    return partition.assign(total=partition.total + 1)


def build_update():
    frame = dd.read_parquet("totals") if IS_PARQUET else dd.read_csv("totals/part.*.csv")
    frame = frame.map_partitions(add_daily_count, meta={"station": int, "total": int})
    if IS_PARQUET:
        return frame.to_parquet("totals", write_index=False, compute=False)
    return frame.to_csv("totals/part.*.csv", index=False, compute=False)


def main():
    with start_value_client(slot_count=2) as client:
        Path("totals").mkdir()
        for station, path in enumerate(PATHS):
            frame = pd.DataFrame({"station": [station], "total": [0]})
            if IS_PARQUET:
                frame.to_parquet(path)  # The update changes the size of this file.
            else:
                frame.to_csv(path, index=False)
        failed_run = client.submit(build_update())
        deadline = time.monotonic() + TIMEOUT_S
        while read_totals() != [1, 1, 0]:
            assert time.monotonic() < deadline
            time.sleep(0.05)
        Path("may-fail").touch()
        try:
            failed_run.result(TIMEOUT_S)
        except caravel.RunFailedError:
            Path("delivered").touch()
        try:
            run = (
                failed_run.retry()
                if IS_CONTROL
                else client.submit(build_update(), reuse=failed_run)
            )
        except caravel.InvalidArgumentError as error:
            assert "retry()" in str(error)
            run = failed_run.retry()
        run.result(TIMEOUT_S)
        totals = read_totals()
    exit_with_verdict([1, 1, 1], totals)


if __name__ == "__main__":
    main()
