"""WRK16, P2: a file that a task leaves open must be flushed when the task ends.

Short tasks append a row through a file that `functools.cache` keeps open, and each has a successor
that reads the file. An executor flushes only after the last task of a batch. If a later task of the
batch is slow, the earlier ones commit unflushed, and their successors miss their rows.

With --control, the tasks have a `timeout`, which excludes them from batches.
"""

import functools
import tempfile
import time
from pathlib import Path

from _support import IS_CONTROL, exit_with_verdict, get_run_outcome, start_cluster

import caravel

ROW_COUNT = 600


@functools.cache
def get_output_file(path):
    return open(path, "a")


@caravel.task(timeout=60 if IS_CONTROL else None)
def append_row(path, index):
    get_output_file(path).write(f"{index}\n")
    if index % 100 == 99:
        time.sleep(1)
    return index


@caravel.task
def is_row_missing(path, index):
    return str(index) not in Path(path).read_text().split()


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(slots=4) as cluster,
        cluster.connect() as client,
    ):
        path = str(Path(directory, "rows.csv"))
        rows = [append_row.bind(path, index) for index in range(ROW_COUNT)]
        missing_count = caravel.task(sum).bind([is_row_missing.bind(path, row) for row in rows])
        outcome = get_run_outcome(client.submit(missing_count))
    exit_with_verdict("0 missing rows", f"{outcome} missing rows")


if __name__ == "__main__":
    main()
