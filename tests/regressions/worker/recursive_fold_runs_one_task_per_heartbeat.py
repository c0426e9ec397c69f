# case:
# case: --large
# marks: slow
"""A recursive fold executes one load per heartbeat.

Each level returns the fold of the earlier days, plus the tiles of its own day. The loads of the
outer levels are ready first, fill the memory budget, and are read last.
The default has outputs of 60 kB, and passes on 0.4.0. `--large` has tiles of 2 MB.
--control: the same fold as one returned graph.
"""

import sys
import time

from _serial_tasks import exit_with_concurrency_verdict
from _support import HANG_TIMEOUT_S, IS_CONTROL, start_cluster, wait_for_run

import caravel

DAY_COUNT = 40
TILE_COUNT, SIZE, DURATION_S = (8, 2_000_000, 0.2) if "--large" in sys.argv else (50, 60_000, 0.05)


@caravel.task
def count_days():
    return DAY_COUNT


@caravel.task
def load_tile(day, index):
    time.sleep(DURATION_S)
    return bytes([day, index]) + bytes(SIZE)


@caravel.task
def add_tiles(total, tiles):
    return total + len(tiles)


def add_day(total, day):
    return add_tiles.bind(total, [load_tile.bind(day, index) for index in range(TILE_COUNT)])


@caravel.task
def fold_days(day_count):
    if IS_CONTROL:
        total = 0
        for day in range(day_count):
            total = add_day(total, day)
        return total
    return add_day(fold_days.bind(day_count - 1), day_count - 1) if day_count else 0


with start_cluster(slots=8, memory_limit=64 * 2**20) as cluster, cluster.connect() as client:
    run = client.submit(fold_days.bind(count_days.bind()))
    wait_for_run(run)
    assert run.result(HANG_TIMEOUT_S) == DAY_COUNT * TILE_COUNT
    exit_with_concurrency_verdict(run, "load_tile", DAY_COUNT * TILE_COUNT)
