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
    outcome = wait_until(lambda: cluster.read_output("store-0-3"), description="its output").strip()
sys.exit(report_outcome("replica 3 to start", outcome, "is ready" in outcome))
