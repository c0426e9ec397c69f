# requires: root unshare mkfs.ext4 fsfreeze
# marks: slow
"""A worker never notices its hung disk if a run with spill files ends first (P1, WRK12, CLI10).

Removals have no timeout, and four of them occupy all disk threads. Later operations stay queued,
where their timeout does not count down. So the worker keeps its tasks beside an idle, healthy one.
--control: the first run ends, and its files are removed, before the disk hangs.
"""

import tempfile
import time
from pathlib import Path

from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict, get_run_outcome, wait_until
from _worker_disks import (
    MIB,
    count_spill_files,
    enter_mount_namespace,
    freeze_disk,
    start_worker_on_disk,
)

import caravel

MOSAIC_COUNT = 8
MOSAIC_SIZE = 70 * MIB  # Above the memory limit of the worker on the hung disk.


@caravel.task
def load_tile(size, index):
    time.sleep(0.2)
    return bytes([index]) * size


@caravel.task
def measure_tiles(tiles, gate=None):
    if gate:
        gate.with_name("started").touch()
        wait_until(gate.exists)
    return sum(map(len, tiles))


if __name__ == "__main__":
    enter_mount_namespace()
    with (
        tempfile.TemporaryDirectory() as path,
        caravel.LocalCluster(workers=0, shards=1) as cluster,
        cluster.connect() as client,
        start_worker_on_disk(cluster) as disk,
    ):
        gate = Path(path, "gate")
        tiles = [load_tile.bind(10 * MIB, index) for index in range(16)]
        first_run = client.submit(measure_tiles.bind(tiles, gate))
        wait_until(gate.with_name("started").exists)
        cluster.add_worker(slots=2, memory_limit=1024 * MIB)
        if IS_CONTROL:
            gate.touch()
            wait_until(lambda: not count_spill_files(disk))
        with freeze_disk(disk):
            gate.touch()
            first_run.result(HANG_TIMEOUT_S)
            time.sleep(3)
            mosaics = [load_tile.bind(MOSAIC_SIZE, index) for index in range(MOSAIC_COUNT)]
            run = client.submit([measure_tiles.bind([mosaic]) for mosaic in mosaics])
            outcome = get_run_outcome(run)
            for task in run.list_running_tasks():
                print(f"{task.name} has run on {task.worker_name} for {task.elapsed_s:.0f} s")
    exit_with_verdict([MOSAIC_SIZE] * MOSAIC_COUNT, outcome)
