"""A chunk that comes from a `functools.cache` hit is not checkpointed before its update in place.

Its repeat after a crash would load the updated array. The control has no cache.
"""

import functools
import os

import dask
import dask.array as da
import zarr
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client

TIMEOUT_S = 120

CHUNK_COUNT, CHUNK_SIZE = 6, 50_000


@functools.lru_cache(0 if IS_CONTROL else None)
def load_values(name):
    return zarr.open_array(os.path.join(os.getcwd(), name.lower()))[:]


def update_chunk(name, block_id=None):
    return load_values(name)[block_id[0] * CHUNK_SIZE :][:CHUNK_SIZE] + 1


def count_checkpoints(client, source_name):
    """Only a run that has not completed keeps its checkpoints."""
    chunks = ((CHUNK_SIZE,) * CHUNK_COUNT,)
    array = da.map_blocks(update_chunk, source_name, chunks=chunks, meta=target[:0])
    with dask.annotate(retries=0):
        write = da.store(array, target, lock=False, compute=False)
        run = client.submit(dask.delayed(lambda _: 1 / 0)(write))
    assert "ZeroDivisionError" in describe_outcome(run.result, TIMEOUT_S)
    return sum(task.is_stored and task.size > CHUNK_SIZE for task in run.list_tasks())


with start_value_client() as client:
    options = {"shape": (CHUNK_COUNT * CHUNK_SIZE,), "chunks": (CHUNK_SIZE,), "dtype": float}
    target, _ = (zarr.create_array(os.path.abspath(x), **options) for x in ("target", "other"))
    got = [count_checkpoints(client, name) for name in ("TARGET", "OTHER")]
exit_with_verdict([CHUNK_COUNT, 0], got)
