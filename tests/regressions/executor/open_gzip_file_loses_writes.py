"""WRK16: a Python file that a task leaves open must be flushed when the task ends.

A task writes through a `gzip.open(path, "ab")` file that `functools.cache` keeps open. The executor
flushes only three types of the `io` module, so the data stays in the compressor, and is lost when
the executor is killed at the end of the run.

With --control, the file is opened in text mode, whose wrapper is one of those types.
"""

import functools
import gzip
import tempfile
import zlib
from pathlib import Path

from _support import IS_CONTROL, exit_with_verdict, start_cluster

import caravel

ROW = "field,area\n"


@functools.cache
def get_output_file(path):
    return gzip.open(path, "at" if IS_CONTROL else "ab")


@caravel.task
def append_row(path):
    get_output_file(path).write(ROW if IS_CONTROL else ROW.encode())


def main():
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "rows.csv.gz")
        with start_cluster() as cluster, cluster.connect() as client:
            client.submit(append_row.bind(path)).result(timeout=60)
            # A flush writes no trailer, so this accepts a stream without one.
            text = zlib.decompressobj(wbits=31).decompress(path.read_bytes()).decode()
    exit_with_verdict(ROW, text)


if __name__ == "__main__":
    main()
