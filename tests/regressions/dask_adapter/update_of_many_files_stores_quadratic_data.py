# marks: slow
"""A Dask update in place of N CSV files stores N copies of the list of all N paths.

Each file has one line. The long directory name only keeps the script short: the stored size of a
partition grows by the length of every path.
With --control, the function reads copies of the files instead of the files that it overwrites.
"""

import contextlib
import sqlite3
from pathlib import Path

import dask.dataframe as dd
import pandas as pd
from _live_files import glob_paths, sum_file_sizes
from _support import IS_CONTROL, exit_with_verdict, start_value_client

TIMEOUT_S = 120
FILE_COUNT = 200
DIRECTORY_NAME = "/".join(["d" * 200] * 4)
MAX_PARTITION_SIZE = 48 << 10  # A returned write is padded to 32 KiB.


def increment_total(index):
    prefix = "copy-" if IS_CONTROL else ""
    return pd.read_csv(f"totals/{DIRECTORY_NAME}/{prefix}{index}.csv") + 1


def measure_blobs(directory):
    """The size of the table's files would include a write-ahead log, whose length varies."""
    uri = f"file:{directory}/small.sqlite?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as connection:
        (table_size,) = connection.execute("SELECT total(length(data)) FROM blobs").fetchone()
    return int(table_size) + sum_file_sizes(glob_paths(directory, "??/*"))


def main():
    with start_value_client(slot_count=2) as client:
        (directory := Path("totals", DIRECTORY_NAME)).mkdir(parents=True)
        paths = [directory / f"{index}.csv" for index in range(FILE_COUNT)]
        for path in paths:
            path.write_text("total\n0\n")
            path.with_name(f"copy-{path.name}").write_text("total\n0\n")
        frame = dd.from_map(increment_total, range(FILE_COUNT), meta={"total": int})
        client.submit(frame.to_csv(paths, index=False, compute=False)).result(4 * TIMEOUT_S)
        blob_directories = glob_paths(Path("../cluster"), "**/blobs/v1")
        partition_size = max(map(measure_blobs, blob_directories)) // FILE_COUNT
    print(f"one replica stores {partition_size} bytes per file")
    exit_with_verdict({"is_linear": True}, {"is_linear": partition_size < MAX_PARTITION_SIZE})


if __name__ == "__main__":
    main()
