# shared-cluster: 1
"""A thread-safe object arrives torn if its lock is a class attribute that a helper acquires.

`__getstate__` copies the list under that lock, through another method, so
`pickle.dumps` always gives a consistent state. The control has no writing thread.
"""

import functools
import threading
import time

from _support import IS_CONTROL, exit_with_verdict, run_task, start_value_client


class Tile:
    def __init__(self, index):
        self.index = index


def synchronize_method(method):
    @functools.wraps(method)
    def call_with_lock(self):
        with self.lock:
            return method(self)

    return call_with_lock


class Catalog:
    lock = threading.Lock()

    def __init__(self):
        self.tiles = [Tile(index) for index in range(2000)]
        self.tile_count = len(self.tiles)

    @synchronize_method
    def add_tile(self):
        self.tiles.append(Tile(self.tile_count))
        self.tile_count += 1

    @synchronize_method
    def copy_state(self):
        return {"tiles": list(self.tiles), "tile_count": self.tile_count}

    def __getstate__(self):
        return self.copy_state()


def is_consistent(catalog):
    return len(catalog.tiles) == catalog.tile_count


def add_tiles():
    while not IS_CONTROL and not stop_event.is_set():
        catalog.add_tile()
        time.sleep(0.001)


catalog, stop_event = Catalog(), threading.Event()
with start_value_client() as client:
    (thread := threading.Thread(target=add_tiles)).start()
    outcomes = [run_task(client, is_consistent, catalog) for _ in range(20)]
    stop_event.set()
    thread.join()
exit_with_verdict([], [item for item in outcomes if item is not True])
