# requires: root unshare
# marks: slow
# case: --force-verify
# case: --move
"""P1, STO15, STO16: abandoned machines take a resumed shard's place in shard 0's map.

All machines of shard 1 fail, and it resumes at new addresses with `address_version = 1` in every
file, as in "A stalled shard". It confirms runs. The old machines boot, and the new ones reboot.
Shard 0 then logs the old addresses, and keeps them. A worker that starts meanwhile with the
current file joins the abandoned machines for good, so the shard's runs never execute.

--move: the shard is moved with copies of its disks instead.
--control: the old machines stay off.
"""

import shutil
import sys
import time

from _deployment import Cluster, read_config, write_config
from _store_machines import Machine, start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel
from caravel.protocol.identifiers import get_shard_index


def submit_to_shard(client, shard_index):
    while get_shard_index((run := client.submit(caravel.task(abs).bind(-7))).id) != shard_index:
        pass
    return run


def read_result(client, run_id):
    try:
        return client.get_run(run_id).result(HANG_TIMEOUT_S)
    except caravel.CaravelError as error:
        return repr(error)


def resume_at_new_addresses(cluster, shards):
    for machine in shards[0] + shards[1]:
        machine.stop_replica()
    config = read_config(cluster.cluster_file)
    config["shards"][1], config["address_version"] = cluster.allocate_addresses(3), 1
    write_config(cluster.cluster_file, config)
    machines = [Machine(cluster, 1, index) for index in range(3)]
    for machine, old_machine in zip(machines, shards[1], strict=True):
        if "--move" in sys.argv:
            shutil.copytree(old_machine.replica_directory, machine.replica_directory)
            (machine.replica_directory / "origin.v1").unlink(missing_ok=True)
        elif machine.replica_index < 2:  # 0.4.0 needs a forced majority.
            machine.replica_directory.mkdir()
            machine.force_verification()
    for machine in shards[0] + machines:
        machine.copy_cluster_file()
        machine.start_replica()
    cluster.wait_until_healthy()
    return machines


def main():
    with Cluster() as cluster:
        shards = start_machines(cluster, [3, 3])
        machines = resume_at_new_addresses(cluster, shards)
        cluster.start_worker()
        with caravel.connect(cluster.cluster_file) as client:
            run = submit_to_shard(client, 1)
            assert run.result(HANG_TIMEOUT_S) == 7
        for machine in [] if IS_CONTROL else shards[1]:
            machine.remove_marker()
            machine.start_replica()
        time.sleep(6)
        for machine in machines:
            machine.stop_replica()
            machine.remove_marker()
        time.sleep(6)
        # These start during the reboot, so shard 0 answers them first.
        cluster.stop_process("worker", 9)
        cluster.start_worker("worker-2")
        with caravel.connect(cluster.cluster_file) as client:
            client.submit(caravel.task(abs).bind(-7), idempotency_key="shard-local:daily").wait(
                HANG_TIMEOUT_S
            )
            for machine in machines:
                machine.start_replica()
            cluster.wait_until_healthy()
            time.sleep(8)
            got = [read_result(client, run.id)]
            later_run = submit_to_shard(client, 1)
            got.append(read_result(client, later_run.id))
        print(cluster.run_command("shard", check=False).stdout)
    return report_outcome("7 from both confirmed runs", got, got == [7, 7])


if __name__ == "__main__":
    sys.exit(main())
