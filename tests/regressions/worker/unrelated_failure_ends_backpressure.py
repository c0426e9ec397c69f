# requires: root unshare mkfs.ext4
# marks: slow
"""With `finish_branches`, one failed task makes an independent fold spill until its loads fail.

API7: all tasks that do not depend on a failure finish. WRK21: a fold spills nothing. After any
failure, the run's required size is the sum of all its outputs, so no load waits. 0.4.0 passes.
--control: the unrelated task succeeds.
"""

import time

from _support import IS_CONTROL, exit_with_verdict, wait_for_run
from _worker_disks import MIB, enter_mount_namespace, start_worker_on_disk

import caravel

TILE_COUNT = 300
TILE_SIZE = 4 * MIB
DISK_SIZE = 256 * MIB


@caravel.task(retries=0)
def read_metadata():
    if not IS_CONTROL:
        raise ValueError("the metadata is corrupt")


@caravel.task
def load_tile(index):
    return bytes([index % 256]) * TILE_SIZE


@caravel.task
def add_tile(total, tile):
    time.sleep(0.05)
    return total + len(tile)


if __name__ == "__main__":
    enter_mount_namespace()
    with (
        caravel.LocalCluster(workers=0, shards=1) as cluster,
        cluster.connect() as client,
        start_worker_on_disk(cluster, disk_size=DISK_SIZE),
    ):
        metadata, total = read_metadata.bind(), 0
        for index in range(TILE_COUNT):
            total = add_tile.bind(total, load_tile.bind(index))
        run = client.submit([metadata, total], finish_branches=True)
        wait_for_run(run)
        print({(item.task_name, item.failure.type_name) for item in run.list_failures()})
        outcome = run.get_partial_result()[1]
    exit_with_verdict(TILE_COUNT * TILE_SIZE, outcome)
