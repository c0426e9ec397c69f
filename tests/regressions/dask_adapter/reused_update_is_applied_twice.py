# marks: slow
"""`reuse=` of a failed Dask update in place applies the update twice to the finished partitions.

Each partition reads its CSV file, adds 1 and overwrites the file. The input of the last one is
missing, so the run fails. The same graph is then submitted with `reuse=failed_run`.
A refusal must name `retry()`, which must give the right files. The control calls it at once.
"""

import time
from pathlib import Path

import dask.dataframe as dd
import pandas as pd
from _support import IS_CONTROL, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120
PARTITION_COUNT = 3


def read_totals():
    return [Path(f"totals/{index}.csv").read_text().split() for index in range(PARTITION_COUNT)]


def add_daily_count(index):
    if index == PARTITION_COUNT - 1 and not Path("delivered").exists():
        while not Path("may-fail").exists():
            time.sleep(0.05)
        raise FileNotFoundError("the last input has not been delivered")
    return pd.read_csv(f"./totals/{index}.csv") + 1


def build_update():
    frame = dd.from_map(add_daily_count, range(PARTITION_COUNT), meta={"total": int})
    return frame.to_csv("totals/*.csv", index=False, compute=False)


def main():
    with start_value_client(slot_count=2) as client:
        Path("totals").mkdir()
        for index in range(PARTITION_COUNT):
            Path(f"totals/{index}.csv").write_text("total\n0\n")
        failed_run = client.submit(build_update())
        while read_totals()[:-1] != [["total", "1"]] * (PARTITION_COUNT - 1):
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
        totals = [int(lines[1]) for lines in read_totals()]
    exit_with_verdict([1] * PARTITION_COUNT, totals)


if __name__ == "__main__":
    main()
