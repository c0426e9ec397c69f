# shared-cluster: 1
"""`bind` pickles an object's live containers in place of the copies that `__getstate__` made.

`Catalog.__getstate__` copies its list under the lock that the writing thread holds too, so
`pickle.dumps` always gives a consistent state. The control has no writing thread.
"""

import threading
import time

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client

import caravel


class Tile:
    def __init__(self, index):
        self.index = index


class Catalog:
    def __init__(self):
        self.lock = threading.Lock()
        self.tiles = [Tile(index) for index in range(2000)]
        self.tile_count = len(self.tiles)

    def add_tile(self):
        with self.lock:
            self.tiles.append(Tile(self.tile_count))
            self.tile_count += 1

    def __getstate__(self):
        with self.lock:
            return {"tiles": list(self.tiles), "tile_count": self.tile_count}


@caravel.task
def is_consistent(catalog):
    return len(catalog.tiles) == catalog.tile_count


def add_tiles():
    while not IS_CONTROL and not stop_event.is_set():
        catalog.add_tile()
        time.sleep(0.001)


catalog, stop_event = Catalog(), threading.Event()
with start_value_client() as client:
    thread = threading.Thread(target=add_tiles)
    thread.start()
    outcomes = [
        describe_outcome(lambda: client.submit(is_consistent.bind(catalog)).result(timeout=60))
        for _ in range(20)
    ]
    stop_event.set()
    thread.join()
exit_with_verdict([], [item for item in outcomes if item is not True])
