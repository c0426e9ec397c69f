"""A process without the script reads one run's result with another run's class (VAL14, P4).

Two processes run one script with different scales. This process then reads both results.
With --control each result is read in a process of its own.
"""

import pathlib
import subprocess
import sys
import tempfile

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel  # noqa: F401 (the cells use it)

TIMEOUT_S = 90
PIPELINE_SOURCE = """
import sys

import caravel  # noqa: F401 (the cells use it)

SCALE = float(sys.argv[2])


class Measurement:
    def __init__(self, count):
        self.count = count

    def get_area(self):
        return self.count * SCALE


with caravel.connect(sys.argv[1]) as client:
    run = client.submit(caravel.task(Measurement).bind(5))
    print(run.id, run.result().get_area())
"""
READER_SOURCE = """
import sys

import caravel  # noqa: F401 (the cells use it)

with caravel.connect(sys.argv[1]) as client:
    print(client.get_run(sys.argv[2]).result().get_area())
"""


def run_script(source, *arguments):
    with tempfile.TemporaryDirectory() as directory:
        path = pathlib.Path(directory, "script.py")
        path.write_text(source)
        command = [sys.executable, path, *map(str, arguments)]
        return subprocess.check_output(command, text=True, timeout=TIMEOUT_S).split()


if __name__ == "__main__":
    with start_value_cluster() as cluster, cluster.connect() as client:
        rows = [run_script(PIPELINE_SOURCE, cluster.cluster_file, scale) for scale in (100, 900)]
        got = [
            float(run_script(READER_SOURCE, cluster.cluster_file, run_id)[0])
            if IS_CONTROL
            else client.get_run(run_id).result(TIMEOUT_S).get_area()
            for run_id, _ in rows
        ]
    exit_with_verdict([float(area) for _, area in rows], got)
