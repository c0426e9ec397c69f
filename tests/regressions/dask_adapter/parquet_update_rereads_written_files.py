# marks: slow
"""After a worker's crash, an in-place subtraction of each pixel's mean uses a wrong mean.

Only the inputs of the writes are checkpointed, so the lost mean is recomputed from rewritten files.
With --control, no worker is killed.
"""

import sys
import tempfile
import threading
import time
from pathlib import Path

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
from _live_files import glob_paths, stat_files

import caravel

PARTITION_COUNT = 40
ROW_COUNT = 20_000
MAX_ROUND_COUNT = 4


def subtract_mean(partition, mean):
    time.sleep(0.1)
    return partition - mean[:, None]


def compute_pixel_means(table):
    return table.depth.to_numpy().reshape(PARTITION_COUNT, ROW_COUNT).mean(axis=0)


def kill_worker_during_writes(cluster, directory, start_time_ns, is_finished):
    worker_name = next(node.name for node in cluster.list_nodes() if node.role == "worker")
    while not is_finished.wait(0.01):
        statuses = stat_files(glob_paths(directory, "*.parquet")).values()
        if sum(status.st_mtime_ns > start_time_ns for status in statuses) > PARTITION_COUNT // 4:
            return cluster.restart_node(worker_name)  # SIGKILL, and a new start.


def update_in_place(cluster, client, directory):
    """Return the distinct stored values, or the error."""
    table = pd.DataFrame({"depth": np.full(PARTITION_COUNT * ROW_COUNT, 100.0)})
    dd.from_pandas(table, PARTITION_COUNT).to_parquet(
        directory, compute_kwargs={"scheduler": "sync"}
    )
    time.sleep(0.1)
    is_finished = threading.Event()
    arguments = cluster, directory, time.time_ns(), is_finished
    killer = threading.Thread(target=kill_worker_during_writes, args=arguments)
    if "--control" not in sys.argv:
        killer.start()
    try:
        with dask.config.set(scheduler=client.get):
            frame = dd.read_parquet(directory)
            partitions = frame.to_delayed()
            mean = dask.delayed(compute_pixel_means)(dask.delayed(pd.concat)(partitions))
            updates = [dask.delayed(subtract_mean)(partition, mean) for partition in partitions]
            result = dd.from_delayed(updates, meta={"depth": "f8"})
            result.to_parquet(directory)
    except caravel.RunFailedError as error:
        return str(error).splitlines()[0]
    finally:
        is_finished.set()
        if killer.is_alive():
            killer.join()
    return sorted(pd.read_parquet(directory).depth.unique().tolist())


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(1, 2, memory_limit=1e9) as cluster,
        cluster.connect() as client,
    ):
        for index in range(MAX_ROUND_COUNT):
            if (actual := update_in_place(cluster, client, Path(directory, str(index)))) != [0.0]:
                break
    print(f"expected stored values [0.0], got {actual}")
    return int(actual != [0.0])


if __name__ == "__main__":
    sys.exit(main())
