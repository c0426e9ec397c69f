"""The command that lists the pools."""

from pathlib import Path

from caravel.cli.output import cluster_option, json_option, print_json, print_table
from caravel.cli.run_access import open_client
from caravel.protocol.resources import format_resources


@cluster_option
@json_option
def list_pools(cluster_file: Path | None, as_json: bool) -> None:
    """Show each pool's workers, slots and resources, and its running and ready tasks."""
    with open_client(cluster_file) as client:
        pools = client.list_pools()
    if as_json:
        print_json(pools)
        return
    print_table(
        ["POOL", "WORKERS", "SLOTS", "RESOURCES", "RUNNING", "READY", "REQUIRED WORKERS"],
        [
            (
                pool.name,
                pool.worker_count,
                pool.slot_count,
                format_resources(tuple(pool.resources.items())) or None,
                pool.running_count,
                pool.ready_count,
                f"{pool.required_worker_count:.1f}",
            )
            for pool in pools
        ],
    )
