# marks: slow intermittent
# case: parquet
# case: existing known-issue: N727
# case: zarr known-issue: N727
"""The crash of a worker fails a Parquet write whose partition has a load time.

The partition is an output of its own, without a checkpoint. Its recomputation has another time,
so the run fails with `DigestMismatch` and leaves a truncated file. The control kills no worker.
The case `zarr` writes an array with that time instead. In the case `existing`, the Parquet
directory already has a file.
"""

import sys
import tempfile
import time
from pathlib import Path

import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import zarr
from _support import IS_CONTROL, describe_outcome, exit_with_verdict

import caravel

TIMEOUT_S = 120
ROW_COUNT = 4_000_000


def load_partition(index):
    return pd.DataFrame({"value": np.arange(ROW_COUNT), "loaded_at": time.time()})


def load_chunk(_block):
    return np.arange(ROW_COUNT) + time.time()


def build_write(output_directory):
    """Return the write, and a path that it creates before it ends."""
    if "zarr" in sys.argv:
        target = zarr.create_array(output_directory, shape=ROW_COUNT, chunks=10_000, dtype=float)
        array = da.zeros(ROW_COUNT, chunks=-1).map_blocks(load_chunk, meta=np.empty(0))
        return da.store(array, target, lock=False, compute=False), output_directory / "c"
    if "existing" in sys.argv:
        output_directory.mkdir()
        (output_directory / "_SUCCESS").touch()
    frame = dd.from_map(load_partition, range(1), meta={"value": int, "loaded_at": float})
    return frame.to_parquet(output_directory, compute=False), output_directory / "part.0.parquet"


def count_rows(run, output_directory):
    run.result(TIMEOUT_S)
    if "zarr" in sys.argv:
        return int(np.count_nonzero(zarr.open_array(output_directory)[:]))
    return len(pd.read_parquet(output_directory))


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(
            workers=1, slots=1, shards=1, directory=f"{directory}/cluster", memory_limit=1 << 30
        ) as cluster,
        cluster.connect() as client,
    ):
        write, path = build_write(Path(directory, "events"))
        (worker,) = [node for node in cluster.list_nodes() if node.role == "worker"]
        run = client.submit(write)
        if not IS_CONTROL:
            while not path.exists():
                time.sleep(0.001)
            cluster.restart_node(worker.name)  # SIGKILL, and a new start.
        got = describe_outcome(count_rows, run, path.parent)
    exit_with_verdict(ROW_COUNT, got)


if __name__ == "__main__":
    main()
