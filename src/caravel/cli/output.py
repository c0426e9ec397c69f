"""Options and printing that all commands share. Users' text is never parsed as markup."""

import json
import sys
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import click

from caravel.client.formatting import convert_to_builtins, escape_control_characters

cluster_option = click.option(
    "--cluster",
    "cluster_file",
    type=click.Path(path_type=Path),
    metavar="FILE",
    help="Cluster file. Default: $CARAVEL_CLUSTER, then ./.caravel/cluster.toml.",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")


class CommandGroup(click.Group):
    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        """Wrap each summary, which Click would truncate."""
        commands = {name: self.get_command(ctx, name) for name in self.list_commands(ctx)}
        rows = [
            (name, item.get_short_help_str(sys.maxsize)) for name, item in commands.items() if item
        ]
        with formatter.section("Commands"):
            formatter.write_dl(rows)


def create_report_group(help_text: str, report: Callable[[Path | None, bool], None]) -> click.Group:
    """Return a group that calls `report(cluster_file, as_json)` if it gets no subcommand."""

    @click.group(cls=CommandGroup, help=help_text, invoke_without_command=True)
    @cluster_option
    @json_option
    def print_default_report(cluster_file: Path | None, as_json: bool) -> None:
        if (subcommand := click.get_current_context().invoked_subcommand) is None:
            report(cluster_file, as_json)
        elif cluster_file is not None or as_json:
            raise click.UsageError(f"put the options after `{subcommand}`")

    return print_default_report


def format_json(value: object) -> str:
    """Return `value` as JSON. Structs become objects with named fields."""
    # ASCII output also escapes lone surrogates and the C1 controls that terminals interpret.
    return json.dumps(convert_to_builtins(value), indent=2, allow_nan=False)


def print_json(value: object) -> None:
    click.echo(format_json(value))


def print_json_line(value: object) -> None:
    """Print `value` as one line of a JSON Lines stream."""
    click.echo(json.dumps(convert_to_builtins(value), allow_nan=False))


def print_text(text: str, *, is_error: bool = False) -> None:
    click.echo(escape_control_characters(text), err=is_error)


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns. The first column, usually an ID, is never wrapped."""
    from rich.console import Console
    from rich.table import Table
    from rich.text import Text

    text_rows = [[_format_cell(cell) for cell in row] for row in rows]
    if not (console := Console()).is_terminal:
        click.echo(_align_columns([headers, *text_rows]))
        return
    table = Table(box=None, pad_edge=False)
    for column_index, header in enumerate(headers):
        table.add_column(header, no_wrap=column_index == 0, overflow="fold")
    for row in text_rows:
        table.add_row(*map(Text, row))
    console.print(table)


def _align_columns(rows: Sequence[Sequence[str]]) -> str:
    """Keep each row on one line, for `grep` and `awk`. Rich's layout takes up to 1 ms per row."""
    from rich.cells import cell_len, set_cell_size

    widths = [max(map(cell_len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(set_cell_size, row, widths)) for row in rows)


def _format_cell(cell: object) -> str:
    return "-" if cell is None else escape_control_characters(str(cell), is_single_line=True)


def print_report(value: object, text: str, as_json: bool) -> None:
    if as_json:
        print_json(value)
    else:
        print_text(text)
