# requires: root unshare
# marks: slow
# case: --equal-disks
# case: --large-leader-disk
"""Saved runs fill the disks with log, every replica exits, and no run can be deleted (STO9, STO10).

The runs have 112 MB of outputs of 4 kB, and each disk has 200 MB. Their commits continue while the
history has no room, and without a history no snapshot shortens the log.

--large-leader-disk: only the disks of two replicas are that small.
--control: the runs have 60 MB of outputs.
--040: run release 0.4.0.
"""

import os
import shutil
import subprocess
import sys
import time

from _deployment import Cluster
from _store_machines import Machine
from _support import HANG_TIMEOUT_S, IS_CONTROL, poll_until, report_outcome

import caravel

DISK_SIZE_MB = 200
HOLD_DURATION_S = 10
RUN_COUNT = 15 if IS_CONTROL else 28


def mount_disk(cluster, machine):
    path = machine.replica_directory
    path.mkdir()
    is_large = "--large-leader-disk" in sys.argv and machine.replica_index == 0
    size_mb = DISK_SIZE_MB * (4 if is_large else 1)
    subprocess.run(["mount", "-t", "tmpfs", f"-osize={size_mb}m", "tmpfs", path], check=True)
    shutil.copytree(cluster.directory / path.name, path, dirs_exist_ok=True)


def delete_completed_runs(runs):
    """Each deletion makes room for the runs that wait."""
    remaining_runs = list(runs)

    def delete_runs():
        for run in [x for x in remaining_runs if x.get_info(HANG_TIMEOUT_S).status == "completed"]:
            run.delete()
            remaining_runs.remove(run)
        return not remaining_runs

    poll_until(delete_runs, interval_s=0.5, get_progress=lambda: len(remaining_runs))
    return len(runs) - len(remaining_runs)


def wait_for_full_disks(client):
    """A replica that stops while commits continue would need a snapshot, which does not fit."""

    def get_progress():
        return sum(info.committed_count for info in client.list_runs())

    def are_commits_held():
        progress = get_progress()
        reasons = [info.stall_reason for info in client.list_runs() if not info.status.is_final]
        if not any("disk" in str(reason) for reason in reasons):
            return not reasons
        time.sleep(HOLD_DURATION_S)
        return progress == get_progress()

    assert poll_until(are_commits_held, interval_s=0.5, get_progress=get_progress)


def main():
    with Cluster() as cluster:
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        machines = [Machine(cluster, 0, index) for index in range(3)]
        for machine in machines:
            mount_disk(cluster, machine)
            machine.start_replica()
        cluster.wait_until_healthy()
        with caravel.connect(cluster.cluster_file) as client:
            nodes = [caravel.task(os.urandom).bind(4000) for _ in range(1000)]
            runs = [client.submit(nodes) for _ in range(RUN_COUNT)]
            cluster.start_worker()
            wait_for_full_disks(client)
            print([shutil.disk_usage(item.replica_directory).free >> 20 for item in machines], "MB")
            got = {"status": cluster.run_command("status", runs[0].id, check=False).returncode}
            got["running"] = [cluster.processes[item.name].poll() is None for item in machines]
            for machine in machines:
                machine.stop_replica()
                machine.remove_marker()
            for machine in machines:
                machine.start_replica()
            try:
                got["deleted"] = delete_completed_runs(runs)
            except caravel.CaravelError as error:
                got["deleted"] = repr(error)
            print(cluster.run_command("shard", check=False).stdout)
        cluster.stop_nodes()
        for machine in machines:
            subprocess.run(["umount", "--lazy", machine.replica_directory], check=True)
    expected = {"status": 0, "running": [True] * 3, "deleted": RUN_COUNT}
    return report_outcome(expected, got, got == expected)


if __name__ == "__main__":
    if "--unshared" not in sys.argv:
        python = os.environ["CARAVEL_040_PYTHON"] if "--040" in sys.argv else sys.executable
        os.execvp("unshare", ["unshare", "--mount", python, *sys.argv, "--unshared"])
    sys.exit(main())
