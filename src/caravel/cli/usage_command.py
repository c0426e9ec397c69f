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
@click.option("--by-team", is_flag=True, help="Show one row for each team.")
@cluster_option
@json_option
def show_usage(
    since: str | None, until: str | None, by_team: bool, cluster_file: Path | None, as_json: bool
) -> None:
    """Show each user's runs, tasks, slot time, waiting time and stored bytes."""
    period = parse_time_option(since, "--since"), parse_time_option(until, "--until")
    with open_client(cluster_file) as client:
        rows = client.list_usage(*period, by_team=by_team)
    if as_json:
        print_json(rows)
        return
    fields = ["team"] if by_team else ["user", "team"] if any(x.team for x in rows) else ["user"]
    print_table(
        [*map(str.upper, fields), "RUNS", "TASKS", "SLOT TIME", "WAIT", "STORED"],
        [
            (
                *[getattr(row, field) for field in fields],
                row.run_count,
                row.task_count,
                format_duration(row.slot_s),
                format_duration(row.wait_s),
                format_size(row.stored_size),
            )
            for row in rows
        ],
    )
