# marks: slow
"""An in-place Zarr update, written only with xarray, is applied twice to chunks after a worker dies.

The graph reads a chunk, adds 1 and writes it back. Each repeated task reads its own earlier write.
`to_zarr` returns normally. With --control, no worker is killed.
"""

import sys
import tempfile
import threading
import time
from pathlib import Path

import dask
import numpy as np
import xarray as xr
from _live_files import glob_paths, stat_files

import caravel

ROUND_COUNT = 6
CHUNK_COUNT = 120


def kill_worker_during_writes(cluster, chunk_directory, start_time_ns, is_finished):
    worker_name = next(node.name for node in cluster.list_nodes() if node.role == "worker")
    while not is_finished.wait(0.02):
        statuses = stat_files(glob_paths(chunk_directory, "*/0")).values()
        written_count = sum(status.st_mtime_ns > start_time_ns for status in statuses)
        if written_count > CHUNK_COUNT // 3:
            return cluster.restart_node(worker_name)  # SIGKILL, and a new start.


def count_wrong_chunks(cluster, client, store_path):
    values = np.zeros((CHUNK_COUNT, 20_000), "int32")
    encoding = {"flood_days": {"chunks": (1, 20_000)}}
    xr.Dataset({"flood_days": (("y", "x"), values)}).to_zarr(
        store_path, encoding=encoding, consolidated=False
    )
    time.sleep(0.1)
    is_finished = threading.Event()
    arguments = cluster, store_path / "flood_days" / "c", time.time_ns(), is_finished
    killer = threading.Thread(target=kill_worker_during_writes, args=arguments)
    if "--control" not in sys.argv:
        killer.start()
    with dask.config.set(scheduler=client.get):
        dataset = xr.open_zarr(store_path, consolidated=False)
        (dataset + 1).to_zarr(store_path, mode="r+", consolidated=False)
    is_finished.set()
    if killer.is_alive():
        killer.join()
    stored = xr.open_zarr(store_path, chunks=None, consolidated=False).flood_days.values
    return int((stored != 1).any(axis=1).sum())


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(2, 2, memory_limit=1e9) as cluster,
        cluster.connect() as client,
    ):
        wrong_counts = [
            count_wrong_chunks(cluster, client, Path(directory, f"{index}.zarr"))
            for index in range(ROUND_COUNT)
        ]
    print(f"expected wrong chunks by round {[0] * ROUND_COUNT}, got {wrong_counts}")
    return int(any(wrong_counts))


if __name__ == "__main__":
    sys.exit(main())
