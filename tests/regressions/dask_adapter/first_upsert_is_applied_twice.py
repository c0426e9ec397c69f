# known-issue: N701
# marks: slow intermittent
"""A Dask update in place is applied twice to the files that its own run has created.

A function appends today's rows to the table of its station, or starts that table if it has no file.
The worker is killed during the writes. The repeats read their own writes with Python's `open`, and
append the rows again. `to_csv` returns normally.
With --control, each station already has a file with only the header.
"""

import contextlib
import os
import tempfile
import threading
from pathlib import Path

import dask.dataframe as dd
import pandas as pd
from _support import (
    IS_CONTROL,
    block_first_execution,
    describe_outcome,
    exit_with_verdict,
    wait_until,
)

import caravel

STATION_COUNT = 10
ROW_COUNT = 300_000


class BlockingCell:
    """Keeps the first write of its table unfinished until the worker is killed."""

    def __str__(self):
        block_first_execution(Path("blocked"))
        return "0"


def append_readings(station):
    last_cell = BlockingCell() if station == STATION_COUNT // 2 else 0
    readings = pd.DataFrame({"minute": pd.Series([*range(1, ROW_COUNT), last_cell], dtype=object)})
    path = f"stations/{station}.csv"
    return pd.concat([pd.read_csv(path), readings]) if os.path.exists(path) else readings


def kill_worker_during_write(cluster, path):
    worker_name = next(node.name for node in cluster.list_nodes() if node.role == "worker")
    wait_until(path.exists, 300)
    cluster.restart_node(worker_name)  # SIGKILL, and a new start.


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(1, 2, shards=1, memory_limit=1 << 30) as cluster,
        cluster.connect() as client,
        contextlib.chdir(directory),
    ):
        Path("stations").mkdir()
        paths = [Path(directory, f"stations/{index}.csv") for index in range(STATION_COUNT)]
        for path in paths if IS_CONTROL else ():
            path.write_text("minute\n")
        arguments = cluster, Path(directory, "blocked")
        killer = threading.Thread(target=kill_worker_during_write, args=arguments, daemon=True)
        killer.start()
        frame = dd.from_map(append_readings, range(STATION_COUNT), meta={"minute": object})
        options = {"index": False, "compute_kwargs": {"scheduler": client.get}}
        print(describe_outcome(frame.to_csv, "stations/*.csv", **options))  # A file may be empty.
        killer.join()
        row_counts = [path.read_text().count("\n") - 1 if path.exists() else 0 for path in paths]
    exit_with_verdict([], [count for count in row_counts if count != ROW_COUNT])


if __name__ == "__main__":
    main()
