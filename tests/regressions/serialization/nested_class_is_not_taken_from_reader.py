# requires: CARAVEL_OTHER_PYTHON
"""A reader with another Python version does not get its own nested class, so its methods raise.

The error asks to define the classes in the reading script, which is the submitting script.
With --control, the class is at the top level.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from _support import exit_with_verdict

import caravel

PROGRAM = """
import dataclasses
import sys

import caravel


@dataclasses.dataclass
class Row:
    count: int


class Report:
    @dataclasses.dataclass
    class Row:
        count: int


row_class = Row if "--control" in sys.argv else Report.Row


def count_pixels():
    return row_class(3)


with caravel.connect() as client:
    if sys.argv[1] == "submit":
        run = client.submit(caravel.task(count_pixels).bind())
        run.result(120)
        print(run.id)
    else:
        print(client.get_run(sys.argv[1]).result(120) == row_class(3))
"""


def run_program(python, argument, directory, cluster):
    result = subprocess.run(
        [python, "program.py", argument, *sys.argv[1:]],
        cwd=directory,
        env={**os.environ, "CARAVEL_CLUSTER": str(cluster.cluster_file)},
        capture_output=True,
        text=True,
    )
    return (result.stdout or result.stderr).strip().rpartition("\n")[2][:200]


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(1, 1, shards=1, memory_limit=1 << 30) as cluster,
    ):
        Path(directory, "program.py").write_text(PROGRAM)
        run_id = run_program(sys.executable, "submit", directory, cluster)
        got = run_program(os.environ["CARAVEL_OTHER_PYTHON"], run_id, directory, cluster)
    exit_with_verdict("True", got)


if __name__ == "__main__":
    main()
