"""`caravel result` writes the control codes of a task's warning to the terminal.

A Dask task warns about a tile whose name has an OSC sequence. A second run prints a line in the
format of a forwarded warning, after which its result is unreadable. With --control the name is
plain, and the line has a small line number.
"""

import json
import warnings

import dask
from _support import IS_CONTROL, exit_with_verdict
from _users import run_command, start_multi_user_cluster

import caravel

TILE_NAME = "tile" if IS_CONTROL else "tile\x1b]0;new title\x07\x1b[2J"


def read_tile(name):
    warnings.warn(f"{name} has no CRS")
    return 1


@caravel.task
def print_line(text):
    print(text)
    return 1


def main():
    problems = []
    with start_multi_user_cluster() as (cluster, _), cluster.connect() as client:
        run = client.submit(dask.delayed(read_tile)(TILE_NAME))
        process = run_command(cluster.cluster_file, "result", run.id)
        assert process.stdout == "1\n" and "has no CRS" in process.stderr
        if "\x1b" in process.stderr:
            problems.append(f"raw control codes in {process.stderr.splitlines()[0][-50:]!r}")

        line_number = 1 if IS_CONTROL else 10**30
        fields = {"message": "m", "categories": [], "file_name": "f", "line_number": line_number}
        run = client.submit(print_line.bind(f"Task warning: {json.dumps(fields)}"))
        process = run_command(cluster.cluster_file, "result", run.id)
        if process.stdout != "1\n":
            problems.append(f"a {run.get_status()} run gives {process.stderr.splitlines()[-1]!r}")
    exit_with_verdict("escaped text and readable results", problems or "both", not problems)


if __name__ == "__main__":
    main()
