# marks: slow
# shared-cluster: 1
"""An object arrives torn if its `__getstate__` copies a list under `with open(...)` and `flock`.

`pickle.dumps` always gives a consistent state. The fix of N604 takes `open` as no lock, so the live
list replaces the copy. The control has no writing thread.
"""

import fcntl
import os
import threading
import time

from _support import IS_CONTROL, exit_with_verdict, run_task, start_value_client


class Tile:
    def __init__(self, index):
        self.index = index


class Catalog:
    def __init__(self):
        self.lock_path = os.path.abspath("catalog.lock")
        self.tiles = [Tile(index) for index in range(2000)]
        self.tile_count = len(self.tiles)

    def add_tile(self):
        with open(self.lock_path, "a") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            self.tiles.append(Tile(self.tile_count))
            self.tile_count += 1

    def __getstate__(self):
        with open(self.lock_path, "a") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            return {"tiles": list(self.tiles), "tile_count": self.tile_count}


def is_consistent(catalog):
    return len(catalog.tiles) == catalog.tile_count


def add_tiles():
    while not IS_CONTROL and not stop_event.is_set():
        catalog.add_tile()
        time.sleep(0.001)


with start_value_client() as client:
    catalog, stop_event = Catalog(), threading.Event()
    (thread := threading.Thread(target=add_tiles)).start()
    outcomes = [run_task(client, is_consistent, catalog) for _ in range(20)]
    stop_event.set()
    thread.join()
exit_with_verdict([], [item for item in outcomes if item is not True])
