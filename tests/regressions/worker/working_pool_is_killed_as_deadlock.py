# marks: slow
"""A task whose process pool waits for an external program is killed after 12 s, and runs again.

An earlier task has read a Zarr array, which leaves a thread in the executor. The program stands for
`gdalwarp`. With --control, the earlier task reads no Zarr array.
"""

import multiprocessing
import subprocess
import sys
import tempfile
from pathlib import Path

import zarr

import caravel


def read_tile_count(path, uses_zarr):
    return int(zarr.open_array(path)[0]) if uses_zarr else 2


def convert_tile(log_path):
    subprocess.run(["sh", "-c", 'echo started >> "$0"; sleep 17', log_path], check=True)


def convert_tiles(tile_count, log_path):
    with multiprocessing.get_context("fork").Pool(2) as pool:
        pool.map(convert_tile, [log_path] * tile_count)


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(1, 1) as cluster,
        cluster.connect() as client,
    ):
        path, log_path = f"{directory}/count.zarr", f"{directory}/conversions.log"
        zarr.create_array(path, shape=(1,), dtype="i4")[0] = 2
        tile_count = caravel.task(read_tile_count).bind(path, "--control" not in sys.argv)
        client.submit(caravel.task(convert_tiles).bind(tile_count, log_path)).result(timeout=120)
        actual = len(Path(log_path).read_text().splitlines())
    print(f"expected 2 conversions, got {actual}")
    return int(actual != 2)


if __name__ == "__main__":
    sys.exit(main())
