# marks: slow
"""WRK21, DYN1: a fold such as `total = add.bind(total, load.bind(i))` must spill nothing.

Here `load` chooses a reader and returns its node. The tasks of returned graphs have higher indices
than their readers, so the leader's estimate of a sequential execution's memory never released their
outputs in 0.4.0. Backpressure then admitted all of them, and nearly every output was spilled.

With --control, `load` calls the reader directly.
"""

import time

import numpy as np
from _nodes import list_live_workers
from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict, start_cluster

import caravel

MIB = 2**20
TILE_COUNT = 150


@caravel.task
def read_tile(index):
    return np.ones(4 * MIB, np.uint8)


@caravel.task
def load(index):
    return read_tile(index) if IS_CONTROL else read_tile.bind(index)


@caravel.task
def add(total, tile):
    time.sleep(0.02)
    return total + tile


def main():
    total = load.bind(0)
    for index in range(1, TILE_COUNT):
        total = add.bind(total, load.bind(index))
    with start_cluster(slots=2, memory_limit=64 * MIB) as cluster, cluster.connect() as client:
        (worker,) = list_live_workers(cluster)
        run, max_file_count = client.submit(total[0]), 0
        deadline = time.monotonic() + HANG_TIMEOUT_S
        while run.get_info().finished_at is None and time.monotonic() < deadline:
            max_file_count = max(max_file_count, len(list(worker.directory.glob("spill/*"))))
            time.sleep(0.02)
        assert run.result(HANG_TIMEOUT_S) == TILE_COUNT
    exit_with_verdict("0 spill files", f"{max_file_count} spill files")


if __name__ == "__main__":
    main()
