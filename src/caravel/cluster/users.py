"""Issues and revokes credentials. Every shard keeps its own copy of the revocations."""

from pathlib import Path
from typing import Literal

import msgspec

from caravel.cluster.shard_requests import call_every_shard, call_shard, refresh_shard_map
from caravel.configuration.cluster_file import ClusterConfig, save_cluster_config
from caravel.protocol.client_messages import ListUsers, PutUser, UserInfo
from caravel.protocol.errors import ConfigurationError
from caravel.transport.credentials import NODE_PRINCIPAL, issue_credentials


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
    user_config = ClusterConfig(config.cluster_id, config.build_shard_map().shards, credentials)
    user_config.address_version = config.address_version
    user_config.min_membership_versions = config.min_membership_versions
    save_cluster_config(user_config, output_file)
    return user


def revoke_credentials(config: ClusterConfig, name_or_id: str) -> list[UserInfo]:
    """Revoke the credential with ID `name_or_id`, or all credentials of that user."""
    revoked = [
        msgspec.structs.replace(user, is_revoked=True)
        for user in list_users(config)
        if name_or_id in (user.name, user.credential_id)
    ]
    if not revoked:
        raise ConfigurationError(
            f"no credential has the user name or ID {name_or_id!r}; see `caravel user list`"
        )
    _record_revocations(config, revoked)
    return revoked


def _record_revocations(config: ClusterConfig, users: list[UserInfo]) -> None:
    own_id = config.credentials.principal.credential_id
    own_requests = [PutUser(user) for user in users if user.credential_id == own_id]
    other_requests = [PutUser(user) for user in users if user.credential_id != own_id]
    # In this order, a concurrent `caravel shard add` copies the revocation or is in the shard map.
    for request in other_requests:
        call_shard(config, 0, request)
    config = refresh_shard_map(config)
    call_every_shard(config, *other_requests, *own_requests, revokes_caller=bool(own_requests))
    for request in own_requests:
        call_shard(config, 0, request)
