# requires: weed
# marks: slow
"""A replica of another shard confirms an upload, and a completed run has no output (P4, OPS9).

The cluster has two shards and object storage. A replica of shard 1 was replaced, and its machine
boots again with its old service. `caravel shard replace` then names that machine's address for
a replica of shard 0. The operator sees the problem and repeats the command with another address,
as docs/deployment.md says for a wrong address.
With --control, the wrong address is one at which nothing listens.
"""

import collections
import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

from _bucket import serve_bucket
from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel

OUTPUT_SIZE = 100_000
RUN_COUNT = 20


@caravel.task
def create_bytes(size):
    return os.urandom(size)


def read_outcome(client, run_id):
    run = client.get_run(run_id)
    try:
        assert len(run.result(HANG_TIMEOUT_S)) == OUTPUT_SIZE
        return f"{run.get_status()} and readable"
    except caravel.CaravelError as error:
        print(f"{type(error).__name__}: {error}"[:400])
        return f"{run.get_status()} and unreadable"


def main():
    with Cluster() as cluster, serve_bucket(cluster) as storage_file:
        shards = [cluster.allocate_addresses(3) for _ in range(2)]
        cluster.initialize_cluster(shards, "--object-storage", storage_file)
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.start_worker()

        retired_file = cluster.root / "retired-machine" / "cluster.toml"
        retired_file.parent.mkdir()
        shutil.copy(cluster.cluster_file, retired_file)
        cluster.stop_process("store-1-2")
        shutil.move(cluster.directory / "store-1-2", retired_file.parent)
        cluster.run_command(
            "shard", "replace", "--shard=1", "--replica=2", *cluster.allocate_addresses(1)
        )
        cluster.start_replica(1, 2)
        cluster.wait_until_healthy()
        cluster.start_replica(1, 2, retired_file, name="store-retired")
        assert cluster.wait_for_start("store-retired")

        wrong_address = cluster.allocate_addresses(1)[0] if IS_CONTROL else shards[1][2]
        cluster.stop_process("store-0-2")
        shutil.rmtree(cluster.directory / "store-0-2")
        cluster.run_command("shard", "replace", "--shard=0", "--replica=2", wrong_address)
        with caravel.connect(cluster.cluster_file) as client:
            # Such a key selects shard 0.
            runs = [
                client.submit(
                    create_bytes.bind(OUTPUT_SIZE), idempotency_key=f"shard-local:{index}"
                )
                for index in range(RUN_COUNT)
            ]
            for run in runs:
                run.wait(HANG_TIMEOUT_S)
        print(cluster.run_command("shard", check=False).stdout)

        cluster.run_command(
            "shard", "replace", "--shard=0", "--replica=2", *cluster.allocate_addresses(1)
        )
        cluster.start_replica(0, 2)
        cluster.wait_until_healthy()
        with caravel.connect(cluster.cluster_file) as client, ThreadPoolExecutor(RUN_COUNT) as pool:
            outcomes = collections.Counter(pool.map(lambda run: read_outcome(client, run.id), runs))
        print("healthy after the repair:", cluster.is_healthy())
    expected = {"completed and readable": RUN_COUNT}
    return report_outcome(expected, dict(outcomes), outcomes == expected)


if __name__ == "__main__":
    sys.exit(main())
