"""The command that reports who has used the cluster."""

from pathlib import Path

import click

from caravel.cli.output import cluster_option, json_option, print_json, print_table
from caravel.cli.run_access import open_client
from caravel.cli.time_options import parse_time_option
from caravel.client.formatting import format_duration, format_size

_TIME_HELP = "An age such as 30d, or a time such as 2027-01-08T06:00."


@click.option("--since", metavar="TIME", help=_TIME_HELP)
@click.option("--until", metavar="TIME", help=_TIME_HELP)
@cluster_option
@json_option
def show_usage(
    since: str | None, until: str | None, cluster_file: Path | None, as_json: bool
) -> None:
    """Show each user's runs, tasks, slot time, waiting time and stored bytes."""
    period = parse_time_option(since, "--since"), parse_time_option(until, "--until")
    with open_client(cluster_file) as client:
        rows = client.list_usage(*period)
    if as_json:
        print_json(rows)
        return
    print_table(
        ["USER", "RUNS", "TASKS", "SLOT TIME", "WAIT", "STORED"],
        [
            (
                row.user,
                row.run_count,
                row.task_count,
                format_duration(row.slot_s),
                format_duration(row.wait_s),
                format_size(row.stored_size),
            )
            for row in rows
        ],
    )
