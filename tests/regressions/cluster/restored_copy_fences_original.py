# requires: root
# marks: slow
# case: after-return
# case: before-return
"""A restored copy at other addresses stops the original shard permanently (DUR1, STO2).

A machine is replaced, a backup is made, and the repaired machine returns at its first address. One
replica of the backup is then restored at new addresses, with `force-verify`. Its log lists the first
address as retired, so it sends its membership version, the Unix time, to a member of the original.
With `before-return`, the copy runs before the repaired machine has met the original shard.
`--control` returns the repaired machine at a new address.
"""

import shutil
import sys
import time

from _deployment import Cluster, read_config, write_config
from _store_machines import Machine, replace_machine, start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel


def main():
    with Cluster() as cluster:
        (machines,) = start_machines(cluster, [3])
        cluster.start_worker()
        with caravel.connect(cluster.cluster_file) as client:
            run = client.submit(caravel.task(abs).bind(-7))
            assert run.result(HANG_TIMEOUT_S) == 7
        first_address = replace_machine(cluster, machines, 2).address
        cluster.wait_until_healthy()
        time.sleep(2)

        copies = [Machine(cluster, 0, index) for index in range(3)]
        machines[0].stop_replica()
        shutil.copytree(machines[0].replica_directory, copies[0].replica_directory)
        # As on a machine without the original.
        (copies[0].replica_directory / "origin.v1").unlink()
        machines[0].start_replica()
        cluster.wait_until_healthy()

        machines[2].stop_replica()
        address = cluster.allocate_addresses(1)[0] if IS_CONTROL else first_address
        cluster.run_command("shard", "replace", "--shard", 0, "--replica", 2, address)
        machines[2] = Machine(cluster, 0, 2)
        for machine in machines:
            machine.copy_cluster_file()
        if "before-return" in sys.argv:
            for machine in machines:
                machine.stop_replica()
        machines[2].start_replica()
        if "before-return" not in sys.argv:
            cluster.wait_until_healthy()

        config = read_config(copies[0].cluster_file)
        config.update(shards=[cluster.allocate_addresses(3)], address_version=1)
        for machine in copies:
            write_config(machine.cluster_file, config)
        copies[0].force_verification()
        for machine in copies:
            machine.start_replica()
        cluster.wait_until_healthy(copies[0].cluster_file)
        time.sleep(3)
        for machine in copies:
            machine.stop_replica()
        for machine in machines:
            machine.stop_replica()
        for machine in machines:
            machine.start_replica()
        time.sleep(3)  # The original can serve until the repaired machine answers.

        with caravel.connect(cluster.cluster_file) as client:
            try:
                got = client.get_run(run.id, HANG_TIMEOUT_S).result(HANG_TIMEOUT_S)
            except caravel.CaravelError as error:
                got = repr(error)
        print(cluster.run_command("shard", check=False).stdout)
    return report_outcome("7 from the original, after the copy has stopped", got, got == 7)


if __name__ == "__main__":
    sys.exit(main())
