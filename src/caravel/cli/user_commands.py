"""`caravel user`: issue, list and revoke credentials."""

from pathlib import Path

import click
from msgspec.structs import asdict

from caravel.cli.output import (
    cluster_option,
    create_report_group,
    json_option,
    print_json,
    print_table,
)
from caravel.cluster import users
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import UserInfo


@click.argument("name")
@click.option(
    "--output",
    type=click.Path(path_type=Path),
    required=True,
    metavar="FILE",
    help="The cluster file to write.",
)
@click.option("--admin", is_flag=True, help="Allow operations on every user's runs.")
@click.option("--team", metavar="NAME", help="Put the user in this team, whose quota then applies.")
@cluster_option
@json_option
def issue_credentials(
    name: str, output: Path, admin: bool, team: str | None, cluster_file: Path | None, as_json: bool
) -> None:
    """Write a cluster file with a new credential, to give to the user.

    NAME: The user name, which owns the user's runs.
    """
    config = load_cluster_config(cluster_file)
    user = users.issue_user_file(config, name, "admin" if admin else "user", output, team)
    if as_json:
        print_json(_add_team(user, users.read_teams(config)))
    else:
        _print_users([user], users.read_teams(config), as_json=False)


@click.argument("name")
@click.argument("team", required=False)
@cluster_option
def set_team(name: str, team: str | None, cluster_file: Path | None) -> None:
    """Move a user to another team. It applies to all their credentials and running runs.

    NAME: The user name.

    TEAM: The team's name. Without it, the user leaves their team.
    """
    users.set_team(load_cluster_config(cluster_file), name, team)


@cluster_option
@json_option
def list_credentials(cluster_file: Path | None, as_json: bool) -> None:
    """List the issued credentials."""
    config = load_cluster_config(cluster_file)
    _print_users(users.list_users(config), users.read_teams(config), as_json)


@click.argument("name_or_id")
@cluster_option
@json_option
def revoke_credentials(name_or_id: str, cluster_file: Path | None, as_json: bool) -> None:
    """Revoke credentials. The user's runs continue.

    NAME_OR_ID: A credential ID, or a user name for all.
    """
    config = load_cluster_config(cluster_file)
    teams = users.read_teams(config)  # The caller may be revoking their own credential.
    _print_users(users.revoke_credentials(config, name_or_id), teams, as_json)


def _add_team(user: UserInfo, teams: dict[str, str]) -> dict[str, object]:
    return {**asdict(user), "team": teams.get(user.name)}


def _print_users(user_infos: list[UserInfo], teams: dict[str, str], as_json: bool) -> None:
    if as_json:
        print_json([_add_team(user, teams) for user in user_infos])
        return
    rows = [
        [
            user.credential_id,
            user.name,
            user.role,
            "revoked" if user.is_revoked else "valid",
            teams.get(user.name),
        ]
        for user in user_infos
    ]
    print_table(["CREDENTIAL", "USER", "ROLE", "STATE", "TEAM"], rows)


user_group = create_report_group("Issue, list and revoke credentials.", list_credentials)
user_group.command("issue")(issue_credentials)
user_group.command("list")(list_credentials)
user_group.command("set-team")(set_team)
user_group.command("revoke")(revoke_credentials)
