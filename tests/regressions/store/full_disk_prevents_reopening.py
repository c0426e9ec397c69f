# requires: root unshare
# marks: slow
"""`caravel up` does not reopen a cluster on a disk with 0 bytes free, so no run can be deleted.

A clean stop removes SQLite's -shm and -wal files, and the next start has no room for them.

--control: 1 MiB is free.
"""

import contextlib
import os
import subprocess
import sys

from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel

UP_ARGUMENTS = "up", "--workers", 1, "--slots", 1, "--memory-limit", "128MiB", "--detach", "--json"


def main():
    with Cluster() as cluster:
        cluster.directory.mkdir()
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=200m", "x", cluster.directory], check=True
        )
        try:
            cluster.run_command(*UP_ARGUMENTS)
            with caravel.connect(cluster.cluster_file) as client:
                (run := client.submit(caravel.task(bytes).bind(8 << 20))).wait(HANG_TIMEOUT_S)
            cluster.run_command("down")
            with contextlib.suppress(OSError), open(cluster.directory / "other", "wb", 0) as file:
                while True:
                    file.write(bytes(4096))
            if IS_CONTROL:
                os.truncate(file.name, os.path.getsize(file.name) - (1 << 20))
            result = cluster.run_command(*UP_ARGUMENTS, check=False, timeout_s=200)
            if result.returncode == 0:
                result = cluster.run_command("delete", run.id, check=False)
        finally:
            cluster.run_command("down")
            subprocess.run(["umount", "-l", cluster.directory])
    got = result.stderr.strip() if result.returncode else "deleted"
    return report_outcome(
        "the cluster starts, and a run can be deleted", got, not result.returncode
    )


if __name__ == "__main__":
    if "--unshared" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--unshared"])
    sys.exit(main())
