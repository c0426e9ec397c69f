# requires: root unshare ip
# marks: slow
"""Below the disk reserve, the checkpoints of a Dask update in place are released during the run.

A worker crash then recomputes a chunk from the updated array. The run fails, and the retry that
`Client.get` starts repeats the write, which only a removed directory marker stops (N103, WRK1).
--control: the store's disks are empty.
"""

import os
import sys
import tempfile
import threading
import time
from pathlib import Path

import dask
import dask.array as da
import numpy as np
import zarr
from _namespaces import enter_namespaces, start_cluster_on_disks
from _nodes import list_workers
from _support import IS_CONTROL, MIB, describe_call, report_outcome, wait_until

CHUNK_SIZE = 50_000


def update_chunk(directory, name, block_id=None):
    array = zarr.open_array(os.path.join(directory, name.lower()))
    return array[block_id[0] * CHUNK_SIZE :][:CHUNK_SIZE] + 1


def wait_for_release(write, scaled, directory):
    (directory / "was_written").touch()
    wait_until((directory / "released").exists)


def get_maximum(released, scaled):
    return float(scaled.max())


def crash_worker(cluster, directory):
    wait_until((directory / "was_written").exists)
    time.sleep(4)
    cluster.restart_node(list_workers(cluster)[0].name)
    (directory / "released").touch()


def main():
    enter_namespaces()
    options = {"workers": 1, "slots": 1, "shards": 1, "memory_limit": 256 * MIB}
    with (
        tempfile.TemporaryDirectory() as path,
        start_cluster_on_disks([512 * MIB] * 3, **options) as (cluster, disks),
        cluster.connect() as client,
    ):
        for disk in () if IS_CONTROL else disks:
            with open(disk / "filler", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, 300 * MIB)
        target = zarr.create_array(
            f"{path}/target", shape=(2 * CHUNK_SIZE,), chunks=(CHUNK_SIZE,), dtype=float
        )
        chunks = ((CHUNK_SIZE,) * 2,)
        updated = da.map_blocks(update_chunk, path, "TARGET", chunks=chunks, meta=target[:0])
        write = da.store(updated, target, lock=False, compute=False)
        scaled = dask.delayed(np.multiply)(updated.to_delayed(optimize_graph=False)[0], 2)
        writes = write.to_delayed(optimize_graph=False).tolist()
        released = dask.delayed(wait_for_release)(writes, scaled, Path(path))
        threading.Thread(target=crash_worker, args=(cluster, Path(path)), daemon=True).start()
        maximum = dask.delayed(get_maximum)(released, scaled)
        outcome = describe_call(lambda: maximum.compute(scheduler=client.get, optimize_graph=False))
        outcome += f" stored={target[:].max()}"
    return report_outcome("result=2.0 stored=1.0", outcome)


if __name__ == "__main__":
    sys.exit(main())
