# marks: slow
"""After a worker's crash, an in-place `+ 1` is applied twice unless the read names the array itself.

No form computes a path. They read through an open group, a comprehension, and a delayed
dataset. Name forms as arguments to select them. With --control, no worker is killed.
"""

import sys
import tempfile
import threading
from pathlib import Path

import dask.array as da
import numpy as np
import xarray as xr
import zarr
from _live_files import glob_paths
from dask import delayed

import caravel

CHUNK_COUNT = 120
CHUNK_LENGTH = 20_000
MAX_ROUND_COUNT = 8


def map_rows(read_row):
    def read_block(block_id=None):
        return read_row(block_id[0])

    chunks = (1,) * CHUNK_COUNT, (CHUNK_LENGTH,)
    return da.map_blocks(read_block, chunks=chunks, meta=np.empty((0, 0), "int32"))


def read_group(path):
    group = zarr.open_group(path, mode="r")
    return map_rows(lambda row: group["flood_days"][row : row + 1])


def read_comprehension(path):
    global ARRAY
    ARRAY = zarr.open_array(path / "flood_days", mode="r")
    return map_rows(lambda row: np.stack([ARRAY[index] for index in [row]]))


def read_delayed_dataset(path):
    dataset = delayed(xr.open_zarr)(str(path), chunks=None, consolidated=False)
    rows = [dataset["flood_days"][row : row + 1].values for row in range(CHUNK_COUNT)]
    return da.concatenate([da.from_delayed(row, (1, CHUNK_LENGTH), "int32") for row in rows])


FORMS = read_group, read_comprehension, read_delayed_dataset


def kill_worker_during_writes(cluster, chunk_directory, is_finished):
    worker_name = next(node.name for node in cluster.list_nodes() if node.role == "worker")
    while not is_finished.wait(0.01):
        if len(glob_paths(chunk_directory, "*/0")) > CHUNK_COUNT // 3:
            return cluster.restart_node(worker_name)  # SIGKILL, and a new start.


def count_wrong_chunks(cluster, client, path, read_array):
    zarr.open_group(path, mode="w").create_array(
        "flood_days",
        shape=(CHUNK_COUNT, CHUNK_LENGTH),
        chunks=(1, CHUNK_LENGTH),
        dtype="int32",
        dimension_names=("y", "x"),
    )
    target = zarr.open_array(path / "flood_days")
    is_finished = threading.Event()
    arguments = cluster, path / "flood_days" / "c", is_finished
    killer = threading.Thread(target=kill_worker_during_writes, args=arguments)
    if "--control" not in sys.argv:
        killer.start()
    try:
        da.store(read_array(path) + 1, target, lock=False, scheduler=client.get)
    finally:
        is_finished.set()
        if killer.is_alive():
            killer.join()
    return int((target[:] != 1).any(axis=1).sum())


def main():
    wrong_counts = {}
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(2, 2, memory_limit=1e9) as cluster,
        cluster.connect() as client,
    ):
        for form in [form for form in FORMS if form.__name__ in sys.argv] or FORMS:
            for index in range(MAX_ROUND_COUNT):
                path = Path(directory, f"{form.__name__}-{index}.zarr")
                count = wrong_counts[form.__name__] = count_wrong_chunks(
                    cluster, client, path, form
                )
                if count:
                    break
    print(f"expected no wrong chunks, got {wrong_counts}")
    return int(any(wrong_counts.values()))


if __name__ == "__main__":
    sys.exit(main())
