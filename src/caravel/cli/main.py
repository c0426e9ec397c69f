"""The entry point of the `caravel` command."""

import gc
import io
import pkgutil
import sys
from typing import Annotated

import typer

from caravel.cli.output import print_text
from caravel.platforms import can_run_nodes, raise_platform_error
from caravel.protocol.errors import CaravelError

# By name, each command's function in this package, or the function that creates its group.
_RUN_COMMANDS = {
    "submit": "run_commands:submit_pipeline",
    "runs": "run_reports:list_runs",
    "status": "run_reports:show_status",
    "wait": "run_commands:wait_for_run",
    "result": "run_reports:show_result",
    "logs": "run_debugging:show_logs",
    "failures": "run_debugging:list_failures",
    "replay": "run_debugging:replay_task",
    "trace": "run_reports:export_trace",
    "cancel": "run_commands:cancel_run",
    "retry": "run_commands:retry_run",
    "delete": "run_commands:delete_runs",
    "usage": "usage_command:show_usage",
    "dashboard": "dashboard_command:serve_dashboard",
}
_NODE_COMMANDS = {"nodes": "node_commands:print_nodes", "drain": "node_commands:drain_worker"}
_LINUX_COMMANDS = {
    "up": "local_commands:start_cluster",
    "down": "local_commands:stop_cluster",
    "init": "service_commands:initialize_cluster",
    "store": "service_commands:run_store",
    "worker": "service_commands:run_workers",
    "shard": "shard_commands:create_shard_group",
    "user": "user_commands:create_user_group",
}
_GROUP_NAMES = "shard", "user"

# Typer's tracebacks can print local variables, which include secrets.
app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


def _print_version(is_requested: bool) -> None:
    import importlib.metadata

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
    """Import and build only `command_name`, if it exists. See journal/command-latency.md."""
    commands = _RUN_COMMANDS | _NODE_COMMANDS
    if can_run_nodes():
        commands |= _LINUX_COMMANDS
    elif command_name in _LINUX_COMMANDS:
        raise_platform_error()
    for name in [command_name] if command_name in commands else commands:
        function = pkgutil.resolve_name(f"caravel.cli.{commands[name]}")
        if name in _GROUP_NAMES:
            app.add_typer(function(), name=name)
        else:
            app.command(name, rich_help_panel="Runs" if name in _RUN_COMMANDS else None)(function)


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
