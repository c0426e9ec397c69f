# requires: root unshare ip
# marks: slow
"""A completed run keeps the stored intermediates that it took from a failed run through `reuse=`.

Its only output is a number, and the failed run is deleted.
--control: `retry` instead, whose completion releases them.
"""

import contextlib
import sys
import tempfile
from pathlib import Path

import numpy as np
from _namespaces import enter_namespaces, list_free_mib, start_cluster_on_disks
from _stored_values import StoredValue
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, report_outcome, wait_until

import caravel


@caravel.task
def load_tile(index):
    return StoredValue(np.ma.masked_equal(np.full(2 * MIB, index, np.uint8), 7))


@caravel.task
def count_pixels(tile):
    return tile.size


@caravel.task(retries=0)
def read_scale(path, pixel_counts):
    return sum(pixel_counts) * int(path.read_text())


def main():
    enter_namespaces()
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster_on_disks([1024 * MIB] * 3, workers=1, slots=1, shards=1) as (cluster, disks),
        cluster.connect() as client,
    ):
        (path := Path(directory, "scale")).write_text("invalid")
        scale = read_scale.bind(path, count_pixels.map(load_tile.map(range(25))))
        failed_run = client.submit(scale)
        assert failed_run.wait(HANG_TIMEOUT_S).value == "failed"
        path.write_text("1")
        (failed_run.retry() if IS_CONTROL else client.submit(scale, reuse=failed_run)).result(
            HANG_TIMEOUT_S
        )
        failed_run.delete()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: min(list_free_mib(disks)) > 1000)
        print(f"free_mib={(free_mib := list_free_mib(disks))}")
    return report_outcome("is_released=True", f"is_released={min(free_mib) > 1000}")


if __name__ == "__main__":
    sys.exit(main())
