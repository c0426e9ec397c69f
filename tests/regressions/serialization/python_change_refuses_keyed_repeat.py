# requires: CARAVEL_OTHER_PYTHON
# case: --path
# case: --lambda known-issue: N661
"""DUR7, DUR8: after "Change the Python version", the true repeat of a keyed run is refused.

The error advises another key, which runs the job twice. The fingerprints of a `Path` and of a lambda
differ between Python 3.12 and 3.13. Use one version up to 3.12 and one from 3.13 on.
CARAVEL_OTHER_PYTHON is an interpreter of another minor version, with this release installed.

--control: the Python version stays the same.
"""

import os
import subprocess
import sys

from _deployment import Cluster
from _support import IS_CONTROL, report_outcome, wait_until

PROGRAM = """
import sys
from pathlib import Path

import caravel


@caravel.task
def build_map(path, convert):
    return convert(path)


with caravel.connect() as client:
    convert = (lambda path: path.name) if "--lambda" in sys.argv else str
    node = build_map.bind(Path("/scenes/a.tif"), convert)
    print(f"is_repeat={client.submit(node, idempotency_key='daily').is_repeat}")
"""


def submit_with_worker(cluster, name):
    cluster.start_worker(name)
    wait_until(lambda: name in cluster.run_command("nodes").stdout, 60, "the worker")
    environment = {**os.environ, "CARAVEL_CLUSTER": str(cluster.cluster_file)}
    command = [cluster.python, "program.py", *sys.argv[1:]]
    result = subprocess.run(command, cwd=cluster.root, env=environment, capture_output=True)
    return (result.stdout or result.stderr).decode().splitlines()[-1]


def main():
    with Cluster() as cluster:
        (cluster.root / "program.py").write_text(PROGRAM)
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        assert submit_with_worker(cluster, "worker-old") == "is_repeat=False"
        if not IS_CONTROL:
            cluster.python = os.environ["CARAVEL_OTHER_PYTHON"]
        got = submit_with_worker(cluster, "worker-new")
    return report_outcome("is_repeat=True", got, got == "is_repeat=True")


if __name__ == "__main__":
    sys.exit(main())
