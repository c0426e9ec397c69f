# requires: root unshare
# marks: slow
"""`force-verify` of the only replica with data does not restart its shard.

Two of three machines are lost, and the third has rebooted. The operator starts two empty replicas,
and forces "the unverified replica with the newest data", as `caravel shard` says.
In the control, the third machine has not rebooted, so an empty replica is forced. It needs root.
"""

import sys

from _deployment import Cluster
from _store_machines import start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

import caravel


def find_advice(cluster):
    problem = cluster.list_replicas()[0]["problem"] or ""
    return "force-verify" in problem and problem


with Cluster() as cluster:
    (machines,) = start_machines(cluster, [3])
    cluster.start_worker()
    with caravel.connect(cluster.cluster_file) as client:
        run = client.submit(caravel.task(abs).bind(-7))
        run.result(HANG_TIMEOUT_S)
        cluster.wait_until_healthy()
        rebooted_machines = machines[1:] if IS_CONTROL else machines
        for machine in rebooted_machines:
            machine.stop_replica(9)
            machine.remove_marker()
        for machine in machines[1:]:
            machine.erase_disk()
        for machine in rebooted_machines:
            machine.start_replica()
        wait_until(cluster.list_replicas, description="an answer")
        print(wait_until(lambda: find_advice(cluster), description="the advice to force a replica"))
        forced = rebooted_machines[0]
        forced.stop_replica()
        forced.force_verification()
        forced.start_replica()
        try:
            outcome = client.get_run(run.id, HANG_TIMEOUT_S).result(HANG_TIMEOUT_S)
        except caravel.CaravelError as error:
            outcome = type(error).__name__
            print(cluster.run_command("shard", check=False).stdout)
sys.exit(report_outcome(7, outcome, outcome == 7))
