"""Options and printing that all commands share. Users' text is never parsed as markup."""

import json
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Annotated

import typer

from caravel.client.formatting import convert_to_builtins, escape_control_characters

ClusterOption = Annotated[
    Path | None,
    typer.Option(
        "--cluster",
        metavar="FILE",
        help="Cluster file. Default: $CARAVEL_CLUSTER, then ./.caravel/cluster.toml.",
    ),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]

# A pipe has no width; this one keeps each row on one line for `grep` and `awk`.
_PIPE_WIDTH = 10_000


def set_default_report(app: typer.Typer, report: Callable[[Path | None, bool], None]) -> None:
    """Call `report(cluster, as_json)` when `app` is invoked without a subcommand."""

    @app.callback(invoke_without_command=True)
    def print_default_report(
        context: typer.Context, cluster: ClusterOption = None, as_json: JsonOption = False
    ) -> None:
        if context.invoked_subcommand is None:
            report(cluster, as_json)
        elif cluster is not None or as_json:
            raise typer.BadParameter(f"put the options after `{context.invoked_subcommand}`")


def print_json(value: object) -> None:
    """Print `value` as JSON. Structs become objects with named fields."""
    # ASCII output also escapes lone surrogates and the C1 controls that terminals interpret.
    typer.echo(json.dumps(convert_to_builtins(value), indent=2))


def print_json_line(value: object) -> None:
    """Print `value` as one line of a JSON Lines stream."""
    typer.echo(json.dumps(convert_to_builtins(value)))


def print_text(text: str, *, is_error: bool = False) -> None:
    typer.echo(escape_control_characters(text), err=is_error)


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns. The first column, usually an ID, is never wrapped."""
    from rich.console import Console
    from rich.table import Table
    from rich.text import Text

    table = Table(box=None, pad_edge=False)
    for column_index, header in enumerate(headers):
        table.add_column(header, no_wrap=column_index == 0, overflow="fold")
    for row in rows:
        table.add_row(*(Text(_format_cell(cell)) for cell in row))
    console = Console()
    if not console.is_terminal:
        console.width = _PIPE_WIDTH
    console.print(table)


def _format_cell(cell: object) -> str:
    return "-" if cell is None else escape_control_characters(str(cell), is_single_line=True)


def print_report(value: object, text: str, as_json: bool) -> None:
    if as_json:
        print_json(value)
    else:
        print_text(text)
