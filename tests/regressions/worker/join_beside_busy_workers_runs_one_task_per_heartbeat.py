# case:
# case: --large
# marks: slow
"""A join's loads execute one per heartbeat on an idle worker, while the other workers are busy (WRK21).

The default has outputs of 60 kB, and passes on 0.4.0. `--large` has tiles of 2 MB.
--control: the pool has only the idle worker.
"""

import sys
import time

from _support import IS_CONTROL, exit_with_verdict, start_cluster, wait_until

import caravel

TIMEOUT_S = 45
SLOT_COUNT = 8
BUSY_WORKER_COUNT = 0 if IS_CONTROL else 4
COUNT, SIZE, DURATION_S = (400, 2_000_000, 0.2) if "--large" in sys.argv else (2000, 60_000, 0.05)


@caravel.task(cpus=SLOT_COUNT, preemptible=False)
def train_model(index):
    time.sleep(300)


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
    start_time = time.monotonic()
    run = client.submit(count_tiles.bind(load_tile.map(range(COUNT))))
    next_report_s = 10
    while not run.get_status().is_final and time.monotonic() - start_time < TIMEOUT_S:
        time.sleep(0.2)
        if time.monotonic() - start_time > next_report_s:
            print(f"after {next_report_s} s: committed_count={run.get_info().committed_count}")
            next_report_s += 10
    print(f"duration_s={time.monotonic() - start_time:.1f}")
    outcome = run.result() if run.get_status().is_final else f"running after {TIMEOUT_S} s"
exit_with_verdict(COUNT, outcome)
