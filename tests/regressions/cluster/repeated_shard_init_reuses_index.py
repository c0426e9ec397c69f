# marks: slow
"""Two `caravel shard init` commands create two shards with one index, and runs are lost (P1, OPS12).

Each command runs on a machine with its own copy of cluster.toml, before either `shard add`.
Both print `--shard 1`, and both `caravel shard add --shard 1` report success.
With --control, the first shard is added before the second `shard init`.
"""

import collections
import json
import shutil
import sys

from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel

CLIENT_COUNT = 24


@caravel.task
def square(value):
    return value * value


def initialize_shard(cluster, cluster_file):
    addresses = ",".join(cluster.allocate_addresses(3))
    output = cluster.run_command(
        "shard", "init", addresses, "--json", cluster_file=cluster_file
    ).stdout
    shard_index = json.loads(output)["shard_index"]
    for replica_index in range(3):
        name = f"store-{cluster_file.parent.name}-{replica_index}"
        cluster.start_replica(shard_index, replica_index, cluster_file, name)
    cluster.wait_until_healthy(cluster_file)
    return shard_index


def add_shard(cluster, cluster_file, shard_index):
    result = cluster.run_command(
        "shard", "add", "--shard", shard_index, cluster_file=cluster_file, check=False
    )
    print(f"{cluster_file.parent.name}: {result.stdout}{result.stderr}", end="")
    return result.returncode == 0


def main():
    with Cluster() as cluster:
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.start_worker()
        first_file, second_file = (
            cluster.root / name / "cluster.toml" for name in ("first", "second")
        )
        for path in (first_file, second_file):
            path.parent.mkdir()
            shutil.copy(cluster.cluster_file, path)

        first_index = initialize_shard(cluster, first_file)
        if IS_CONTROL:
            add_shard(cluster, first_file, first_index)
        second_index = initialize_shard(cluster, second_file)
        add_shard(cluster, first_file, first_index)
        if not add_shard(cluster, second_file, second_index):
            return report_outcome("a refusal, or no lost run", "a refusal", True)

        run_ids = []
        for value in range(CLIENT_COUNT):
            with caravel.connect(second_file) as client:
                run_ids.append(client.submit(square.bind(value)).id)
        outcomes = collections.Counter()
        with caravel.connect(cluster.cluster_file) as client:
            for value, run_id in enumerate(run_ids):
                try:
                    assert client.get_run(run_id).result(HANG_TIMEOUT_S) == value * value
                    outcomes["completed"] += 1
                except caravel.CaravelError as error:
                    outcomes[type(error).__name__] += 1
        print("`caravel shard` with the second file is healthy:", cluster.is_healthy(second_file))
    expected = {"completed": CLIENT_COUNT}
    return report_outcome(expected, dict(outcomes), outcomes == expected)


if __name__ == "__main__":
    sys.exit(main())
