# requires: root unshare ip
# marks: slow
"""A run whose outputs fit the store never ends, because its consumed intermediates fill it (P1).

Unverified outputs may take half of the spare space, and stay until the run completes, also after
their last reader has committed. There is no other run to delete. 0.4.0 completes this run.
--control: the intermediate tiles are plain arrays.
"""

import sys

import numpy as np
from _namespaces import enter_namespaces, list_free_mib, start_cluster_on_disks
from _stored_values import StoredValue
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, describe_call, report_outcome

import caravel

DISK_SIZE = 1024 * MIB
TILE_SIZE = 4 * MIB
SAMPLE_COUNT = 150
MAP_COUNT = 228  # 89% of a disk.


@caravel.task
def load_tile(index):
    tile = np.full(TILE_SIZE // 2, index, np.uint8)
    return tile if IS_CONTROL else StoredValue(np.ma.masked_equal(tile, 7))


@caravel.task
def count_pixels(tile):
    return tile.size


@caravel.task
def render_map(index, pixel_count):
    return np.full(TILE_SIZE, index, np.uint8)


def main():
    enter_namespaces()
    options = {"workers": 2, "slots": 1, "shards": 1, "memory_limit": 1024 * MIB}
    with (
        start_cluster_on_disks([DISK_SIZE] * 3, **options) as (cluster, disks),
        cluster.connect() as client,
    ):
        pixel_count = caravel.task(sum).bind(count_pixels.map(load_tile.map(range(SAMPLE_COUNT))))
        run = client.submit([render_map.bind(index, pixel_count) for index in range(MAP_COUNT)])
        outcome = describe_call(lambda: run.wait(HANG_TIMEOUT_S).value)
        print(f"free_mib={list_free_mib(disks)} stall_reason={run.get_info().stall_reason}")
    return report_outcome("result='completed'", outcome)


if __name__ == "__main__":
    sys.exit(main())
