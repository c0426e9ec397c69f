# marks: slow
"""Concurrent `caravel shard replace` commands overwrite each other's cluster.toml (OPS9, STO15).

A store machine holds one replica of each of three shards, as docs/deployment.md recommends. After
its loss, the three replacements run at once. Each exits with 0.
With --control, they run in turn.
"""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Cluster, read_config
from _support import IS_CONTROL, report_outcome

SHARD_COUNT = 3


def main():
    with Cluster() as cluster:
        cluster.initialize_cluster([cluster.allocate_addresses(3) for _ in range(SHARD_COUNT)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        rows = cluster.list_nodes()
        replica_pids = {row["name"]: row["pid"] for row in rows}
        for shard_index in range(SHARD_COUNT):
            # A paused replica is silent, like a machine without power.
            os.kill(replica_pids[f"store-{shard_index}-2"], signal.SIGSTOP)
        time.sleep(3)
        addresses = cluster.allocate_addresses(SHARD_COUNT)

        def replace_replica(shard_index):
            cluster.run_command(
                "shard", "replace", "--shard", shard_index, "--replica", 2, addresses[shard_index]
            )

        with ThreadPoolExecutor(1 if IS_CONTROL else SHARD_COUNT) as pool:
            list(pool.map(replace_replica, range(SHARD_COUNT)))
        config = read_config(cluster.cluster_file)
        got = {
            "new_address_count": sum(shard[2] in addresses for shard in config["shards"]),
            "raised_version_count": sum(map(bool, config["min_membership_versions"])),
        }
    expected = dict.fromkeys(got, SHARD_COUNT)
    return report_outcome(expected, got, got == expected)


if __name__ == "__main__":
    sys.exit(main())
