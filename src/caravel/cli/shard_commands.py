"""`caravel shard`: health, growth and repair of the store."""

from pathlib import Path

import click
import msgspec

from caravel.cli.local_commands import directory_option
from caravel.cli.node_options import parse_address, replica_option, shard_option, split_addresses
from caravel.cli.output import (
    cluster_option,
    create_report_group,
    json_option,
    print_json,
    print_report,
    print_table,
    print_text,
)
from caravel.cli.service_commands import print_replica_instructions
from caravel.cluster import leader_balance, shard_map, shard_members
from caravel.cluster.inspection import ReplicaReport, probe_cluster
from caravel.cluster.layout import get_replica_name
from caravel.configuration.cluster_file import load_cluster_config, resolve_cluster_file
from caravel.protocol.client_messages import ReplicaStatus
from caravel.protocol.errors import ConfigurationError

_STATUS_COLUMNS = {
    "REPLICA": "name",
    "ADDRESS": "address",
    "STATE": "state",
    "TERM": "term",
    "APPLIED": "applied_index",
    "RUNS": "active_run_count",
    "TASKS": "outstanding_task_count",
    "PROBLEM": "problem",
}


@cluster_option
@json_option
def print_status(cluster_file: Path | None, as_json: bool) -> None:
    """Show each replica's state and log position, and why a shard is stalled.

    The exit code is 1 if a replica is down or unverified.
    """
    if not all(report.is_verified for report in _print_reports(cluster_file, as_json)):
        raise SystemExit(1)


def _print_reports(cluster: Path | None, as_json: bool) -> list[ReplicaReport]:
    _, reports = probe_cluster(load_cluster_config(cluster))
    rows = [_describe_replica(report) for report in reports]
    if as_json:
        print_json(rows)
    else:
        cells = [[row.get(key) for key in _STATUS_COLUMNS.values()] for row in rows]
        print_table(list(_STATUS_COLUMNS), cells)
    return reports


@click.argument("addresses")
@cluster_option
@json_option
def initialize_shard(addresses: str, cluster_file: Path | None, as_json: bool) -> None:
    """Create the replica directories of a new shard and append it to the cluster file.

    ADDRESSES: The new shard's replicas as HOST:PORT,...
    """
    from caravel.cluster.provisioning import create_shard  # Loads the store's code.

    cluster_file = resolve_cluster_file(cluster_file)
    replica_addresses = split_addresses(addresses)
    shard_index = create_shard(cluster_file, replica_addresses)
    if as_json:
        print_json({"shard_index": shard_index, "addresses": replica_addresses})
        return
    print_text(f"Copy {cluster_file} to the new store machines.")
    print_replica_instructions(cluster_file.parent, shard_index, replica_addresses)
    print_text(f"Then run: caravel shard add --shard {shard_index}")


@shard_option
@cluster_option
@json_option
def add_shard(shard_index: int, cluster_file: Path | None, as_json: bool) -> None:
    """Send new runs also to a shard that `caravel shard init` created and that is running."""
    shard_map.publish_shard(resolve_cluster_file(cluster_file), shard_index)
    print_report({"shard_index": shard_index}, f"Shard {shard_index} takes new runs.", as_json)


@click.argument("address", type=parse_address, metavar="HOST:PORT")
@shard_option
@replica_option
@click.option(
    "--lost", "is_lost", is_flag=True, help="Do not wait for blobs that only the old replica has."
)
@cluster_option
@json_option
def replace_replica(
    address: str,
    shard_index: int,
    replica_index: int,
    is_lost: bool,
    cluster_file: Path | None,
    as_json: bool,
) -> None:
    """Retire a lost or stopped replica permanently. Its successor starts empty and catches up."""
    cluster_file = resolve_cluster_file(cluster_file)
    shard_members.replace_replica(cluster_file, shard_index, replica_index, address, is_lost)
    print_report(
        {"name": get_replica_name(shard_index, replica_index), "address": address},
        _describe_start(cluster_file, shard_index, replica_index, address),
        as_json,
    )


@click.argument("addresses")
@shard_option
@cluster_option
@json_option
def grow_shard(addresses: str, shard_index: int, cluster_file: Path | None, as_json: bool) -> None:
    """Grow a shard from 3 to 5 replicas. The new ones start empty and catch up.

    ADDRESSES: The two new replicas as HOST:PORT,HOST:PORT
    """
    cluster_file, new_addresses = resolve_cluster_file(cluster_file), split_addresses(addresses)
    replica_indices = shard_members.grow_shard(cluster_file, shard_index, new_addresses)
    if as_json:
        print_json({"shard_index": shard_index, "addresses": new_addresses})
        return
    for replica_index, address in zip(replica_indices, new_addresses, strict=True):
        print_text(_describe_start(cluster_file, shard_index, replica_index, address))


def _describe_start(cluster_file: Path, shard_index: int, replica_index: int, address: str) -> str:
    return (
        f"Copy {cluster_file} to {address}, and run: "
        f"caravel store --shard {shard_index} --replica {replica_index}"
    )


@cluster_option
@json_option
def balance_leaders(cluster_file: Path | None, as_json: bool) -> None:
    """Spread the shard leaders over the store machines."""
    leader_balance.balance_leaders(load_cluster_config(cluster_file))
    _print_reports(cluster_file, as_json)


@shard_option
@replica_option
@click.option("--accept-data-loss", is_flag=True)
@directory_option
@cluster_option
@json_option
def force_verification(
    shard_index: int,
    replica_index: int,
    accept_data_loss: bool,
    directory: Path | None,
    cluster_file: Path | None,
    as_json: bool,
) -> None:
    """Trust the disk of a stopped replica on this machine, to end the stall of its shard."""
    from caravel.cluster.provisioning import force_verify  # Loads the store's code.

    cluster_file = resolve_cluster_file(cluster_file)
    name = get_replica_name(shard_index, replica_index)
    if not accept_data_loss:
        raise ConfigurationError(
            f"if the disk of {name} is outdated, the shard can lose confirmed runs; "
            "bring back the missing replicas instead, or pass --accept-data-loss"
        )
    replica_directory = (directory or cluster_file.parent) / name
    force_verify(load_cluster_config(cluster_file), shard_index, replica_index, replica_directory)
    print_report(
        {"name": name},
        f"{name} counts as verified from its next start. "
        "Empty the directory of each missing replica before it returns.",
        as_json,
    )


def _describe_replica(report: ReplicaReport) -> dict[str, object]:
    return {
        "name": report.name,
        "address": report.address,
        "state": report.describe_state(),
        "problem": report.describe_problem(),
        "shard_index": report.shard_index,
        "replica_index": report.replica_index,
        **(_describe_status(report.status) if report.status else {}),
    }


def _describe_status(status: ReplicaStatus) -> dict[str, object]:
    members = [
        {**msgspec.structs.asdict(member), "role": member.role.name.lower()}
        for member in status.membership.members
    ]
    return {**msgspec.structs.asdict(status), "membership": members}


shard_group = create_report_group(
    "Show the health of the store, add a shard or repair one.", print_status
)
shard_group.command("status")(print_status)
shard_group.command("init")(initialize_shard)
shard_group.command("add")(add_shard)
shard_group.command("replace")(replace_replica)
shard_group.command("grow")(grow_shard)
shard_group.command("balance")(balance_leaders)
shard_group.command("force-verify")(force_verification)
