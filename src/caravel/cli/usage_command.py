"""The command that reports who has used the cluster."""

from typing import Annotated

import typer

from caravel.cli.output import ClusterOption, JsonOption, print_json, print_table
from caravel.cli.run_access import open_client
from caravel.cli.time_options import parse_time_option
from caravel.client.formatting import format_duration, format_size

TimeOption = Annotated[
    str | None,
    typer.Option(metavar="TIME", help="An age such as 30d, or a time such as 2027-01-08T06:00."),
]


def show_usage(
    since: TimeOption = None,
    until: TimeOption = None,
    cluster_file: ClusterOption = None,
    as_json: JsonOption = False,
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
