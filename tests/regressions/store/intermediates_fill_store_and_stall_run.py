# requires: root
# marks: slow
"""A run whose tiles have an unverified type fills the store's disk, and never ends.

Each such intermediate output is uploaded, and kept until the run is deleted. 0.4.0 completes the
run. Needs root and `affine`. With `--control`, the transform is a plain tuple.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from _stored_values import StoredValue
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, describe_call, report_outcome
from affine import Affine

import caravel

TILE_COUNT, TILE_SIZE, DISK_SIZE = 100, 4 << 20, 768 << 20


@caravel.task
def load_tile(index):
    transform = Affine.translation(index, 0)
    pixels = np.full(TILE_SIZE, index, np.uint8)
    return (pixels, transform) if IS_CONTROL else StoredValue((pixels, transform))


@caravel.task
def find_maximum(tile):
    return int(tile[0].max())


def main():
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
    with tempfile.TemporaryDirectory() as path:
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "disk", path], check=True
        )
        try:
            options = {"workers": 2, "slots": 2, "memory_limit": 256 * MIB}
            with (
                caravel.LocalCluster(directory=Path(path, "cluster"), **options) as cluster,
                cluster.connect() as client,
            ):
                maxima = find_maximum.map(load_tile.map(range(TILE_COUNT)))
                run = client.submit(caravel.task(sum).bind(maxima))
                outcome = describe_call(lambda: run.result(HANG_TIMEOUT_S))
                print(f"used_mib={shutil.disk_usage(path).used >> 20}", run.get_info().stall_reason)
        finally:
            subprocess.run(["umount", "--lazy", path], check=True)
    return report_outcome(f"result={sum(range(TILE_COUNT))}", outcome)


if __name__ == "__main__":
    sys.exit(main())
