"""The entry point of the `caravel` command."""

import importlib.metadata
import io
import sys
from typing import Annotated

import typer

from caravel.cli import (
    local_commands,
    node_commands,
    run_commands,
    service_commands,
    shard_commands,
    user_commands,
)
from caravel.cli.output import print_text
from caravel.protocol.errors import CaravelError

# Typer's tracebacks can print local variables, which include secrets.
app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print_text(f"caravel {importlib.metadata.version('caravel-engine')}")
        raise typer.Exit


@app.callback()
def parse_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the version.")
    ] = False,
) -> None:
    """Caravel: a workflow engine with no central scheduler."""


local_commands.register_commands(app)
run_commands.register_commands(app)
service_commands.register_commands(app)
node_commands.register_commands(app)
shard_commands.register_commands(app)
user_commands.register_commands(app)


def _configure_stdout() -> None:
    stdout = sys.stdout
    if not isinstance(stdout, io.TextIOWrapper):
        return
    stdout.reconfigure(errors="backslashreplace")  # The locale's encoding may lack a character.
    # With PYTHONUNBUFFERED, Python drops the rest of a write that a signal interrupts.
    if isinstance(raw_file := stdout.buffer, io.RawIOBase):
        sys.stdout = io.TextIOWrapper(
            io.BufferedWriter(raw_file), stdout.encoding, stdout.errors, line_buffering=True
        )


def main() -> None:
    _configure_stdout()
    try:
        app(prog_name="caravel")
    except (CaravelError, OSError) as error:
        print_text(f"{type(error).__name__}: {error}", is_error=True)
        sys.exit(1)
