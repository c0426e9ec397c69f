"""The entry point of the `caravel` command."""

import difflib
import functools
import gc
import io
import pkgutil
import sys

import click

from caravel.cli.output import CommandGroup, print_text
from caravel.configuration.platforms import can_run_nodes, raise_platform_error
from caravel.protocol.errors import CaravelError

_INTERRUPTED_EXIT_CODE = 130
# By name, each command's function or group in this package.
_PORTABLE_COMMANDS = {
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
    "pipeline": "pipeline_commands:pipeline_group",
    "usage": "usage_command:show_usage",
    "dashboard": "dashboard_command:serve_dashboard",
    "serve": "serve_commands:serve_http_api",
    "token": "serve_commands:print_token",
    "nodes": "node_commands:print_nodes",
    "pools": "pool_command:list_pools",
    "quota": "quota_commands:quota_group",
    "drain": "node_commands:drain_worker",
}
_LINUX_COMMANDS = {
    "up": "local_commands:start_cluster",
    "down": "local_commands:stop_cluster",
    "init": "service_commands:initialize_cluster",
    "store": "service_commands:run_store",
    "worker": "service_commands:run_workers",
    "autoscale": "autoscale_command:run_autoscaler",
    "shard": "shard_commands:shard_group",
    "user": "user_commands:user_group",
}


@functools.cache  # `click.command` removes the options from the function.
def _load_command(name: str, location: str) -> click.Command:
    target = pkgutil.resolve_name(f"caravel.cli.{location}")
    return target if isinstance(target, click.Group) else click.command(name)(target)


class _LazyGroup(CommandGroup):
    """Imports only the command that is invoked. See journal/command-latency.md."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return [*_PORTABLE_COMMANDS, *(_LINUX_COMMANDS if can_run_nodes() else ())]

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name in _LINUX_COMMANDS and not can_run_nodes():
            raise_platform_error()
        if (location := (_PORTABLE_COMMANDS | _LINUX_COMMANDS).get(cmd_name)) is None:
            if matches := difflib.get_close_matches(cmd_name, self.list_commands(ctx)):
                ctx.fail(f"No such command {cmd_name!r}. Did you mean {matches[0]!r}?")
            return super().get_command(ctx, cmd_name)
        return _load_command(cmd_name, location)

    def invoke(self, ctx: click.Context) -> object:
        try:
            return super().invoke(ctx)
        except KeyboardInterrupt:  # Click would exit with 1, as a failed run does.
            sys.exit(_INTERRUPTED_EXIT_CODE)


@click.group(cls=_LazyGroup, context_settings={"show_default": True, "max_content_width": 120})
@click.version_option(package_name="caravel-engine", message="caravel %(version)s")
def run_command() -> None:
    """Caravel: a workflow engine with no central scheduler."""
    gc.freeze()  # Otherwise the collections at exit traverse every imported module.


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
        run_command(prog_name="caravel")
    except UnicodeEncodeError as error:  # Arguments and paths are bytes, and messages are UTF-8.
        text = error.object[max(error.start - 80, 0) : error.end + 80]
        print_text(f"InvalidArgumentError: {text!r} is not valid UTF-8; rename it", is_error=True)
        sys.exit(1)
    except (CaravelError, OSError) as error:
        print_text(f"{type(error).__name__}: {error}", is_error=True)
        sys.exit(1)
