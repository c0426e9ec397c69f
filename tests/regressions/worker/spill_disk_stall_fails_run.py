# case:
# case: --shared
# requires: root unshare mkfs.ext4 fsfreeze
# marks: slow
"""A run fails because its worker's disk did not answer for 35 s. 0.4.0 waits, and completes it.

`fsfreeze` suspends the writes of the only worker's scratch disk, as for a volume snapshot. The disk
has room, and is healthy afterwards (WRK20).
--shared: two workers have that disk.
--control: the disk stalls for 10 s.
"""

import sys
import time

from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict, get_run_outcome, wait_until
from _worker_disks import MIB, enter_mount_namespace, freeze_disk, start_worker_on_disk

import caravel

WORKER_COUNT = 2 if "--shared" in sys.argv else 1
TILE_COUNT = 40
TILE_SIZE = 10 * MIB
STALL_DURATION_S = 10 if IS_CONTROL else 35


@caravel.task
def load_tile(index):
    return bytes([index]) * TILE_SIZE


@caravel.task
def measure_tiles(tiles):
    return sum(map(len, tiles))


if __name__ == "__main__":
    enter_mount_namespace()
    with (
        caravel.LocalCluster(workers=0, shards=1) as cluster,
        cluster.connect() as client,
        start_worker_on_disk(cluster, WORKER_COUNT) as disk,
    ):
        client.submit(measure_tiles.bind([])).result(HANG_TIMEOUT_S)
        wait_until(lambda: len(list(disk.glob("scratch*"))) == WORKER_COUNT)
        time.sleep(2)
        with freeze_disk(disk):
            run = client.submit(measure_tiles.bind(load_tile.map(range(TILE_COUNT))))
            time.sleep(STALL_DURATION_S)
        outcome = get_run_outcome(run)
    exit_with_verdict(TILE_COUNT * TILE_SIZE, outcome)
