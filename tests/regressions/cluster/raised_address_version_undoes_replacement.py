# requires: root unshare
# marks: slow
"""A follower that restarts with a raised `address_version` ignores a later replacement.

Shard 0 loses two machines, and is recovered at new addresses (docs/deployment.md, "A stalled
shard"). Later a follower of shard 1 restarts with the current file, and another machine of shard 1
is replaced. Shard 1 shows as healthy, but does not survive the loss of its leader.
The control recovers shard 0 at its old addresses. It needs root.
"""

import sys
import time

from _deployment import Cluster, read_config, write_config
from _store_machines import replace_machine, start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel
from caravel.protocol.identifiers import get_shard_index


def list_states(cluster):
    return [row["state"] for row in cluster.list_replicas() if row["shard_index"] == 1]


def recover_shard(cluster, machines):
    for machine in machines:
        machine.stop_replica()
    if not IS_CONTROL:
        config = read_config(cluster.cluster_file)
        config["shards"][0][1:] = cluster.allocate_addresses(2)
        write_config(cluster.cluster_file, {"address_version": 1, **config})
    for machine in machines[1:]:
        machine.erase_disk()
        machine.remove_marker()
        machine.replica_directory.mkdir()
    for machine in machines:
        machine.copy_cluster_file()
    machines[1].force_verification()
    for machine in machines:
        machine.start_replica()
    cluster.wait_until_healthy()


with Cluster() as cluster:
    recovered_machines, machines = start_machines(cluster, [3, 3])
    recover_shard(cluster, recovered_machines)
    cluster.start_worker()
    with caravel.connect(cluster.cluster_file) as client:
        while get_shard_index((run := client.submit(caravel.task(abs).bind(-7))).id) == 0:
            pass
        assert run.result(HANG_TIMEOUT_S) == 7
        leader = machines[cluster.wait_for_leader(1)["replica_index"]]
        restarted, replaced = (machine for machine in machines if machine is not leader)
        restarted.stop_replica()
        restarted.copy_cluster_file()
        restarted.start_replica()
        cluster.wait_until_healthy()
        replace_machine(cluster, machines, replaced.replica_index)
        cluster.wait_until_healthy()
        print(run.id, "after the replacement:", list_states(cluster))
        leader.stop_replica(9)
        time.sleep(1)
        try:
            outcome = run.result(HANG_TIMEOUT_S)
        except caravel.CaravelError as error:
            outcome = type(error).__name__
        print(cluster.run_command("shard", check=False).stdout)
sys.exit(report_outcome("7 with 2 of 3 replicas up", outcome, outcome == 7))
