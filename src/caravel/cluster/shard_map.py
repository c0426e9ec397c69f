"""Changes to the shard map, of which every shard keeps its own copy."""

import itertools
from pathlib import Path

from caravel.cluster.cluster_file_lock import lock_cluster_file
from caravel.cluster.inspection import merge_shard_map, probe_replicas
from caravel.cluster.shard_requests import call_every_shard, call_shard
from caravel.cluster.users import list_user_records
from caravel.configuration.cluster_file import (
    ClusterConfig,
    load_cluster_config,
    save_cluster_config,
)
from caravel.protocol.client_messages import (
    GetReplicaStatus,
    PingLeader,
    PutUser,
    ReplicaStatus,
    SetShardAddresses,
)
from caravel.protocol.errors import ConfigurationError
from caravel.protocol.quotas import SyncQuotas


def publish_shard(cluster_file: Path, shard_index: int) -> None:
    """Announce the running shard `shard_index`, so that clients and workers start to use it.

    Of several shards that were initialized with this index, the first in shard 0's log is added.
    """
    config = load_cluster_config(cluster_file)
    config.validate_replica(shard_index, 0)
    addresses = config.shards[shard_index]
    config = _refresh_and_check_shard(config, shard_index, addresses)
    if (added_count := len(config.build_shard_map().shards)) < shard_index:
        raise ConfigurationError(
            f"shards are added in order; run `caravel shard add --shard {added_count}` first"
        )
    call_shard(config, shard_index, PingLeader(), int)  # Only a leader answers.
    membership = call_shard(config, shard_index, GetReplicaStatus(), ReplicaStatus).membership
    addition = SetShardAddresses(
        shard_index, membership.list_addresses(), membership.shard_version, is_addition=True
    )
    # The new shard must be complete before any client learns of it. Its file can be outdated.
    _copy_users(config, shard_index)
    for index, earlier_addresses in enumerate(config.shards[:shard_index]):
        entry = SetShardAddresses(index, earlier_addresses, config.get_shard_version(index))
        call_shard(config, shard_index, entry)
    call_shard(config, shard_index, SyncQuotas())
    call_shard(config, shard_index, addition)
    call_shard(config, 0, addition)
    config = _refresh_and_check_shard(config, shard_index, addition.addresses)
    _copy_users(config, shard_index)  # A `caravel user revoke` may have run since the first copy.
    if shard_index in load_cluster_config(cluster_file).unadded_shards:
        with lock_cluster_file(cluster_file) as saved_config:
            merged_config = merge_shard_map(saved_config, config.build_shard_map())
            save_cluster_config(merged_config, cluster_file)
    call_every_shard(config, addition)


def _refresh_and_check_shard(
    config: ClusterConfig, shard_index: int, addresses: list[str]
) -> ClusterConfig:
    """Like `refresh_shard_map`, but raise if `shard_index` was added with other `addresses`."""
    published = call_shard(config, 0, GetReplicaStatus(), ReplicaStatus).get_shard_map()
    for added_addresses in published.shards[shard_index : shard_index + 1]:
        # A minority may have been replaced since an earlier `caravel shard add`.
        if 2 * len(set(added_addresses) & set(addresses)) <= len(addresses):
            remedy = (
                f"if addresses={addresses} are from another `caravel shard init`, stop those "
                "replicas, delete their directories, and run `caravel shard init` again"
                if shard_index in config.unadded_shards
                else f"if it has moved to addresses={addresses}, list those in every node's "
                "cluster file, and restart the nodes"
            )
            raise ConfigurationError(
                f"shard={shard_index} is already added, at addresses={added_addresses}; {remedy}"
            )
    return merge_shard_map(config, published)


def _copy_users(config: ClusterConfig, shard_index: int) -> None:
    for user in list_user_records(config):
        call_shard(config, shard_index, PutUser(user))


def correct_shard_map(config: ClusterConfig) -> None:
    """Give each shard's current addresses to the leaders that have older ones."""
    leaders = [
        report.status
        for report in probe_replicas(config, checks_health=False)
        if report.status and report.status.is_leader
        if report.shard_index not in config.unadded_shards
    ]
    for source, recipient in itertools.permutations(leaders, 2):
        index, membership = source.shard_index, source.membership
        entry = SetShardAddresses(index, membership.list_addresses(), membership.shard_version)
        if index < len(recipient.shards) and recipient.shards[index] != entry.addresses:
            call_shard(config, recipient.shard_index, entry)
