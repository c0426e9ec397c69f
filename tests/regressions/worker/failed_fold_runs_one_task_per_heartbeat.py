# case:
# case: --small
# case: --large
# marks: slow
"""With `finish_branches`, one failed tile slows the other loads of a fold to one per heartbeat.

The readers of the other tiles depend on the failed task, so their outputs fill the memory budget
and are never released. The default has returned graphs, `--small` has outputs of 60 kB, and
`--large` a plain fold of 2 MB tiles. 0.4.0 passes the first two.
--control: no tile fails.
"""

import sys
import time

from _serial_tasks import exit_with_concurrency_verdict
from _support import IS_CONTROL, start_cluster, wait_for_run

import caravel

FAILING_INDEX = None if IS_CONTROL else 3


@caravel.task(retries=0)
def load_tile(index, size, duration_s):
    if index == FAILING_INDEX:
        raise ValueError("the tile is corrupt")
    time.sleep(duration_s)
    return index.to_bytes(4, "little") + bytes(size)


@caravel.task
def plan_tile(index, size, duration_s):
    return load_tile.bind(index, size, duration_s)


@caravel.task
def add_tile(total, tile):
    return total + len(tile)


if "--small" in sys.argv:
    tiles = [load_tile.bind(index, 60_000, 0.05) for index in range(1500)]
else:
    function = load_tile if "--large" in sys.argv else plan_tile
    tiles = [function.bind(index, 2_000_000, 0.2) for index in range(300)]
total = 0
for tile in tiles:
    total = add_tile.bind(total, tile)

with start_cluster(slots=8, memory_limit=64 * 2**20) as cluster, cluster.connect() as client:
    run = client.submit(total, finish_branches=True)
    assert wait_for_run(run).is_final
    exit_with_concurrency_verdict(run, "load_tile", len(tiles) - (not IS_CONTROL))
