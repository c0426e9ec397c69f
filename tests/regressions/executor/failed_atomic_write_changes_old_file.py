# requires: root strace
"""EFF1: after an exception of `write_atomically`, `path` must be unchanged.

A task replaces a shapefile, and the `fsync` of the new main file fails with ENOSPC, as it does on a
full NFS volume. strace injects that error. By then the old `.prj` is removed and the new `.dbf` and
`.shx` are in place, so the old geometries are read with the new attributes and without a CRS.

With --control, the first `fsync` fails instead, and the old file has no `.prj` to remove.
It needs strace, and the permission to attach it.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

import geopandas as gpd
import shapely
from _support import IS_CONTROL, exit_with_verdict, get_run_outcome, start_cluster, wait_until

import caravel


def write_fields(path, crop, x, crs):
    gpd.GeoDataFrame({"crop": [crop]}, geometry=[shapely.Point(x, 0)], crs=crs).to_file(path)


def describe_fields(path):
    fields = gpd.read_file(path)
    return fields.crop[0], float(fields.geometry.x[0]), fields.crs and fields.crs.to_epsg()


@caravel.task(retries=0)
def replace_fields(path):
    with caravel.write_atomically(path) as temporary_path:
        write_fields(temporary_path, "rice", 2.0, None)
        file_count = len(list(temporary_path.parent.iterdir()))
        path.with_name(f"executor-{os.getpid()}-{file_count}").touch()
        while not path.with_name("gate").exists():
            time.sleep(0.02)


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster() as cluster,
        cluster.connect() as client,
    ):
        path = Path(directory, "fields.shp")
        write_fields(path, "wheat", 1.0, None if IS_CONTROL else 4326)
        expected = describe_fields(path)
        run = client.submit(replace_fields.bind(path))
        wait_until(lambda: list(Path(directory).glob("executor-*")))
        _, pid, file_count = next(Path(directory).glob("executor-*")).name.split("-")
        injection = f"inject=fsync:error=ENOSPC:when={1 if IS_CONTROL else file_count}"
        command = ["strace", "-qq", "-o", os.devnull, "-e", "trace=fsync", "-e", injection]
        with subprocess.Popen([*command, "-p", pid]) as tracer:
            try:
                wait_until(lambda: "TracerPid:\t0" not in Path(f"/proc/{pid}/status").read_text())
                Path(directory, "gate").touch()
                print(get_run_outcome(run))
            finally:
                tracer.terminate()
        got = describe_fields(path)
    exit_with_verdict(expected, got)


if __name__ == "__main__":
    main()
