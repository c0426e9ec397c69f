"""The entry point of the `caravel` command."""

import gc
import importlib.metadata
import io
import sys
from typing import Annotated

import typer

from caravel.cli import node_commands, run_commands
from caravel.cli.output import print_text
from caravel.platforms import can_run_nodes, raise_platform_error
from caravel.protocol.errors import CaravelError

_LINUX_COMMAND_NAMES = ("up", "down", "init", "store", "worker", "shard", "user")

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


def _register_commands(command_name: str | None) -> None:
    """Import the commands that need Linux only if `command_name` may be one of them."""
    run_commands.register_commands(app)
    node_commands.register_commands(app)
    if any(command.name == command_name for command in app.registered_commands):
        return
    if can_run_nodes():
        from caravel.cli import local_commands, service_commands, shard_commands, user_commands

        for module in (local_commands, service_commands, shard_commands, user_commands):
            module.register_commands(app)
    elif command_name in _LINUX_COMMAND_NAMES:
        raise_platform_error()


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
        _register_commands(next(iter(sys.argv[1:]), None))
        gc.freeze()  # Otherwise the collections at exit traverse every imported module.
        app(prog_name="caravel")
    except UnicodeEncodeError as error:  # Arguments and paths are bytes, and messages are UTF-8.
        text = error.object[max(error.start - 80, 0) : error.end + 80]
        print_text(f"InvalidArgumentError: {text!r} is not valid UTF-8; rename it", is_error=True)
        sys.exit(1)
    except (CaravelError, OSError) as error:
        print_text(f"{type(error).__name__}: {error}", is_error=True)
        sys.exit(1)
