"""Without a fault, `da.store(lock=False)` writes each chunk several times to a counting target.

The control's target does not count its writes.
"""

import pathlib

import dask
import dask.array as da
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster


class CatalogWriter:
    def __init__(self, path):
        self.path, self.write_count = path, 0

    def __setitem__(self, window, block):
        if not IS_CONTROL:
            self.write_count += 1
        with open(self.path, "a") as file:
            file.write(f"{window} {block.sum()}\n")


def count_written_rows(path, scheduler):
    da.store(da.ones((8, 8), chunks=4), CatalogWriter(path), lock=False, scheduler=scheduler)
    return len(pathlib.Path(path).read_text().splitlines())


with start_value_cluster() as cluster, cluster.connect() as client:
    expected = count_written_rows("expected.txt", dask.get)
    got = describe_outcome(lambda: count_written_rows("got.txt", client.get))
exit_with_verdict(expected, got)
