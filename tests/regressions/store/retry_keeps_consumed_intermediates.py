# requires: root unshare ip
# marks: slow
# case: --retry
# case: --reuse
"""A retry whose outputs fit the store never ends, because it keeps consumed intermediates (P1).

The failed run is deleted, so there is nothing else to delete. 0.4.0 completes this retry.
--reuse: the graph is submitted again with `reuse=`.
--control: the first run does not fail.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np
from _namespaces import enter_namespaces, list_free_mib, start_cluster_on_disks
from _stored_values import StoredValue
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, describe_call, report_outcome

import caravel

DISK_SIZE = 1024 * MIB
TILE_SIZE = 4 * MIB
SAMPLE_COUNT = 200
MAP_COUNT = 228  # 89% of a disk.


@caravel.task
def load_tile(index):
    return StoredValue(np.ma.masked_equal(np.full(TILE_SIZE // 2, index, np.uint8), 7))


@caravel.task
def count_pixels(tile):
    return tile.size


@caravel.task(retries=0)
def read_scale(path, pixel_counts):
    return sum(pixel_counts) * int(path.read_text())


@caravel.task
def render_map(index, scale):
    return np.full(TILE_SIZE, index, np.uint8)


def main():
    enter_namespaces()
    options = {"workers": 2, "slots": 1, "shards": 1, "memory_limit": 1024 * MIB}
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster_on_disks([DISK_SIZE] * 3, **options) as (cluster, disks),
        cluster.connect() as client,
    ):
        (path := Path(directory, "scale")).write_text("1" if IS_CONTROL else "invalid")
        scale = read_scale.bind(path, count_pixels.map(load_tile.map(range(SAMPLE_COUNT))))
        run = client.submit(maps := [render_map.bind(index, scale) for index in range(MAP_COUNT)])
        if not IS_CONTROL:
            assert run.wait(HANG_TIMEOUT_S).value == "failed"
            path.write_text("1")
            failed_run = run
            run = client.submit(maps, reuse=run) if "--reuse" in sys.argv else run.retry()
            failed_run.delete()
        outcome = describe_call(lambda: run.wait(HANG_TIMEOUT_S).value)
        print(f"free_mib={list_free_mib(disks)} stall_reason={run.get_info().stall_reason}")
    return report_outcome("result='completed'", outcome)


if __name__ == "__main__":
    sys.exit(main())
