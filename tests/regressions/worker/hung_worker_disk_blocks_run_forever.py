# marks: slow
"""One of three workers has a disk that hangs, and a run never ends (P1, WRK3, WRK12).

The worker's event loop and heartbeats continue, so it is never suspected and keeps its tasks.
Their `timeout` does not apply. The hang is injected with FIFOs at the paths of the first spill
files, whose `open` blocks as on a frozen file system or a hard NFS mount.
With --control the disk fails with an error instead, and the run completes on the other workers.
"""

import os
import time

from _nodes import list_workers
from _support import IS_CONTROL, MIB, exit_with_verdict, get_run_progress

import caravel

TILE_COUNT = 60
TILE_SIZE = 10 * MIB


@caravel.task(timeout=10)
def load_tile(index):
    time.sleep(0.05)
    return bytes([index]) * TILE_SIZE


@caravel.task(timeout=10)
def measure_tiles(tiles):
    return sum(map(len, tiles))


def main():
    with (
        caravel.LocalCluster(workers=3, slots=2, shards=1, memory_limit=64 * MIB) as cluster,
        cluster.connect() as client,
    ):
        spill_directory = list_workers(cluster)[0].directory / "spill"
        spill_directory.mkdir(parents=True, exist_ok=True)
        for file_number in range(1000):
            (os.mkdir if IS_CONTROL else os.mkfifo)(spill_directory / str(file_number))
        run = client.submit(measure_tiles.bind(load_tile.map(range(TILE_COUNT))))
        got = get_run_progress(run)
        print("stall_reason:", run.get_info().stall_reason)
        for task in run.list_running_tasks():
            print(f"{task.name} has run on {task.worker_name} for {task.elapsed_s:.0f} s")
    exit_with_verdict(TILE_COUNT * TILE_SIZE, got)


if __name__ == "__main__":
    main()
