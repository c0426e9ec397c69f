"""Changes to the shard map, of which every shard keeps its own copy."""

from pathlib import Path

from caravel.cluster.inspection import probe_cluster, probe_replicas
from caravel.cluster.shard_requests import call_every_shard, call_shard, refresh_shard_map
from caravel.cluster.users import list_users
from caravel.configuration.cluster_file import (
    ClusterConfig,
    load_cluster_config,
    save_cluster_config,
)
from caravel.protocol.client_messages import PingLeader, PutUser, SetShardAddresses
from caravel.protocol.errors import ConfigurationError
from caravel.transport.credentials import require_node_role


def publish_shard(config: ClusterConfig, shard_index: int) -> None:
    """Announce the running shard `shard_index`, so that clients and workers start to use it."""
    config.validate_replica(shard_index, 0)
    config = refresh_shard_map(config)
    call_shard(config, shard_index, PingLeader(), int)
    for user in list_users(config):
        call_shard(config, shard_index, PutUser(user))
    call_every_shard(config, SetShardAddresses(shard_index, config.shards[shard_index]))


def replace_replica(cluster_file: Path, shard_index: int, replica_index: int, address: str) -> None:
    """Give a replica a new `address`, in the cluster file and on every shard."""
    config, reports = probe_cluster(load_cluster_config(cluster_file))
    require_node_role(config.credentials, "replace a replica")
    config.validate_replica(shard_index, replica_index)
    previous_address = config.shards[shard_index][replica_index]
    live_addresses = {report.address for report in reports if report.status}
    if previous_address != address and previous_address in live_addresses:
        raise ConfigurationError(
            f"the replica at address={previous_address} is still running; stop it first"
        )
    config.shards[shard_index][replica_index] = address
    save_cluster_config(config, cluster_file)
    call_every_shard(config, SetShardAddresses(shard_index, config.shards[shard_index]))


def correct_shard_map(config: ClusterConfig) -> None:
    """Publish the addresses in `config` of each shard for which a replica has other addresses."""
    shard_maps = [report.status.shards for report in probe_replicas(config) if report.status]
    for shard_index, addresses in enumerate(config.shards):
        if any(shard_map[shard_index] != addresses for shard_map in shard_maps):
            call_every_shard(config, SetShardAddresses(shard_index, addresses))
