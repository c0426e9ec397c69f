"""Issues and revokes credentials. Every shard keeps its own copy of the revocations."""

import re
from pathlib import Path
from typing import Literal

import msgspec

from caravel.cluster.shard_requests import call_every_shard, call_shard, refresh_shard_map
from caravel.configuration.cluster_file import ClusterConfig, save_cluster_config
from caravel.protocol.client_messages import ListUsers, PutUser, UserInfo, build_wildcard_id
from caravel.protocol.errors import ConfigurationError
from caravel.protocol.quotas import (
    QUOTA_SHARD_INDEX,
    ReadQuotas,
    SyncQuotas,
    UpdateQuotas,
    parse_quota_name,
)
from caravel.transport.credentials import (
    CREDENTIAL_ID_LENGTH,
    NODE_PRINCIPAL,
    Principal,
    issue_credentials,
    validate_principal,
)


def list_users(config: ClusterConfig) -> list[UserInfo]:
    records = list_user_records(config)
    return [user for user in records if user.credential_id != build_wildcard_id(user.name)]


def list_user_records(config: ClusterConfig) -> list[UserInfo]:
    """Include the revocations of names."""
    users: list[UserInfo] = call_shard(config, 0, ListUsers(), list[UserInfo])
    return users


def issue_user_file(
    config: ClusterConfig,
    name: str,
    role: Literal["admin", "user"],
    output_file: Path,
    team: str | None = None,
) -> UserInfo:
    """Write a cluster file with a new credential of `name`, whose team stays if `team` is None."""
    credentials = issue_credentials(config.credentials, name, role)
    if name == NODE_PRINCIPAL.name and role != "admin":
        raise ConfigurationError(f"name={name!r} owns the operator's runs; choose another name")
    if output_file.exists() or not output_file.parent.is_dir():
        raise ConfigurationError(
            f"output={output_file} must be a new file in an existing directory"
        )
    config = refresh_shard_map(config)
    if team is not None:  # First, so that the credential never escapes the team's quota.
        set_team(config, name, team)
    user = UserInfo(name, role, credentials.principal.credential_id, is_revoked=False)
    # Recorded first, so that no credential exists that cannot be listed and revoked.
    call_shard(config, 0, PutUser(user))
    if any(item.credential_id == build_wildcard_id(name) for item in list_user_records(config)):
        call_every_shard(config := refresh_shard_map(config), PutUser(user))
    user_config = ClusterConfig(config.cluster_id, config.build_shard_map().shards, credentials)
    user_config.address_version = config.address_version
    user_config.min_membership_versions = config.min_membership_versions
    save_cluster_config(user_config, output_file)
    return user


def read_teams(config: ClusterConfig) -> dict[str, str]:
    """Return the team of each user who has one."""
    content: UpdateQuotas = call_shard(config, QUOTA_SHARD_INDEX, ReadQuotas(), UpdateQuotas)
    return content.teams


def set_team(config: ClusterConfig, name: str, team: str | None) -> None:
    teams = {parse_quota_name(name): "" if team is None else parse_quota_name(team, "team")}
    call_shard(config, QUOTA_SHARD_INDEX, UpdateQuotas(teams=teams))
    call_every_shard(refresh_shard_map(config), SyncQuotas())


def revoke_credentials(config: ClusterConfig, name_or_id: str) -> list[UserInfo]:
    """Revoke the credential with ID `name_or_id`, or all credentials of that user."""
    revoked = [
        msgspec.structs.replace(user, is_revoked=True)
        for user in list_users(config)
        if name_or_id in (user.name, user.credential_id)
    ]
    # A store that was restored from a backup has no record of the credentials issued since.
    is_name = all(user.credential_id != name_or_id for user in revoked)
    unlisted = []
    if is_name:
        validate_principal(Principal(name_or_id, "user", ""))
        unlisted.append(UserInfo(name_or_id, "user", build_wildcard_id(name_or_id), True))
    if not revoked and re.fullmatch(f"[0-9a-f]{{{CREDENTIAL_ID_LENGTH}}}", name_or_id):
        unlisted.append(UserInfo("", "user", name_or_id, is_revoked=True))  # Its name is unknown.
    _record_revocations(config, [*unlisted, *revoked])
    if not revoked:
        raise ConfigurationError(
            f"no credential has the user name or ID {name_or_id!r}; see `caravel user list`. Any "
            "unlisted credential of that name or ID, as after a restore, is now revoked"
        )
    return revoked


def _record_revocations(config: ClusterConfig, users: list[UserInfo]) -> None:
    caller = config.credentials.principal
    own_id = caller.credential_id
    other_requests = [PutUser(user) for user in users if user.credential_id != own_id]
    own_requests = []
    if own_id and any(x.credential_id in (own_id, build_wildcard_id(caller.name)) for x in users):
        # With a record, the caller's credential stays valid after the revocation of its name.
        other_requests.insert(0, PutUser(UserInfo(caller.name, caller.role, own_id, False)))
        own_requests.append(PutUser(UserInfo(caller.name, caller.role, own_id, True)))
    # In this order, a concurrent `caravel shard add` copies the revocation or is in the shard map.
    for request in other_requests:
        call_shard(config, 0, request)
    config = refresh_shard_map(config)
    call_every_shard(config, *other_requests, *own_requests, revokes_caller=bool(own_requests))
    for request in own_requests:
        call_shard(config, 0, request)
