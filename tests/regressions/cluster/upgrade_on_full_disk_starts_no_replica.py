# known-issue: N660
# requires: root unshare CARAVEL_040_PYTHON
# marks: slow
"""No replica starts on a disk that is full after the stop of 0.4.0, so nothing can be deleted.

Runs of 0.4.0 can fill the disks themselves. To be repeatable, this script fills them with a file.
--control: the disks have room.
"""

import contextlib
import os
import shutil
import subprocess
import sys

from _deployment import Cluster
from _support import IS_CONTROL, report_outcome, wait_until

DISK_SIZE_MB = 100


def mount_small_disk(directory):
    saved_directory = directory.rename(directory.with_name(f"saved-{directory.name}"))
    directory.mkdir()
    options = f"size={DISK_SIZE_MB}m"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)
    shutil.copytree(saved_directory, directory, dirs_exist_ok=True)


def main():
    with Cluster(os.environ["CARAVEL_040_PYTHON"]) as cluster:
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        directories = sorted(cluster.directory.glob("store-0-*"))
        for directory in directories:
            mount_small_disk(directory)
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.stop_nodes()
        for directory in [] if IS_CONTROL else directories:
            with contextlib.suppress(OSError):
                (directory / "filler").write_bytes(bytes(DISK_SIZE_MB << 20))
        cluster.python = sys.executable
        cluster.start_replicas()

        def list_exit_messages():
            names = [name for name, item in cluster.processes.items() if item.poll() is not None]
            return [cluster.read_output(name).splitlines()[-1] for name in names]

        def has_leader():
            return any(row["state"] == "leader" for row in cluster.list_replicas())

        wait_until(lambda: len(list_exit_messages()) > 1 or has_leader(), description="an outcome")
        result = cluster.run_command("delete", "--older-than=0s", check=False)
        got = list_exit_messages()[:1] or result.stdout.strip() or result.stderr.strip()
        cluster.stop_nodes()
        for directory in directories:
            subprocess.run(["umount", "--lazy", directory], check=True)
    return report_outcome("`caravel delete` works after the upgrade", got, result.returncode == 0)


if __name__ == "__main__":
    if "--unshared" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--unshared"])
    sys.exit(main())
