# requires: root unshare
# marks: slow
"""STO4: a follower with one flipped bit in its snapshot never catches up.

The history takes more than half of its disk. The start keeps it as history.corrupt, so the
leader's copy does not fit. 0.4.0 removed the file and recovered by itself.

--control: no bit is flipped.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time

from _deployment import Cluster
from _store_machines import Machine
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

import caravel

DISK_SIZE_MB = 400
HISTORY_SIZE = 190_000_000


def start_machines(cluster):
    cluster.initialize_cluster([cluster.allocate_addresses(3)])
    machines = [Machine(cluster, 0, index) for index in range(3)]
    for machine in machines:
        (directory := machine.replica_directory).mkdir()
        options = f"size={DISK_SIZE_MB * (1 if machine.replica_index == 2 else 2)}m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)
        shutil.copytree(cluster.directory / directory.name, directory, dirs_exist_ok=True)
        machine.start_replica()
    cluster.wait_until_healthy()
    return machines


def fill_history(client, path):
    while path.stat().st_size < HISTORY_SIZE:
        client.submit([caravel.task(os.urandom).bind(3600) for _ in range(500)]).wait(
            HANG_TIMEOUT_S
        )


def main():
    with Cluster() as cluster:
        machines = start_machines(cluster)
        cluster.start_worker()
        with caravel.connect(cluster.cluster_file) as client:
            fill_history(client, machines[0].replica_directory / "history.sqlite")
        time.sleep(2)
        cluster.wait_until_healthy()
        machines[2].stop_replica()
        for path in [] if IS_CONTROL else machines[2].replica_directory.glob("snapshots/*/state*"):
            data = bytearray(path.read_bytes())
            data[10] ^= 1
            path.write_bytes(data)
        machines[2].start_replica()
        with contextlib.suppress(TimeoutError):
            wait_until(cluster.is_healthy, description="healthy replicas")
        got = [row["state"] for row in cluster.list_replicas()]
        print(cluster.run_command("shard", check=False).stdout)
        cluster.stop_nodes()
        for machine in machines:
            subprocess.run(["umount", "--lazy", machine.replica_directory], check=True)
    return report_outcome("healthy replicas", got, set(got) == {"leader", "follower"})


if __name__ == "__main__":
    if "--unshared" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--unshared"])
    sys.exit(main())
