"""WRK16: a Python file that a task leaves open must be flushed when the task ends.

Each task appends one row through a lazily opened global file. From an executor's second task on,
the file has the descriptor number and the path of the previous task's file, and is not flushed.
The row of each executor's last task is lost, although the run completes.

With --control, each task opens another path.
"""

import tempfile
import time
from pathlib import Path

from _support import IS_CONTROL, exit_with_verdict, start_cluster

import caravel

TASK_COUNT = 8
output_file = None


def get_output_file(path):
    global output_file
    if output_file is None:
        output_file = open(path, "a")
    return output_file


@caravel.task
def append_row(path, index):
    time.sleep(0.05)
    get_output_file(path).write(f"{index}\n")
    return index


def main():
    with tempfile.TemporaryDirectory() as directory:
        names = [f"rows-{index if IS_CONTROL else 0}.csv" for index in range(TASK_COUNT)]
        paths = [str(Path(directory, name)) for name in names]
        with start_cluster(slots=2) as cluster, cluster.connect() as client:
            run = client.submit(append_row.map(paths, range(TASK_COUNT)))
            print("status:", run.wait(timeout=60).value)
            rows = [row for path in set(paths) for row in Path(path).read_text().split()]
    exit_with_verdict(list(range(TASK_COUNT)), sorted(map(int, rows)))


if __name__ == "__main__":
    main()
