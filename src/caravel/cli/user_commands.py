"""`caravel user`: issue, list and revoke credentials."""

from pathlib import Path
from typing import Annotated

import typer

from caravel.cli.output import (
    ClusterOption,
    JsonOption,
    print_json,
    print_table,
    set_default_report,
)
from caravel.cluster import users
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import UserInfo


def create_user_group() -> typer.Typer:
    user_app = typer.Typer(help="Issue, list and revoke credentials.")
    set_default_report(user_app, list_credentials)
    user_app.command("issue")(issue_credentials)
    user_app.command("list")(list_credentials)
    user_app.command("revoke")(revoke_credentials)
    return user_app


def issue_credentials(
    name: Annotated[str, typer.Argument(help="The user name, which owns the user's runs.")],
    output: Annotated[Path, typer.Option(metavar="FILE", help="The cluster file to write.")],
    admin: Annotated[
        bool, typer.Option("--admin", help="Allow operations on every user's runs.")
    ] = False,
    cluster: ClusterOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write a cluster file with a new credential, to give to the user."""
    config = load_cluster_config(cluster)
    user = users.issue_user_file(config, name, "admin" if admin else "user", output)
    if as_json:
        print_json(user)
    else:
        _print_users([user], as_json=False)


def list_credentials(cluster: ClusterOption = None, as_json: JsonOption = False) -> None:
    """List the issued credentials."""
    _print_users(users.list_users(load_cluster_config(cluster)), as_json)


def revoke_credentials(
    name_or_id: Annotated[str, typer.Argument(help="A credential ID, or a user name for all.")],
    cluster: ClusterOption = None,
    as_json: JsonOption = False,
) -> None:
    """Revoke credentials. The user's runs continue."""
    config = load_cluster_config(cluster)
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
