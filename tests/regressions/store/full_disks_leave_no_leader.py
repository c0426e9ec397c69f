# requires: root unshare
# marks: slow
# case: --local
# case: --machines
"""A shard whose disks are nearly full has no leader after a restart, so no run can be deleted.

Runs fill the disk until the replicas refuse uploads. The last outputs are then on two of the three
replicas. After `caravel down` and `caravel up`, each replica must copy those that it lacks before
it serves, and refuses that copy for lack of space.

--control: the runs fill only half of the disk.
--machines: each replica has a disk of its own, and all machines reboot.
--040: run release 0.4.0.
"""

import os
import shutil
import subprocess
import sys

from _deployment import Cluster
from _store_machines import Machine
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

DISK_SIZE_MB = 600
CLIENT_SOURCE = """
import os, sys, caravel
with caravel.connect() as client:
    try:
        for index in range(int(sys.argv[1])):
            run = client.submit([caravel.task(os.urandom).bind(6_000_000) for _ in range(8)])
            run.wait(8 if index else None)  # The first run also waits for the workers' start.
            print(run.id)
    except caravel.CaravelError as error:
        print(repr(error), file=sys.stderr)
"""


def mount_disk(path):
    path.mkdir(exist_ok=True)
    command = ["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE_MB}m", "tmpfs", path]
    subprocess.run(command, check=True)


def fill_disks(cluster):
    environment = {**os.environ, "CARAVEL_CLUSTER": str(cluster.cluster_file)}
    command = [cluster.python, "-c", CLIENT_SOURCE, "2" if IS_CONTROL else "100"]
    result = subprocess.run(
        command, env=environment, capture_output=True, text=True, timeout=2 * HANG_TIMEOUT_S
    )
    print(f"completed_run_count={len(result.stdout.split())}; {result.stderr}")
    return result.stdout.split()


def restart_machines(cluster):
    cluster.initialize_cluster([cluster.allocate_addresses(3)])
    machines = [Machine(cluster, 0, index) for index in range(3)]
    for machine in machines:
        mount_disk(machine.replica_directory)
        source = cluster.directory / machine.replica_directory.name
        shutil.copytree(source, machine.replica_directory, dirs_exist_ok=True)
        machine.start_replica()
    cluster.wait_until_healthy()
    cluster.start_process("worker", "worker", "--count", 4, "--slots", 2)
    run_ids = fill_disks(cluster)
    for machine in machines:
        machine.stop_replica()
        machine.remove_marker()
    for machine in machines:
        machine.start_replica()
    return run_ids


def restart_local_cluster(cluster):
    mount_disk(cluster.directory)
    arguments = ["up", "--workers", 4, "--slots", 2, "--memory-limit", "256MiB"]
    cluster.start_process("up", *arguments)
    wait_until(lambda: "is ready" in cluster.read_output("up"), description="a ready cluster")
    run_ids = fill_disks(cluster)
    cluster.run_command("down")
    cluster.start_process("up", *arguments)
    return run_ids


def main():
    python = os.environ["CARAVEL_040_PYTHON"] if "--040" in sys.argv else sys.executable
    with Cluster(python) as cluster:
        restart_cluster = restart_machines if "--machines" in sys.argv else restart_local_cluster
        run_ids = restart_cluster(cluster)
        status = cluster.run_command("status", run_ids[-1], check=False)
        print(cluster.run_command("shard", check=False).stdout)
        results = [cluster.run_command("delete", item, check=False) for item in run_ids[:3]]
        exit_codes = [result.returncode for result in (status, *results)]
        if not any(exit_codes):
            cluster.wait_until_healthy()
            if "up" in cluster.processes:
                wait_until(
                    lambda: "is ready" in cluster.read_output("up"), description="a ready cluster"
                )
        cluster.stop_nodes()
        for path in [cluster.directory, *cluster.root.glob("*/store-0-?")]:
            if path.is_mount():
                subprocess.run(["umount", "--lazy", path], check=True)
    return report_outcome("`status` and `delete` exit with 0", exit_codes, not any(exit_codes))


if __name__ == "__main__":
    if "--unshared" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--unshared"])
    sys.exit(main())
