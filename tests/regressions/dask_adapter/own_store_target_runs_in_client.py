# known-issue: N285
"""`da.store(lock=False)` into a stateless tile writer makes every write in the client, serially.

0.4.0 writes on workers, in parallel. With --control, the graph is passed to `submit`.
"""

import os
import sys
import tempfile
from pathlib import Path

import dask.array as da

import caravel


class TileWriter:
    def __init__(self, directory):
        self.directory = directory

    def __setitem__(self, index, tile):
        Path(self.directory, f"{index[0].start}.txt").write_text(str(os.getpid()))


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(2, 2) as cluster,
        cluster.connect() as client,
    ):
        writes = da.store(da.ones(16, chunks=1), TileWriter(directory), lock=False, compute=False)
        if "--control" in sys.argv:
            client.submit(writes).result(timeout=60)
        else:
            writes.compute(scheduler=client.get)
        actual = [int(path.read_text()) for path in Path(directory).iterdir()].count(os.getpid())
    print(f"expected 0 of 16 writes in the client, got {actual}")
    return int(actual != 0)


if __name__ == "__main__":
    sys.exit(main())
