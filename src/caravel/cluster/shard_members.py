"""Replaces and adds the members of a shard. Its leader completes each change by itself."""

import asyncio
import time
from pathlib import Path

from msgspec.structs import replace

from caravel.cluster.cluster_file_lock import lock_cluster_file
from caravel.cluster.inspection import (
    ReplicaReport,
    find_membership,
    merge_shard_map,
    probe_cluster,
    run_coroutine,
)
from caravel.cluster.shard_map import correct_shard_map
from caravel.configuration.cluster_file import (
    ClusterConfig,
    load_cluster_config,
    save_cluster_config,
    validate_shards,
)
from caravel.protocol.client_messages import ChangeMember, ReplicaStatus
from caravel.protocol.errors import ClusterUnavailableError, ConfigurationError
from caravel.protocol.limits import MAX_REPLICA_COUNT
from caravel.protocol.membership import (
    MEMBER_ID_STRIDE,
    MemberChange,
    Membership,
    Role,
    get_replica_index,
)
from caravel.store_client.probe import call_replica
from caravel.transport.connection import CONNECT_ERRORS
from caravel.transport.credentials import require_node_role

_CHANGE_TIMEOUT_S = 20.0
# Without a leader for this long, a shard is stalled rather than in an election.
_STALL_TIMEOUT_S = 5.0
_REQUEST_TIMEOUT_S = 1.0
_RETRY_INTERVAL_S = 0.1


def replace_replica(
    cluster_file: Path, shard_index: int, replica_index: int, address: str, is_lost: bool = False
) -> None:
    """Log a new member at `address` as the successor of a stopped replica."""
    config, reports, membership = _probe_shard(cluster_file, shard_index)
    if not (members := membership.list_members(replica_index)):
        raise ConfigurationError(
            f"replica={replica_index} is not in shard={shard_index}; "
            "add replicas with `caravel shard grow`"
        )
    newest = members[-1]
    is_running = any(report.status and report.address == newest.address for report in reports)
    if is_running and newest.address != address:
        raise ConfigurationError(
            f"the replica at address={newest.address} is still running; stop it first"
        )
    config.validate_new_addresses([address])
    config.shards[shard_index][replica_index] = address
    validate_shards(config.shards)
    is_repeat = newest.address == address and (is_running or members[0].role is not Role.VOTER)
    member_id = newest.member_id + (0 if is_repeat else MEMBER_ID_STRIDE)
    change = MemberChange(member_id, address, is_lost, config.address_version)
    membership = run_coroutine(_commit_change(config, shard_index, membership, change))
    _publish_membership(cluster_file, config, shard_index, membership)


def grow_shard(cluster_file: Path, shard_index: int, addresses: list[str]) -> range:
    """Log two new members of a shard of 3 replicas, and return their replica indices."""
    config, _, membership = _probe_shard(cluster_file, shard_index)
    replica_indices = range(3, MAX_REPLICA_COUNT)
    current = membership.list_addresses()
    grown = current[: replica_indices.start] + addresses
    if len(grown) != MAX_REPLICA_COUNT or grown[: len(current)] != current or len(current) == 1:
        raise ConfigurationError(
            f"a shard grows from 3 to 5 replicas, by 2 addresses; shard={shard_index} has "
            f"replica_count={len(current)}, and address_count={len(addresses)}"
        )
    config.validate_new_addresses(addresses)
    config.shards[shard_index] = grown
    validate_shards(config.shards)
    for replica_index in replica_indices:
        change = MemberChange(replica_index, grown[replica_index], False, config.address_version)
        membership = run_coroutine(_commit_change(config, shard_index, membership, change))
    _publish_membership(cluster_file, config, shard_index, membership)
    return replica_indices


