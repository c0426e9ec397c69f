# case:
# case: --large
# marks: slow
"""A join's loads execute one per heartbeat on an idle worker, while the other workers are busy (WRK21).

The default has outputs of 60 kB, and passes on 0.4.0. `--large` has tiles of 2 MB.
--control: the pool has only the idle worker.
"""

import sys
import time

from _serial_tasks import exit_with_concurrency_verdict
from _support import HANG_TIMEOUT_S, IS_CONTROL, start_cluster, wait_for_run, wait_until

import caravel

SLOT_COUNT = 8
BUSY_WORKER_COUNT = 0 if IS_CONTROL else 4
COUNT, SIZE, DURATION_S = (400, 2_000_000, 0.2) if "--large" in sys.argv else (2000, 60_000, 0.05)


@caravel.task(cpus=SLOT_COUNT, preemptible=False)
def train_model(index):
    time.sleep(3600)


@caravel.task
def load_tile(index):
    time.sleep(DURATION_S)
    return index.to_bytes(4, "little") + bytes(SIZE)


@caravel.task
def count_tiles(tiles):
    return len(tiles)


with (
    start_cluster(BUSY_WORKER_COUNT + 1, SLOT_COUNT, 32 * 2**20) as cluster,
    cluster.connect() as client,
):
    if BUSY_WORKER_COUNT:
        long_run = client.submit(train_model.map(range(BUSY_WORKER_COUNT)))
        wait_until(lambda: len(long_run.list_running_tasks()) == BUSY_WORKER_COUNT)
    run = client.submit(count_tiles.bind(load_tile.map(range(COUNT))))
    wait_for_run(run)
    assert run.result(HANG_TIMEOUT_S) == COUNT
    exit_with_concurrency_verdict(run, "load_tile", COUNT)
