# marks: slow
"""After the documented move, a worker that starts before shard 1 never serves it (OPS13, DUR1).

The second shard was added with `caravel shard add`, which logs its addresses in shard 0.
With --control, `caravel init` creates both shards, so no log has another shard's addresses.
"""

import collections
import sys
import time
import urllib.request

from _deployment import Cluster, read_config, write_config
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel

RUN_COUNT = 12


@caravel.task
def square(value):
    return value * value


def main():
    with Cluster() as cluster:
        old_shards = [cluster.allocate_addresses(3) for _ in range(2)]
        cluster.initialize_cluster(old_shards if IS_CONTROL else old_shards[:1])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            cluster.add_shard(old_shards[1])
        with caravel.connect(cluster.cluster_file) as client:
            runs = [client.submit(square.bind(value)) for value in range(RUN_COUNT)]
        cluster.stop_nodes()

        config = read_config(cluster.cluster_file)
        config["shards"] = [cluster.allocate_addresses(3) for _ in range(2)]
        config["address_version"] = 1
        write_config(cluster.cluster_file, config)
        for replica_index in range(3):
            cluster.start_replica(0, replica_index)
        (metrics_address,) = cluster.allocate_addresses(1)
        options = ["--slots", 2, "--memory-limit", "256MiB", "--metrics-address", metrics_address]
        cluster.start_process("worker", "worker", *options)
        assert cluster.wait_for_start("worker")
        time.sleep(3)
        for replica_index in range(3):
            cluster.start_replica(1, replica_index)
        cluster.wait_until_healthy()

        outcomes = collections.Counter()
        with caravel.connect(cluster.cluster_file) as client:
            deadline = time.monotonic() + HANG_TIMEOUT_S
            for value, run in enumerate(runs):
                try:
                    assert (
                        client.get_run(run.id).result(max(deadline - time.monotonic(), 1))
                        == value**2
                    )
                    outcomes["completed"] += 1
                except caravel.RunTimeoutError as error:
                    print(error)
                    outcomes[f"unfinished on shard {int(run.id[:2], 16)}"] += 1
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        print("the worker's /health:", opener.open(f"http://{metrics_address}/health").status)
        print(cluster.run_command("nodes").stdout)
    expected = {"completed": RUN_COUNT}
    return report_outcome(expected, dict(outcomes), outcomes == expected)


if __name__ == "__main__":
    sys.exit(main())
