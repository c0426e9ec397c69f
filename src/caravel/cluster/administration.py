"""Changes to the shard map and the user list, of which every shard keeps its own copy."""

from collections import Counter
from pathlib import Path
from typing import Literal

import msgspec

from caravel.cluster.inspection import (
    ReplicaReport,
    call_shard,
    find_leaders,
    merge_shard_map,
    probe_cluster,
    probe_replicas,
)
from caravel.cluster.polling import poll_until
from caravel.configuration.cluster_file import (
    ClusterConfig,
    load_cluster_config,
    save_cluster_config,
)
from caravel.protocol.client_messages import (
    GetReplicaStatus,
    ListUsers,
    PingLeader,
    PutUser,
    ReplicaStatus,
    RequestBody,
    SetShardAddresses,
    TransferLeadership,
    UserInfo,
)
from caravel.protocol.errors import ClusterUnavailableError, ConfigurationError
from caravel.transport.credentials import NODE_PRINCIPAL, issue_credentials, require_node_role

_TRANSFER_TIMEOUT_S = 10.0


def call_every_shard(config: ClusterConfig, *bodies: RequestBody) -> None:
    """Apply the idempotent `bodies` on each shard that answers, and raise if one does not."""
    unavailable_indices = []
    for shard_index in range(len(config.shards)):
        try:
            for body in bodies:
                call_shard(config, shard_index, body)
        except ClusterUnavailableError:
            unavailable_indices.append(shard_index)
    if unavailable_indices:
        raise ClusterUnavailableError(
            f"shards {unavailable_indices} did not confirm the change; check them with "
            "`caravel shard status`, then repeat this command"
        )


def refresh_shard_map(config: ClusterConfig) -> ClusterConfig:
    """Return `config` with the addresses that shard 0 has, which may be newer than the file's."""
    published = call_shard(config, 0, GetReplicaStatus(), ReplicaStatus).shards
    return merge_shard_map(config, published)


def publish_shard(config: ClusterConfig, shard_index: int) -> None:
    """Announce the running shard `shard_index`, so that clients and workers start to use it."""
    config.validate_replica(shard_index, 0)
    config = refresh_shard_map(config)
    call_shard(config, shard_index, PingLeader())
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


def revoke_credentials(config: ClusterConfig, name_or_id: str) -> list[UserInfo]:
    """Revoke the credential with ID `name_or_id`, or all credentials of that user."""
    config = refresh_shard_map(config)
    revoked = [
        msgspec.structs.replace(user, is_revoked=True)
        for user in list_users(config)
        if name_or_id in (user.name, user.credential_id)
    ]
    if not revoked:
        raise ConfigurationError(
            f"no credential has the user name or ID {name_or_id!r}; see `caravel user list`"
        )
    call_every_shard(config, *map(PutUser, revoked))
    return revoked


def list_users(config: ClusterConfig) -> list[UserInfo]:
    users: list[UserInfo] = call_shard(config, 0, ListUsers(), list[UserInfo])
    return users


def issue_user_file(
    config: ClusterConfig, name: str, role: Literal["admin", "user"], output_file: Path
) -> UserInfo:
    """Write a cluster file with a new credential of the user `name`."""
    credentials = issue_credentials(config.credentials, name, role)
    if name == NODE_PRINCIPAL.name and role != "admin":
        raise ConfigurationError(f"name={name!r} owns the operator's runs; choose another name")
    if output_file.exists() or not output_file.parent.is_dir():
        raise ConfigurationError(
            f"output={output_file} must be a new file in an existing directory"
        )
    config = refresh_shard_map(config)
    user = UserInfo(name, role, credentials.principal.credential_id, is_revoked=False)
    # Recorded first, so that no credential exists that cannot be listed and revoked.
    call_shard(config, 0, PutUser(user))
    save_cluster_config(ClusterConfig(config.cluster_id, config.shards, credentials), output_file)
    return user


def choose_leaders(reports: list[ReplicaReport]) -> list[ReplicaReport]:
    """Return for each shard a verified replica, so that the hosts' leader counts are most even."""
    current_names = find_leaders(reports)
    leaders = {report.shard_index: report for report in reports if report.name in current_names}
    candidates = [report for report in reports if report.is_verified]
    while transfers := _find_transfer_chain(leaders, candidates):
        leaders |= {report.shard_index: report for report in transfers}
    return [leaders[shard_index] for shard_index in sorted(leaders)]


def _find_transfer_chain(
    leaders: dict[int, ReplicaReport], candidates: list[ReplicaReport]
) -> list[ReplicaReport]:
    """Return new leaders that move one leadership to a host with at least two fewer, if any."""
    leader_counts = Counter(leader.host for leader in leaders.values())
    for source_host, source_count in leader_counts.most_common():
        # A breadth-first search. The hosts inside a chain gain one leader and lose one.
        chains: dict[str, list[ReplicaReport]] = {source_host: []}
        queue = [source_host]
        for host in queue:
            if leader_counts[host] <= source_count - 2:
                return chains[host]
            for candidate in candidates:
                leader = leaders.get(candidate.shard_index)
                if leader and leader.host == host and candidate.host not in chains:
                    chains[candidate.host] = [*chains[host], candidate]
                    queue.append(candidate.host)
    return []


def balance_leaders(config: ClusterConfig) -> None:
    """Spread the leaders of the shards that have one over the hosts."""
    config, reports = probe_cluster(config)
    targets = [
        leader for leader in choose_leaders(reports) if leader.name not in find_leaders(reports)
    ]
    for target in targets:
        call_shard(config, target.shard_index, TransferLeadership(target.replica_index))
    names = {target.name for target in targets}
    if not poll_until(lambda: names <= find_leaders(probe_replicas(config)), _TRANSFER_TIMEOUT_S):
        raise ClusterUnavailableError(
            f"not all of {sorted(names)} lead after timeout_s={_TRANSFER_TIMEOUT_S}; "
            "check them with `caravel shard status`"
        )


def correct_shard_map(config: ClusterConfig) -> None:
    """Publish the addresses in `config` of each shard for which a replica has other addresses."""
    shard_maps = [report.status.shards for report in probe_replicas(config) if report.status]
    for shard_index, addresses in enumerate(config.shards):
        if any(shard_map[shard_index] != addresses for shard_map in shard_maps):
            call_every_shard(config, SetShardAddresses(shard_index, addresses))
