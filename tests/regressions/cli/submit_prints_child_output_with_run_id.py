"""A child process of the pipeline file writes to the standard output of `caravel submit` (CLI3).

`run=$(caravel submit ...)` then is no run ID, and `--json` is no JSON.
With --control, the pipeline file calls `print` instead.
"""

import sys

from _pipeline import start_pipeline_cluster, submit_pipeline
from _support import IS_CONTROL, report_outcome

STATEMENT = (
    'print("fetched 3 tiles")' if IS_CONTROL else 'subprocess.run(["echo", "fetched 3 tiles"])'
)
PIPELINE = f"""
import subprocess

import caravel


@caravel.task
def square(value):
    return value * value


def build_graph():
    {STATEMENT}
    return square.bind(3)
"""


def main():
    with start_pipeline_cluster(PIPELINE) as cluster:
        output = submit_pipeline(cluster, "build_graph")
    return report_outcome("only the run ID", repr(output), len(output.split()) == 1)


if __name__ == "__main__":
    sys.exit(main())
