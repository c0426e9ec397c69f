# known-issue: N153
# marks: slow intermittent
"""A fold over outputs of 60 kB writes nearly all of them to disk (WRK21: a fold spills nothing).

Consumed outputs of at most 64 KiB stayed until the run ended in 0.4.0, so the spill directory
grew with the length of the run. With --control the outputs have 70 kB.
"""

import time

from _nodes import list_workers
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, exit_with_verdict

import caravel

TILE_SIZE = 70_000 if IS_CONTROL else 60_000
TILE_COUNT = 1200


@caravel.task
def load_tile(index):
    return index.to_bytes(4, "big") * (TILE_SIZE // 4)


@caravel.task
def add_tile(total, tile):
    return tile


def main():
    with (
        caravel.LocalCluster(workers=1, slots=2, shards=1, memory_limit=64 * MIB) as cluster,
        cluster.connect() as client,
    ):
        spill_directory = list_workers(cluster)[0].directory / "spill"
        total = load_tile.bind(0)
        for index in range(1, TILE_COUNT):
            total = add_tile.bind(total, load_tile.bind(index))
        run = client.submit(total)
        max_file_count, deadline = 0, time.monotonic() + 2 * HANG_TIMEOUT_S
        while not run.get_status().is_final and time.monotonic() < deadline:
            max_file_count = max(max_file_count, len(list(spill_directory.glob("*"))))
            time.sleep(0.2)
        assert len(run.result(HANG_TIMEOUT_S)) == TILE_SIZE
    exit_with_verdict("0 spill files", f"{max_file_count} spill files")


if __name__ == "__main__":
    main()
