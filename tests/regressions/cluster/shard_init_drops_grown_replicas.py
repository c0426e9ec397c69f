"""`shard init` removes the addresses that `shard grow` wrote, if those replicas have not started.

The control leaves `shard init` out.
"""

import sys

from _deployment import Cluster
from _support import IS_CONTROL, report_outcome, wait_until

with Cluster() as cluster:
    cluster.initialize_cluster([cluster.allocate_addresses(3)])
    cluster.start_replicas()
    cluster.wait_until_healthy()
    cluster.run_command("shard", "grow", "--shard", 0, ",".join(cluster.allocate_addresses(2)))
    if not IS_CONTROL:
        cluster.run_command("shard", "init", ",".join(cluster.allocate_addresses(3)))
    cluster.start_replica(0, 3)
    is_started = cluster.wait_for_start("store-0-3")
    if is_started:
        wait_until(lambda: cluster.list_replicas()[3]["state"] == "follower")
    outcome = cluster.read_output("store-0-3").strip()
sys.exit(report_outcome("replica 3 to start", outcome, is_started))
