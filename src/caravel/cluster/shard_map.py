"""Changes to the shard map, of which every shard keeps its own copy."""

from caravel.cluster.inspection import probe_replicas
from caravel.cluster.shard_requests import call_every_shard, call_shard, refresh_shard_map
from caravel.cluster.users import list_users
from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.client_messages import PingLeader, PutUser, SetShardAddresses


def publish_shard(config: ClusterConfig, shard_index: int) -> None:
    """Announce the running shard `shard_index`, so that clients and workers start to use it."""
    config.validate_replica(shard_index, 0)
    config = refresh_shard_map(config)
    call_shard(config, shard_index, PingLeader(), int)
    for user in list_users(config):
        call_shard(config, shard_index, PutUser(user))
    call_every_shard(config, SetShardAddresses(shard_index, config.shards[shard_index]))


def correct_shard_map(config: ClusterConfig) -> None:
    """Give the addresses in `config` to each shard whose leader has other addresses."""
    for report in probe_replicas(config, checks_health=False):
        if report.status is not None and report.status.is_leader:
            for shard_index, addresses in enumerate(config.shards[: len(report.status.shards)]):
                if (
                    shard_index != report.shard_index
                    and addresses != report.status.shards[shard_index]
                ):
                    call_shard(
                        config, report.shard_index, SetShardAddresses(shard_index, addresses)
                    )
