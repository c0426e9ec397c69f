"""A submitted graph with one write to each of two different Zarr arrays fails as an overlap.

Each write covers a part of one chunk. 0.4.0 is right. With --control, each covers the whole chunk.
"""

import sys
import tempfile

import dask.array as da
import zarr
from dask import delayed

import caravel


def main():
    length = 4 if "--control" in sys.argv else 3
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(1, 1) as cluster,
        cluster.connect() as client,
    ):
        paths = f"{directory}/rain.zarr", f"{directory}/snow.zarr"
        arrays = [zarr.create_array(path, shape=(8,), chunks=(4,), dtype="i4") for path in paths]
        sources, targets = [da.ones(length)] * 2, list(map(delayed(zarr.open), paths))
        writes = da.store(sources, targets, regions=(slice(0, length),), lock=False, compute=False)
        try:
            client.submit(writes).result(timeout=60)
            actual = [int(array[:].sum()) for array in arrays]
        except caravel.CaravelError as error:
            actual = str(error).splitlines()[0]
    print(f"expected sums {[length] * 2}, got {actual}")
    return int(actual != [length] * 2)


if __name__ == "__main__":
    sys.exit(main())
