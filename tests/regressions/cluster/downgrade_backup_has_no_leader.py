# requires: CARAVEL_030_PYTHON
# marks: slow
"""The documented downgrade to 0.3.0 leaves the shard without a leader (UPG6).

The steps are those of CHANGELOG.md, "Upgrading a cluster": stop 0.3.0, back up the replicas'
directories, start the new release, stop it, restore the backup and start 0.3.0.
With --control, the new release is not started between the backup and the restore.
CARAVEL_030_PYTHON names the interpreter of 0.3.0.
"""

import os
import shutil
import sys

from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

PIPELINE = """
import caravel

@caravel.task
def square(value):
    return value * value

def build_graph(value: int):
    return square.bind(value)
"""


def main():
    old_python = os.environ["CARAVEL_030_PYTHON"]
    with Cluster(old_python) as cluster:
        (cluster.root / "pipeline.py").write_text(PIPELINE)
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.start_worker()
        run_id = cluster.run_command(
            "submit", "pipeline.py:build_graph", 7, "--wait"
        ).stdout.strip()
        cluster.wait_until_healthy()
        cluster.stop_nodes()
        replica_directories = sorted(cluster.directory.glob("store-*"))
        for path in replica_directories:
            shutil.copytree(path, cluster.root / "backup" / path.name)

        if not IS_CONTROL:
            cluster.python = sys.executable
            cluster.start_replicas()
            cluster.wait_until_healthy()
            assert cluster.run_command("result", run_id).stdout.strip() == "49"
            cluster.stop_nodes()

        for path in replica_directories:
            shutil.rmtree(path)
            shutil.copytree(cluster.root / "backup" / path.name, path)
        cluster.python = old_python
        cluster.start_replicas()
        result = cluster.run_command("result", run_id, "--timeout", HANG_TIMEOUT_S, check=False)
        print(cluster.run_command("shard", check=False).stdout)
        got = result.stdout.strip() or result.stderr.strip()
    return report_outcome("49", got, got == "49")


if __name__ == "__main__":
    sys.exit(main())
