# marks: slow
"""`caravel up` refuses a backup copy after a replica of the original has started empty.

The failed start also deletes the running original's continuity markers.

--control: the original keeps its disks.
"""

import shutil
import sys
from pathlib import Path

from _deployment import Cluster, read_config
from _support import IS_CONTROL, report_outcome

UP_ARGUMENTS = "up", "--workers", 1, "--slots", 1, "--memory-limit", "128MiB", "--detach"


def main():
    with Cluster() as cluster:
        copy_file = cluster.root / "copy" / "cluster.toml"
        try:
            cluster.run_command(*UP_ARGUMENTS)
            cluster.run_command("down")
            shutil.copytree(cluster.directory, copy_file.parent)
            if not IS_CONTROL:
                shutil.rmtree(cluster.directory / "store-0-2")
            cluster.run_command(*UP_ARGUMENTS)
            cluster_id = read_config(cluster.cluster_file)["cluster_id"]
            result = cluster.run_command(*UP_ARGUMENTS, cluster_file=copy_file, check=False)
            marker_count = len(list(Path("/dev/shm").glob(f"caravel-{cluster_id}-*.marker")))
            is_separate = read_config(copy_file)["cluster_id"] != cluster_id
        finally:
            for cluster_file in (copy_file, cluster.cluster_file):
                cluster.run_command("down", cluster_file=cluster_file)
    got = f"{is_separate=}, {marker_count=}, {result.stderr.strip()[-150:]}"
    is_correct = result.returncode == 0 and is_separate and marker_count == 3
    return report_outcome("a separate cluster, and the original's 3 markers", got, is_correct)


if __name__ == "__main__":
    sys.exit(main())
