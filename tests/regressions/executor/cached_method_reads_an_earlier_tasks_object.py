"""A `functools.cache` around a bound method or closure reads an earlier task's state (VAL1, VAL3).

Every call has other arguments, so no result comes from the cache.
With --control the method has no cache.
"""

import functools

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


class TileReader:
    def __init__(self):
        self.scene = None
        self.read_tile = self._read_tile if IS_CONTROL else functools.cache(self._read_tile)

    def _read_tile(self, index):
        return f"{self.scene}/{index}"

    @caravel.task
    def process_tile(self, scene, index):
        self.scene = scene
        return self.read_tile(index)


if __name__ == "__main__":
    reader, scenes = TileReader(), ["north", "south", "east", "west"]
    nodes = reader.process_tile.map(scenes, range(4))
    with start_value_cluster(slot_count=1) as cluster, cluster.connect() as client:
        got = client.submit(nodes).result(TIMEOUT_S)
    print("run_sequential:", caravel.run_sequential(nodes))
    exit_with_verdict(list(map(reader.process_tile, scenes, range(4))), got)
