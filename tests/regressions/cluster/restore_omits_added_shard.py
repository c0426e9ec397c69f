# marks: slow
"""A shard that was added after the backup confirms runs after the restore, and none is executed.

Its machine keeps running, and a user's file lists it. The restored shard 0 and its worker do not.
"""

import shutil
import sys
import time

from _deployment import Cluster
from _support import HANG_TIMEOUT_S, report_outcome, wait_until

import caravel


def list_outcomes(client):
    runs = [client.submit(caravel.task(abs).bind(-1)) for _ in range(12)]
    try:
        return {(run.id[:2], run.result(HANG_TIMEOUT_S)) for run in runs}
    except caravel.RunTimeoutError as error:
        return {repr(error)}


def main():
    with Cluster() as cluster:
        cluster.initialize_cluster([cluster.allocate_addresses(1)])
        backup = shutil.copytree(cluster.directory, cluster.root / "backup")
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.add_shard(cluster.allocate_addresses(1))
        cluster.stop_nodes()
        later_file = cluster.directory.rename(cluster.root / "later") / "cluster.toml"
        backup.rename(cluster.directory)
        cluster.start_replicas()
        cluster.start_replica(1, 0, later_file)
        cluster.start_worker()
        cluster.wait_until_healthy(later_file)
        time.sleep(20)  # Shard 1 needs three replies of shard 0, one per second.
        with caravel.connect(later_file) as client:
            got = list_outcomes(client)
            cluster.run_command("shard", "add", "--shard", 1, cluster_file=later_file)
            wait_until(
                lambda: ("01", 1) in list_outcomes(client), description="a result of shard 1"
            )
    return report_outcome("results of shard 0 only", got, got == {("00", 1)})


if __name__ == "__main__":
    sys.exit(main())
