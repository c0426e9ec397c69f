# case: K41 known-issue: K41
# case: N103
# marks: slow
"""K41 and N103: the crash of a worker fails a run, or applies an update in place twice.

With --control, the random output has a checkpoint, and the reader's argument is the whole path.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import dask
import dask.array as da
import zarr
from _cases import TIMEOUT_S
from _nodes import list_nodes
from _support import (
    IS_CONTROL,
    exit_with_verdict,
    get_call_outcome,
    poll_until,
    start_cluster_with_directory,
)

import caravel

ITEM_COUNT = 100_000  # An output of this length is too large to be durable.


def block_first_execution(marker_path):
    if not marker_path.exists():
        marker_path.touch()
        time.sleep(TIMEOUT_S)


def restart_blocked_worker(cluster, marker_path):
    assert poll_until(marker_path.exists)
    cluster.restart_node(list_nodes(cluster, "worker")[0].name)


@caravel.task(checkpoint=IS_CONTROL)
def create_noise():
    return os.urandom(ITEM_COUNT)


@caravel.task(checkpoint=True)
def read_prefix(noise):
    return noise[:16]


@caravel.task
def has_prefix(noise, prefix, marker_path):
    block_first_execution(marker_path)
    return noise.startswith(prefix)


def check_random_output(cluster, client, directory):
    noise = create_noise.bind()
    run = client.submit(has_prefix.bind(noise, read_prefix.bind(noise), directory / "blocked"))
    restart_blocked_worker(cluster, directory / "blocked")
    return True, get_call_outcome(lambda: run.result(TIMEOUT_S))


class BlockingStore(zarr.storage.LocalStore):
    """Blocks after the first write of a chunk, so that the crash precedes the task's commit."""

    async def set(self, key, value):
        await super().set(key, value)
        block_first_execution(self.root.parent / "blocked")


def read_counts(*path_parts):
    return zarr.open_array("".join(path_parts), mode="r")[:]


def check_update(cluster, client, directory):
    path = str(directory / "counts.zarr")
    array = zarr.create_array(path, shape=(ITEM_COUNT,), chunks=(ITEM_COUNT,), dtype="int32")
    path_parts = [path] if IS_CONTROL else [path.removesuffix(".zarr"), ".zarr"]
    counts = da.from_delayed(dask.delayed(read_counts)(*path_parts), array.shape, array.dtype)
    target = zarr.open_array(BlockingStore(path), mode="r+")
    with ThreadPoolExecutor(1) as pool:
        restart = pool.submit(restart_blocked_worker, cluster, directory / "blocked")
        da.store(counts + 1, target, lock=False, scheduler=client.get)
        restart.result()
    return {1}, set(array[:].tolist())


if __name__ == "__main__":
    check_case = {"K41": check_random_output, "N103": check_update}[sys.argv[1]]
    with start_cluster_with_directory() as (cluster, directory), cluster.connect() as client:
        expected, got = check_case(cluster, client, directory)
    exit_with_verdict(expected, got)