def _probe_shard(
    cluster_file: Path, shard_index: int
) -> tuple[ClusterConfig, list[ReplicaReport], Membership]:
    saved_config = load_cluster_config(cluster_file)
    require_node_role(saved_config.credentials, "change the replicas of a shard")
    config, reports = probe_cluster(saved_config)
    config.validate_replica(shard_index, 0)
    if shard_index in saved_config.unadded_shards:
        addresses, added_addresses = saved_config.shards[shard_index], config.shards[shard_index]
        if set(addresses).isdisjoint(added_addresses):
            raise ConfigurationError(
                f"shard={shard_index} is already added, at addresses={added_addresses}, not at "
                f"this file's addresses={addresses}; use the cluster file that added it"
            )
    if (membership := find_membership(reports, shard_index)) is None:
        raise ClusterUnavailableError(
            f"no replica of shard={shard_index} answers; start its other replicas first"
        )
    config.shards[shard_index] = membership.list_addresses()
    # Any replica can have restarted with a higher version than this file's or the leader's.
    # One of another shard announces its file's addresses for this shard under that version.
    for report in reports:
        if report.status is not None:
            replica_version = report.status.membership.address_version
            config.address_version = max(config.address_version, replica_version)
    return config, reports, membership


async def _commit_change(
    config: ClusterConfig, shard_index: int, membership: Membership, change: MemberChange
) -> Membership:
    """Send `change` to every member until a leader has applied it. Return that membership."""

    async def send_change(address: str) -> ReplicaStatus | None:
        try:
            request = ChangeMember(shard_index, change)
            return await call_replica(address, config.credentials, request, _REQUEST_TIMEOUT_S)
        except ConfigurationError:
            raise
        except CONNECT_ERRORS:
            return None

    start_time = leader_time = time.monotonic()
    reason = "no replica answers"
    while (now := time.monotonic()) < start_time + _CHANGE_TIMEOUT_S:
        replies = await asyncio.gather(*(send_change(item.address) for item in membership.members))
        statuses = list(filter(None, replies))
        for status in statuses:
            if status.is_leader and change.is_applied_in(status.membership):
                _check_outcome(status.membership, change)
                return status.membership
            if status.leader_index is not None:
                leader_time = now
            if status.membership.version >= membership.version:
                reason = status.stall_reason or "its leader is too slow; see `caravel shard`"
        has_majority = 2 * len(statuses) > membership.count_replicas()
        is_replacement = change.member_id >= MEMBER_ID_STRIDE
        if is_replacement and has_majority and now - leader_time > _STALL_TIMEOUT_S:
            # The others wait for the replaced member. An empty disk would have the same risk.
            change = replace(change, is_predecessor_lost=True)
        await asyncio.sleep(_RETRY_INTERVAL_S)
    raise ClusterUnavailableError(
        f"shard={shard_index} has not committed the change: {reason}. Once the shard resumes, "
        "`caravel shard` shows whether the change took effect"
    )


def _check_outcome(membership: Membership, change: MemberChange) -> None:
    replica_index = get_replica_index(change.member_id)
    if (address := membership.list_addresses()[replica_index]) != change.address:
        raise ConfigurationError(
            f"another command has moved replica={replica_index} to address={address}; "
            f"run `caravel shard replace` to move it to {change.address}"
        )


def _publish_membership(
    cluster_file: Path, config: ClusterConfig, shard_index: int, membership: Membership
) -> None:
    config.shards[shard_index] = membership.list_addresses()
    with lock_cluster_file(cluster_file) as saved_config:
        # Other commands may have changed the file since `config` was read.
        saved_config = merge_shard_map(saved_config, config.build_shard_map())
        if membership.version >= saved_config.get_min_membership_version(shard_index):
            saved_config.shards[shard_index] = membership.list_addresses()
            saved_config.raise_min_membership_version(shard_index, membership.version)
        # This file replaces the machines' files, and the next move must exceed their version.
        saved_config.address_version = max(saved_config.address_version, config.address_version)
        save_cluster_config(saved_config, cluster_file)
    correct_shard_map(saved_config)
