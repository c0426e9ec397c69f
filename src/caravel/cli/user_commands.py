"""`caravel user`: issue, list and revoke credentials."""

from pathlib import Path

import click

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
@cluster_option
@json_option
def issue_credentials(
    name: str, output: Path, admin: bool, cluster_file: Path | None, as_json: bool
) -> None:
    """Write a cluster file with a new credential, to give to the user.

    NAME: The user name, which owns the user's runs.
    """
    config = load_cluster_config(cluster_file)
    user = users.issue_user_file(config, name, "admin" if admin else "user", output)
    if as_json:
        print_json(user)
    else:
        _print_users([user], as_json=False)


@cluster_option
@json_option
def list_credentials(cluster_file: Path | None, as_json: bool) -> None:
    """List the issued credentials."""
    _print_users(users.list_users(load_cluster_config(cluster_file)), as_json)


@click.argument("name_or_id")
@cluster_option
@json_option
def revoke_credentials(name_or_id: str, cluster_file: Path | None, as_json: bool) -> None:
    """Revoke credentials. The user's runs continue.

    NAME_OR_ID: A credential ID, or a user name for all.
    """
    config = load_cluster_config(cluster_file)
    _print_users(users.revoke_credentials(config, name_or_id), as_json)


def _print_users(user_infos: list[UserInfo], as_json: bool) -> None:
    if as_json:
        print_json(user_infos)
        return
    rows = [
        [user.credential_id, user.name, user.role, "revoked" if user.is_revoked else "valid"]
        for user in user_infos
    ]
    print_table(["CREDENTIAL", "USER", "ROLE", "STATE"], rows)


user_group = create_report_group("Issue, list and revoke credentials.", list_credentials)
user_group.command("issue")(issue_credentials)
user_group.command("list")(list_credentials)
user_group.command("revoke")(revoke_credentials)
