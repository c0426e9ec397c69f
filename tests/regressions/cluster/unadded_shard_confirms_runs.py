"""A shard confirms runs before `caravel shard add`, and other clients deny them (DUR2, OPS12).

The steps are those of docs/deployment.md, "Add a shard". A job that uses cluster.toml submits
runs after the new replicas have started. With --control, `shard add` comes before the job.
"""

import collections
import sys

from _deployment import Cluster
from _support import IS_CONTROL, report_outcome

import caravel

RUN_COUNT = 12


@caravel.task
def square(value):
    return value * value


def main():
    with Cluster() as cluster:
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        admin_file = cluster.root / "admin.toml"
        cluster.run_command("user", "issue", "monitor", "--admin", "--output", admin_file)
        cluster.run_command("shard", "init", ",".join(cluster.allocate_addresses(3)))
        for replica_index in range(3):
            cluster.start_replica(1, replica_index)
        cluster.wait_until_healthy()
        if IS_CONTROL:
            cluster.run_command("shard", "add", "--shard", 1)
        with caravel.connect(cluster.cluster_file) as client:
            run_ids = [client.submit(square.bind(value)).id for value in range(RUN_COUNT)]
        outcomes = collections.Counter()
        with caravel.connect(admin_file) as client:
            for run_id in run_ids:
                try:
                    client.get_run(run_id)
                    outcomes["found"] += 1
                except caravel.RunNotFoundError:
                    outcomes["RunNotFoundError"] += 1
    expected = {"found": RUN_COUNT}
    return report_outcome(expected, dict(outcomes), outcomes == expected)


if __name__ == "__main__":
    sys.exit(main())
