"""`caravel quota`: set, list and delete the quotas of users and teams."""

from pathlib import Path

import click

from caravel.cli.output import (
    cluster_option,
    create_report_group,
    json_option,
    print_json,
    print_table,
)
from caravel.cli.run_access import open_client
from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.quotas import QuotaInfo


@click.argument("name")
@click.option("--max-slots", type=int, metavar="N", help="Over all shards. Default: no limit.")
@click.option(
    "--pool",
    "pools",
    multiple=True,
    metavar="NAME",
    help="An allowed pool. Repeat it for several. Default: all.",
)
@cluster_option
@json_option
def set_quota(
    name: str,
    max_slots: int | None,
    pools: tuple[str, ...],
    cluster_file: Path | None,
    as_json: bool,
) -> None:
    """Replace the quota of a user or a team. It also applies to their running runs.

    NAME: The name of the user or the team.
    """
    if max_slots is None and not pools:
        raise click.UsageError("pass --max-slots or --pool, or use `caravel quota delete`")
    with open_client(cluster_file) as client:
        client.set_quota(name, max_slots, pools or None)
        _print_quotas([quota for quota in client.list_quotas() if quota.name == name], as_json)


@cluster_option
@json_option
def list_quotas(cluster_file: Path | None, as_json: bool) -> None:
    """List the quotas, and the slots that each has in use."""
    with open_client(cluster_file) as client:
        _print_quotas(client.list_quotas(), as_json)


@click.argument("name")
@cluster_option
def delete_quota(name: str, cluster_file: Path | None) -> None:
    """Delete the quota of a user or a team.

    NAME: The name of the user or the team.
    """
    with open_client(cluster_file) as client:
        names = [quota.name for quota in client.list_quotas()]
        client.set_quota(name)
    if name not in names:
        raise InvalidArgumentError(f"{name=} has no quota; `caravel quota list` lists them")


def _print_quotas(quotas: list[QuotaInfo], as_json: bool) -> None:
    if as_json:
        print_json(quotas)
        return
    rows = [
        (
            quota.name,
            quota.used_slot_count,
            quota.max_slots,
            ",".join(quota.pools or ["all"]),
            ",".join(quota.members) or None,
        )
        for quota in quotas
    ]
    print_table(["NAME", "USED SLOTS", "MAX SLOTS", "POOLS", "MEMBERS"], rows)


quota_group = create_report_group("Limit the slots and pools of users and teams.", list_quotas)
quota_group.command("set")(set_quota)
quota_group.command("list")(list_quotas)
quota_group.command("delete")(delete_quota)
