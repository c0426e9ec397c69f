# requires: CARAVEL_OTHER_PYTHON
# marks: slow
# case:
# case: --get-output
# case: --get-output --function known-issue: N658
"""UPG8, P4: after "Change the Python version", a stored result crashes the process that reads it.

The run stores its script's classes as bytecode, which another minor version loads and executes.
CARAVEL_OTHER_PYTHON is an interpreter of another minor version, with this release installed.

--get-output: the result is a list, and a new run takes it with `get_output`.
--function: the result is a function that returns that list, and the new run's task calls it.
--control: the Python version stays the same.
"""

import os
import subprocess
import sys

from _deployment import Cluster
from _support import IS_CONTROL, report_outcome, wait_until

PROGRAM = """
import dataclasses
import sys

import caravel


@dataclasses.dataclass
class Statistics:
    flooded_count: int
    pixel_count: int


@caravel.task
def count_pixels(is_plain):
    if is_function:
        return lambda scale=3: [item * scale for item in (1, 4)]
    return [3, 12] if is_plain else Statistics(3, 12)


def read_counts(counts):
    return counts() if is_function else list(counts)


is_plain, is_function = "--get-output" in sys.argv, "--function" in sys.argv
with caravel.connect() as client:
    if sys.argv[1] == "submit":
        run = client.submit(count_pixels.bind(is_plain))
        run.result(120)
        print(run.id)
    else:
        run = client.get_run(sys.argv[1])
        if is_plain:
            run = client.submit(caravel.task(read_counts, retries=0).bind(run.get_output()))
        print(run.result(120))
"""


def run_program(cluster, argument):
    return subprocess.run(
        [cluster.python, "program.py", argument, *sys.argv[1:]],
        cwd=cluster.root,
        env={**os.environ, "CARAVEL_CLUSTER": str(cluster.cluster_file)},
        capture_output=True,
        text=True,
        timeout=200,
    )


def main():
    with Cluster() as cluster:
        (cluster.root / "program.py").write_text(PROGRAM)
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.start_worker("worker-old")
        (result := run_program(cluster, "submit")).check_returncode()
        if not IS_CONTROL:
            cluster.python = os.environ["CARAVEL_OTHER_PYTHON"]
        cluster.start_worker("worker-new")
        wait_until(lambda: "worker-new" in cluster.run_command("nodes").stdout, 60, "the worker")
        cluster.stop_process("worker-old")
        result = run_program(cluster, result.stdout.strip())
    is_plain = "--get-output" in sys.argv
    expected = 0, "[3, 12]" if is_plain else "Statistics(flooded_count=3, pixel_count=12)"
    got = result.returncode, (result.stdout or result.stderr).strip().rpartition("\n")[2][:200]
    return report_outcome(expected, got, got == expected)


if __name__ == "__main__":
    sys.exit(main())
