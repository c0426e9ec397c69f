# requires: root unshare
# marks: slow
"""STO9, OPS12: a run with a literal above 32 KiB does not leave a shard whose disks are full.

Runs fill shard 0, and the operator adds a shard, as reliability.md advises. The upload is refused
before the admission, so the client repeats it until its timeout and tries no other shard.

--control: the literal has 1 kB, so it needs no upload.
"""

import os
import shutil
import subprocess
import sys

from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

import caravel

DISK_SIZE_MB = 100
LITERAL_SIZE = 1000 if IS_CONTROL else 8_000_000
SUBMISSION_COUNT = 12


def mount_small_disk(directory):
    saved_directory = directory.rename(directory.with_name(f"saved-{directory.name}"))
    directory.mkdir()
    options = f"size={DISK_SIZE_MB}m"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)
    shutil.copytree(saved_directory, directory, dirs_exist_ok=True)


def fill_shard(cluster):
    with caravel.connect(cluster.cluster_file) as client:
        try:
            while True:
                run = client.submit(caravel.task(os.urandom).bind(2_000_000), timeout=8)
                run.wait(15)
        except (
            caravel.ClusterOverloadedError,
            caravel.ClusterUnavailableError,
            caravel.RunTimeoutError,
        ) as error:
            print(error)
            run.cancel()  # A waiting run would make shard 0 the more loaded one.


def add_shard(cluster):
    """A full replica can stay `unverified`, so this does not wait for healthy replicas."""
    cluster.run_command("shard", "init", ",".join(cluster.allocate_addresses(3)))
    for replica_index in range(3):
        cluster.start_replica(1, replica_index)
    arguments = ["shard", "add", "--shard", 1]
    wait_until(
        lambda: not cluster.run_command(*arguments, check=False).returncode, description="the shard"
    )


def submit_run(cluster):
    """Use a new client with the current cluster file, as `caravel submit` does."""
    with caravel.connect(cluster.cluster_file) as client:
        try:
            node = caravel.task(len).bind(os.urandom(LITERAL_SIZE))
            assert (
                client.submit(node, timeout=HANG_TIMEOUT_S).result(HANG_TIMEOUT_S) == LITERAL_SIZE
            )
        except (caravel.ClusterUnavailableError, caravel.ClusterOverloadedError) as error:
            return f"{error!r:.300}"


def main():
    with Cluster() as cluster:
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        directories = sorted(cluster.directory.glob("store-0-*"))
        for directory in directories:
            mount_small_disk(directory)
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.start_worker()
        fill_shard(cluster)
        add_shard(cluster)
        got = next(filter(None, (submit_run(cluster) for _ in range(SUBMISSION_COUNT))), None)
        cluster.stop_nodes()
        for directory in directories:
            subprocess.run(["umount", "--lazy", directory], check=True)
    return report_outcome("every run is saved on the empty shard", got or "that", got is None)


if __name__ == "__main__":
    if "--unshared" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--unshared"])
    sys.exit(main())
