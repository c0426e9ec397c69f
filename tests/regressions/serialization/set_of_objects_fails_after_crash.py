"""VAL15, WRK1: an output's bytes must not depend on set order.

A task returns a set of tiles that hash by identity. Each tile's first attribute is the scene's
metadata, with over 128 objects. The sort key covers only those, so all keys are equal, the items
stay in the order of their addresses, and a recomputation differs.

With --control, the metadata has 10 entries. The worker still crashes.
"""

from _recomputation import run_with_crash
from _support import IS_CONTROL, exit_with_verdict

import caravel


class Tile:
    def __init__(self, metadata, index):
        self.metadata = metadata
        self.index = index


@caravel.task
def list_tiles(entry_count):
    metadata = {f"key_{index}": index for index in range(entry_count)}
    return {Tile(metadata, index) for index in range(50)}


if __name__ == "__main__":
    node = list_tiles.bind(10 if IS_CONTROL else 70)
    exit_with_verdict("completed", run_with_crash(node, node))
