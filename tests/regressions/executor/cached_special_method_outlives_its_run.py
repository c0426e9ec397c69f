"""The results of a `functools.cache` on `__getitem__` or `__call__` reach later runs (VAL3).

The file changes between the runs. With --control the cached method has an ordinary name.
"""

import functools
import pathlib
import tempfile

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


class Catalog:
    @functools.cache
    def __getitem__(self, path):
        return path.read_text()

    @functools.cache
    def read_entry(self, path):
        return path.read_text()


CATALOG = Catalog()


@caravel.task
def read_version(path):
    return CATALOG.read_entry(path) if IS_CONTROL else CATALOG[path]


if __name__ == "__main__":
    expected, got = ["monday", "tuesday", "wednesday"], []
    with (
        tempfile.TemporaryDirectory() as directory,
        start_value_cluster(slot_count=1) as cluster,
        cluster.connect() as client,
    ):
        path = pathlib.Path(directory, "version.txt")
        for version in expected:
            path.write_text(version)
            got.append(client.submit(read_version.bind(path)).result(TIMEOUT_S))
    exit_with_verdict(expected, got)
