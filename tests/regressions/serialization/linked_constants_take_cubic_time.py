# shared-cluster: 2
"""A task that returns one of 1,000 global objects with a common list does not finish.

Each constant's digest walks all constants' children again.
With `--control`, the objects do not refer to the list.
"""

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


class Tile:
    def __init__(self, index, siblings):
        self.index, self.siblings = index, siblings


TILES = []
for index in range(1000):
    TILES.append(Tile(index, None if IS_CONTROL else TILES))


@caravel.task
def select_tile(index):
    return TILES[index]


@caravel.task
def read_index(tile):
    return tile.index


if __name__ == "__main__":
    with start_value_cluster() as cluster, cluster.connect() as client:
        run = client.submit(read_index.bind(select_tile.bind(7)))
        got = describe_outcome(lambda: run.result(TIMEOUT_S))
    exit_with_verdict(7, got)
