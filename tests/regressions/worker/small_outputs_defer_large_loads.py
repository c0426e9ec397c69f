# marks: slow
"""A fold over large tiles and small records executes one tile per heartbeat (WRK21).

Tasks with small outputs never wait, so they run ahead of the fold and fill the memory budget, which
counts them. The tiles then wait for the frontier. 0.4.0 passes.
--control: the records have 100 bytes.
"""

import time

from _serial_tasks import exit_with_concurrency_verdict
from _support import HANG_TIMEOUT_S, IS_CONTROL, start_cluster, wait_for_run

import caravel

TILE_COUNT, RECORD_COUNT = 250, 8
RECORD_SIZE = 100 if IS_CONTROL else 60_000


@caravel.task
def load_tile(index):
    time.sleep(0.3)
    return index.to_bytes(4, "little") + bytes(2_000_000)


@caravel.task
def load_record(index, record_index):
    time.sleep(0.002)
    return bytes([index, record_index]) + bytes(RECORD_SIZE)


@caravel.task
def add_tile(total, tile, records):
    time.sleep(0.06)
    return total + 1


total = 0
for index in range(TILE_COUNT):
    records = [load_record.bind(index, record_index) for record_index in range(RECORD_COUNT)]
    total = add_tile.bind(total, load_tile.bind(index), records)

with start_cluster(slots=8, memory_limit=32 * 2**20) as cluster, cluster.connect() as client:
    run = client.submit(total)
    wait_for_run(run)
    assert run.result(HANG_TIMEOUT_S) == TILE_COUNT
    exit_with_concurrency_verdict(run, "load_tile", TILE_COUNT)
