# marks: slow
"""A cluster file from before a replacement reads another shard as shard 0 (STO16, DUR2, P4).

Replica 0 of shard 0 is replaced. Its erased machine later becomes a replica of a new shard.
The user's file still names two live replicas of shard 0.
With --control, the new shard uses only addresses that were never used.
"""

import json
import sys

from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel


@caravel.task
def square(value):
    return value * value


def main():
    with Cluster() as cluster:
        first_shard = cluster.allocate_addresses(3)
        cluster.initialize_cluster([first_shard])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.start_worker()
        user_file = cluster.root / "ada.toml"
        cluster.run_command("user", "issue", "ada", "--output", user_file)
        with caravel.connect(user_file) as client:
            runs = [client.submit(square.bind(value)) for value in range(3)]
            assert [run.result(HANG_TIMEOUT_S) for run in runs] == [0, 1, 4]

        cluster.replace_replica(0, 0, cluster.allocate_addresses(1)[0])
        second_shard = cluster.allocate_addresses(3)
        if not IS_CONTROL:
            second_shard[0] = first_shard[0]
        cluster.add_shard(second_shard)
        assert cluster.run_command("result", runs[2].id).stdout.strip() == "4"

        result = cluster.run_command("result", runs[2].id, cluster_file=user_file, check=False)
        listing = cluster.run_command("runs", "--json", cluster_file=user_file)
        usage = cluster.run_command("usage", "--json", cluster_file=user_file)
        print("usage:", json.loads(usage.stdout))
        got = (result.stdout.strip() or result.stderr.strip(), len(json.loads(listing.stdout)))
    return report_outcome("(result, listed_run_count)=('4', 3)", got, got == ("4", 3))


if __name__ == "__main__":
    sys.exit(main())
