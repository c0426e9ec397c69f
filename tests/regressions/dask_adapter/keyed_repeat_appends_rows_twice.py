"""A repeated `compute` with one `idempotency_key` has one run, but appends its rows a second time.

A repeat of a parallel write also leaves a `.caravel-*` marker in the output directory.
With --control, nothing is repeated.
"""

import sys
import tempfile
from pathlib import Path

import dask
import dask.dataframe as dd
import pandas as pd
from _live_files import glob_paths

import caravel

ROW_COUNT = 8


def main():
    frame = dd.from_pandas(pd.DataFrame({"area": range(ROW_COUNT)}), npartitions=2)
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(1, 1, memory_limit=1e9) as cluster,
        cluster.connect() as client,
        dask.config.set(scheduler=client.get),
    ):
        csv_path = Path(directory, "ledger.csv")
        for _ in range(1 if "--control" in sys.argv else 2):
            options = {"idempotency_key": "append-of-the-day"}
            frame.to_csv(csv_path, single_file=True, mode="a", header=False, compute_kwargs=options)
            options = {"idempotency_key": "export-of-the-day"}
            frame.to_parquet(Path(directory, "export"), compute_kwargs=options)
        actual = {
            "run_count": len(client.list_runs()),
            "row_count": len(csv_path.read_text().splitlines()),
            "marker_count": len(glob_paths(directory, "**/.caravel-*")),
        }
    expected = {"run_count": 2, "row_count": ROW_COUNT, "marker_count": 0}
    print(f"expected {expected}, got {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    sys.exit(main())
