"""One write of a part of a Zarr chunk makes the client compute the successors of all writes.

0.4.0 runs the 16 calls on workers, in parallel. With --control, the region ends at a chunk's end.
"""

import os
import sys
import tempfile

import dask
import dask.array as da
import zarr

import caravel


def read_process_id(block):
    return os.getpid()


def main():
    length = 160 if "--control" in sys.argv else 155
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(2, 2) as cluster,
        cluster.connect() as client,
    ):
        target = zarr.create_array(f"{directory}/rain.zarr", shape=(365,), chunks=(10,), dtype="f8")
        source = da.ones(length, chunks=10)
        options = {"lock": False, "compute": False, "return_stored": True}
        stored = da.store(source, target, regions=(slice(0, length),), **options)
        calls = map(dask.delayed(read_process_id), stored.to_delayed())
        actual = dask.compute(*calls, scheduler=client.get).count(os.getpid())
    print(f"expected at most 1 of 16 calls in the client, got {actual}")
    return int(actual > 1)


if __name__ == "__main__":
    sys.exit(main())
