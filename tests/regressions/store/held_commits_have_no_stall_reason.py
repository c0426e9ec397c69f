# requires: root unshare
# marks: slow
"""CLI5: while full disks hold back a run's commits, no command says so.

`caravel status` has no stall reason and reports a wait for a slot.

--control: the disks are not filled.
"""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from _deployment import Cluster
from _store_machines import Machine
from _support import IS_CONTROL, poll_until, report_outcome, wait_until

import caravel

DISK_SIZE_MB = 4000
FREE_SIZE = 100_000_000


@caravel.task
def wait_for_gate(directory):
    Path(directory, "has_started").touch()
    while not Path(directory, "gate").exists():
        time.sleep(0.05)
    return 7


def start_machines(cluster):
    cluster.initialize_cluster([cluster.allocate_addresses(3)])
    machines = [Machine(cluster, 0, index) for index in range(3)]
    for machine in machines:
        (directory := machine.replica_directory).mkdir()
        options = f"size={DISK_SIZE_MB}m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)
        shutil.copytree(cluster.directory / directory.name, directory, dirs_exist_ok=True)
        machine.start_replica()
    cluster.wait_until_healthy()
    return machines


def fill_disk(directory):
    with open(directory / "filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - FREE_SIZE)


def is_state_explained(info):
    return info.status.is_final or "disk" in (info.stall_reason or "")


def main():
    with Cluster() as cluster:
        machines = start_machines(cluster)
        cluster.start_worker()
        (directory := cluster.root / "gates").mkdir()
        with caravel.connect(cluster.cluster_file) as client:
            run = client.submit(wait_for_gate.bind(str(directory)))
            wait_until((directory / "has_started").exists, description="the task's start")
            for machine in [] if IS_CONTROL else machines:
                fill_disk(machine.replica_directory)
            time.sleep(2)
            (directory / "gate").touch()
            poll_until(lambda: is_state_explained(run.get_info()))
            info = run.get_info()
        print(cluster.run_command("status", run.id, check=False).stdout)
        print(cluster.run_command("shard", check=False).stdout)
        cluster.stop_process("worker", 9)
        cluster.stop_nodes()
        for machine in machines:
            subprocess.run(["umount", "--lazy", machine.replica_directory], check=True)
    got = info.status.value, info.stall_reason
    is_correct = is_state_explained(info)
    return report_outcome("a completed run, or a stall reason about the disk", got, is_correct)


if __name__ == "__main__":
    if "--unshared" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--unshared"])
    sys.exit(main())
