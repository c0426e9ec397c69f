# marks: slow
"""With an admin's file, `caravel drain` says "drained" at a leader change, while a task still runs.

The control uses the nodes' cluster file.
"""

import sys
import time

from _deployment import Cluster
from _support import IS_CONTROL, report_outcome, wait_until

import caravel

with Cluster() as cluster:
    cluster.initialize_cluster([cluster.allocate_addresses(3)])
    cluster.start_replicas()
    cluster.wait_until_healthy()
    cluster.start_worker()
    admin_file = cluster.root / "admin.toml"
    cluster.run_command("user", "issue", "grace", "--admin", "--output", admin_file)
    with caravel.connect(cluster.cluster_file) as client:
        client.submit(caravel.task(time.sleep).bind(280))
    wait_until(
        lambda: "1/2 slots" in cluster.run_command("nodes").stdout, description="a running task"
    )
    cluster_file = None if IS_CONTROL else admin_file
    drain = cluster.start_process("drain", "drain", "worker", cluster_file=cluster_file)
    wait_until(lambda: "draining" in cluster.run_command("nodes").stdout, description="the drain")
    for _ in range(10):
        if drain.poll() is None:
            leader = cluster.wait_for_leader()
            cluster.stop_process(leader["name"])
            cluster.start_replica(0, leader["replica_index"])
            cluster.wait_until_healthy()
    assert cluster.processes["worker"].poll() is None
    outcome = "a wait" if drain.poll() is None else cluster.read_output("drain").strip()
sys.exit(report_outcome("a wait for the running worker", outcome, outcome == "a wait"))
