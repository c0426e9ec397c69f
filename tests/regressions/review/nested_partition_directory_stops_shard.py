# known-issue: N7
# marks: slow
"""One misplaced directory on one replica's disk stops the deletions and uploads of its shard.

An operator restores a partition with `cp -r backup/3f blobs/v1/3f`, which creates `3f/3f`. The
orphan scan reads that name as a blob ID. If that replica leads after `ORPHAN_DELAY_S`, it logs the
tombstone. The operator then removes the directory and restarts the replica. It takes 12 minutes.
`--control` names the directory `3f.restored`.
"""

import os
import time

from _support import (
    IS_CONTROL,
    describe_shards,
    exit_with_verdict,
    get_follower,
    get_leader,
    list_replicas,
    read_log_messages,
    start_cluster,
    stop_node,
)

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import TransferLeadership

ORPHAN_DELAY_S = 600


@caravel.task
def generate_bytes(size):
    return os.urandom(size)


def restart_replica(cluster, name):
    stop_node(cluster, next(node for node in list_replicas(cluster) if node.name == name))
    cluster.restart_node(name)


def elect_replica(cluster, name):
    """Send the request of `caravel shard balance` until the replica `name` leads."""
    config = load_cluster_config(cluster.cluster_file)
    request = TransferLeadership(int(name.rpartition("-")[2]))
    for _ in range(20):
        call_shard(config, 0, request)
        time.sleep(2)
        if get_leader(cluster).name == name:
            return
    raise TimeoutError(f"the replica with {name=} was not elected")


def get_run_status(client):
    try:
        return client.submit(generate_bytes.bind(300_000), timeout=20).wait(30).value
    except caravel.CaravelError as error:
        return type(error).__name__


def main():
    with start_cluster() as cluster, cluster.connect() as client:
        assert get_run_status(client) == "completed"
        follower = get_follower(cluster)
        nested_path = follower.directory / "blobs/v1/3f" / ("3f.restored" if IS_CONTROL else "3f")
        nested_path.mkdir()
        restart_replica(cluster, follower.name)
        collection_time = time.monotonic() + ORPHAN_DELAY_S
        elect_replica(cluster, follower.name)
        print(f"{follower.name} leads", flush=True)
        time.sleep(collection_time + 20 - time.monotonic())
        print(describe_shards(cluster), flush=True)
        nested_path.rmdir()
        restart_replica(cluster, follower.name)
        time.sleep(5)
        status = get_run_status(client)
        print(describe_shards(cluster))
        for node in list_replicas(cluster):
            print(node.name, read_log_messages(cluster, node.name)[-1:])
    exit_with_verdict("completed", status)


if __name__ == "__main__":
    main()
