# requires: root unshare
# marks: slow
"""DUR1, STO9: two nearly full disks of five stop every saved run, although a majority has room.

A leader whose disk is nearly full holds back all commits, and hands over to the follower that
acknowledged last. That is the one with the highest index, so replicas 3 and 4 elect each other.

--control: only the leader's disk is filled.
"""

import itertools
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from _deployment import Cluster
from _store_machines import Machine
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

import caravel

DISK_SIZE_MB = 4000
FREE_SIZE = 100_000_000
# With the bug, a third replica eventually wins an election by chance.
MAX_HANDOVER_COUNT = 4


@caravel.task
def wait_for_gate(directory):
    Path(directory, "has_started").touch()
    while not Path(directory, "gate").exists():
        time.sleep(0.05)
    return 7


def start_machines(cluster):
    cluster.initialize_cluster([cluster.allocate_addresses(5)])
    machines = [Machine(cluster, 0, index) for index in range(5)]
    for machine in machines:
        (directory := machine.replica_directory).mkdir()
        options = f"size={DISK_SIZE_MB}m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)
        shutil.copytree(cluster.directory / directory.name, directory, dirs_exist_ok=True)
        machine.start_replica()
    cluster.wait_until_healthy()
    return machines


def find_leader_index(cluster):
    states = [row["state"] for row in cluster.list_replicas()]
    return states.index("leader") if "leader" in states else None


def count_handovers(leader_indices):
    """Count the observed changes of the leader from one full replica to the other."""
    known_indices = [index for index in leader_indices if index is not None]
    return sum({*pair} == {3, 4} for pair in itertools.pairwise(known_indices))


def fill_disk(directory):
    with open(directory / "filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - FREE_SIZE)


def main():
    with Cluster() as cluster:
        machines = start_machines(cluster)
        while (leader_index := find_leader_index(cluster)) not in (3, 4):
            if leader_index is not None:
                machines[leader_index].stop_replica()
                machines[leader_index].start_replica()
            cluster.wait_until_healthy()
        cluster.start_worker()
        (directory := cluster.root / "gates").mkdir()
        with caravel.connect(cluster.cluster_file) as client:
            run = client.submit(wait_for_gate.bind(str(directory)))
            wait_until((directory / "has_started").exists, description="the task's start")
            for index in [leader_index] if IS_CONTROL else [3, 4]:
                fill_disk(machines[index].replica_directory)
            time.sleep(2)
            (directory / "gate").touch()
            got, leader_indices, deadline = "no result", [], time.monotonic() + HANG_TIMEOUT_S
            while got != 7 and time.monotonic() < deadline:
                leader_indices.append(find_leader_index(cluster))
                if count_handovers(leader_indices) > MAX_HANDOVER_COUNT:
                    break
                try:
                    got = run.result(3)
                except caravel.CaravelError as error:
                    got = repr(error)[:200]
        print(f"{leader_indices=}")
        print(cluster.run_command("shard", check=False).stdout)
        cluster.stop_process("worker", 9)
        cluster.stop_nodes()
        for machine in machines:
            subprocess.run(["umount", "--lazy", machine.replica_directory], check=True)
    return report_outcome(7, got, got == 7)


if __name__ == "__main__":
    if "--unshared" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--unshared"])
    sys.exit(main())
