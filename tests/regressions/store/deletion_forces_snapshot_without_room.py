# requires: root unshare
# marks: slow
"""STO3, STO2: after one deletion, a replica that missed a few entries leaves its shard leaderless.

The history takes more than half of each disk, so no replica has room for a second copy. One
machine stops, a user deletes one run, and the two others stop. All three boot with intact disks.
The deletion has started a snapshot, so the first machine now needs the whole history instead of
a few log entries. It has no room for that, and rebooted replicas need all members to lead.

--control: the user submits a run instead of deleting one.
"""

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
        options = f"size={DISK_SIZE_MB}m"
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
            kept_run, old_run = (client.submit(caravel.task(abs).bind(-7)) for _ in range(2))
            assert kept_run.result(HANG_TIMEOUT_S) == old_run.result(HANG_TIMEOUT_S) == 7
            fill_history(client, machines[0].replica_directory / "history.sqlite")
            time.sleep(2)
            cluster.wait_until_healthy()
            machines[2].stop_replica()
            if IS_CONTROL:
                client.submit(caravel.task(abs).bind(-7)).wait(HANG_TIMEOUT_S)
            else:
                old_run.delete()
            time.sleep(2)
        cluster.stop_process("worker")
        for machine in machines:
            machine.stop_replica()
            machine.remove_marker()
            print(shutil.disk_usage(machine.replica_directory))
        for machine in machines:
            machine.start_replica()
        try:
            wait_until(
                lambda: "leader" in [x["state"] for x in cluster.list_replicas()],
                description="a leader",
            )
            with caravel.connect(cluster.cluster_file) as client:
                got = client.get_run(kept_run.id).result(HANG_TIMEOUT_S)
        except (TimeoutError, caravel.CaravelError) as error:
            got = f"no leader: {error!r}"
        print(cluster.run_command("shard", check=False).stdout)
        cluster.stop_nodes()
        for machine in machines:
            subprocess.run(["umount", "--lazy", machine.replica_directory], check=True)
    return report_outcome("7 from the confirmed run", got, got == 7)


if __name__ == "__main__":
    if "--unshared" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--unshared"])
    sys.exit(main())
