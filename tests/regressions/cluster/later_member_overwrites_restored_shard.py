# requires: root unshare
# marks: slow
# case: --documented
# case: --unforced
"""A machine that joined after a backup boots, and erases the runs of the restored shard.

The shard is backed up, one machine is replaced, and the backup is restored on the three original
machines. The restored shard confirms a run. Then the fourth machine boots with its own directory.

--unforced: the restore omits `force-verify`. The shard may then stall until that command.
--control: the fourth machine stays off.
"""

import shutil
import subprocess
import sys
import time

from _deployment import Cluster
from _history import wait_for_snapshots
from _store_machines import replace_machine, start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel


def main():
    with Cluster() as cluster:
        (machines,) = start_machines(cluster, [3])
        founders, saved_config = list(machines), cluster.cluster_file.read_bytes()
        for machine in founders:
            machine.stop_replica()
        for machine in founders:
            subprocess.run(["cp", "-a", machine.replica_directory, machine.directory / "backup"])
            machine.start_replica()
        cluster.wait_until_healthy()
        replace_machine(cluster, machines, 2)
        cluster.wait_until_healthy()
        cluster.start_worker()
        with caravel.connect(cluster.cluster_file) as client:
            wait_for_snapshots(client, machines)
        cluster.stop_process("worker")
        for machine in machines * 2:  # Rolling restarts, which raise the term.
            machine.stop_replica()
            machine.start_replica()
            cluster.wait_until_healthy()
        for machine in machines:
            machine.stop_replica()
        cluster.cluster_file.write_bytes(saved_config)
        for machine in founders:
            machine.erase_disk()
            shutil.move(machine.directory / "backup", machine.replica_directory)
            machine.copy_cluster_file()
        if "--unforced" not in sys.argv:
            founders[0].force_verification()
        for machine in founders:
            machine.start_replica()
        cluster.wait_until_healthy()
        cluster.start_worker()
        with caravel.connect(cluster.cluster_file) as client:
            run = client.submit(caravel.task(abs).bind(-7))
            assert run.result(HANG_TIMEOUT_S) == 7
            if not IS_CONTROL:
                machines[2].remove_marker()
                machines[2].start_replica()
            time.sleep(12)
            print(cluster.run_command("shard", check=False).stdout)
            machines[2].stop_replica()
            if "--unforced" in sys.argv:
                for machine in founders:
                    machine.stop_replica()
                founders[0].force_verification()
                for machine in founders:
                    machine.start_replica()
            if "--no-snapshot" not in sys.argv and not cluster.is_healthy():
                # `caravel shard` advises this for "the unverified replica with the newest data".
                founders[0].stop_replica()
                founders[0].force_verification()
                founders[0].start_replica()
                machines[2].start_replica()
            try:
                got = client.get_run(run.id, HANG_TIMEOUT_S).result(HANG_TIMEOUT_S)
            except caravel.CaravelError as error:
                got = repr(error)
            print(cluster.run_command("shard", check=False).stdout)
    return report_outcome("7 from the confirmed run", got, got == 7)


if __name__ == "__main__":
    sys.exit(main())
