"""`caravel pipeline`: register, submit, list, show and delete pipelines."""

import json
from collections.abc import Callable, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any

import click

from caravel.cli import run_commands
from caravel.cli.output import (
    cluster_option,
    create_report_group,
    format_json,
    json_option,
    print_json,
    print_report,
    print_table,
    print_text,
)
from caravel.cli.run_access import get_request_timeout, open_client, timeout_option
from caravel.client.deadline import Deadline
from caravel.client.options import SUBMIT_TIMEOUT_S
from caravel.protocol.pipeline_info import PipelineInfo
from caravel.protocol.schedules import parse_time_zone

_name_argument = click.argument("name")


def _add_run_options(command: Callable[..., None]) -> Callable[..., None]:
    """Each is None unless it is given, so that a submission keeps the registered value."""
    for option in (
        click.option("--pool", help="Run only on this pool's workers."),
        click.option("--priority", type=int, help="From -100 to 100; orders your own runs."),
        click.option(
            "--finish-branches/--no-finish-branches",
            default=None,
            help="After a failure, run the unaffected tasks.",
        ),
        click.option(
            "--speculative/--no-speculative",
            default=None,
            help="Repeat stalled attempts on other machines.",
        ),
    ):
        command = option(command)
    return command


@_name_argument
@click.argument("target", metavar="FILE.py:FUNCTION")
@click.option("--schedule", metavar="CRON", help="When to start a run, such as '30 6 * * *'.")
@click.option("--time-zone", default="UTC", help="Of the schedule, such as Europe/Berlin.")
@click.option("--shared", is_flag=True, help="Let every user submit it, and read your runs of it.")
@_add_run_options
@run_commands.environment_option
@run_commands.requirement_option
@cluster_option
@json_option
def register_pipeline(
    name: str,
    target: str,
    assignments: Sequence[str],
    cluster_file: Path | None,
    as_json: bool,
    **options: Any,
) -> None:
    """Save a function that returns a graph, as the next version of the pipeline NAME.

    FILE.py:FUNCTION: Returns the graph. Or PACKAGE.MODULE:FUNCTION.
    """
    from caravel.cli.pipeline_file import load_function

    variables = dict(map(run_commands.parse_assignment, assignments))
    with open_client(cluster_file) as client, run_commands.detach_standard_output() as report_file:
        function = load_function(target)
        info = client.register_pipeline(name, function, environment_variables=variables, **options)
        text = f"Registered {info.name}, version {info.version}"
        if info.next_run_at is not None:
            text += f". Next run: {_format_time(info, info.next_run_at)}"
        click.echo(format_json(info) if as_json else text, report_file)


@_name_argument
@click.argument("assignments", nargs=-1, metavar="[PARAMETER=TEXT | PARAMETER:=JSON]...")
@click.option("--name", "run_name", help="Of the run. Default: the pipeline's.")
@click.option("--shared/--private", default=None, help="Let every user read the run.")
@_add_run_options
@run_commands.key_option
@run_commands.wait_option
@timeout_option
@cluster_option
@json_option
def submit_pipeline(
    name: str,
    assignments: Sequence[str],
    run_name: str | None,
    wait: bool,
    timeout: float | None,
    cluster_file: Path | None,
    as_json: bool,
    **options: Any,
) -> None:
    """Start a run of the pipeline NAME, and print the run ID.

    tile=007 passes the text "007", and tile:=7 or 'bands:=[3,8]' passes a JSON value.
    """
    arguments = dict(map(_parse_argument, assignments))
    if len(arguments) < len(assignments):
        raise click.BadParameter("a parameter is given twice", param_hint="PARAMETER")
    deadline = Deadline(timeout)
    with open_client(cluster_file) as client:
        timeout_s = get_request_timeout(deadline, SUBMIT_TIMEOUT_S)
        run = client.submit_pipeline(name, arguments, name=run_name, timeout=timeout_s, **options)
        run_commands.report_new_run(run, wait, deadline, as_json)


def _parse_argument(assignment: str) -> tuple[str, Any]:
    name, separator, text = assignment.partition("=")
    try:
        if not separator:
            raise ValueError("it has no '='")
        return (name[:-1], json.loads(text)) if name.endswith(":") else (name, text)
    except (ValueError, RecursionError) as error:
        raise click.BadParameter(
            f"{assignment!r:.80} is neither PARAMETER=TEXT nor PARAMETER:=JSON: {error}"
        ) from None


def _print_all_pipelines(cluster_file: Path | None, as_json: bool) -> None:
    with open_client(cluster_file) as client:
        pipelines = client.list_pipelines()
    if as_json:
        print_json(pipelines)
    else:
        _print_pipelines(pipelines)


@cluster_option
@json_option
def list_pipelines(cluster_file: Path | None, as_json: bool) -> None:
    """List your pipelines and the shared ones, with their next and last runs."""
    _print_all_pipelines(cluster_file, as_json)


@_name_argument
@cluster_option
@json_option
def show_pipeline(name: str, cluster_file: Path | None, as_json: bool) -> None:
    """Show a pipeline's parameters, and the scheduled times that it has missed."""
    with open_client(cluster_file) as client:
        info = client.get_pipeline(name)
    if as_json:
        print_json(info)
        return
    _print_pipelines([info])
    names = [x if x in info.required_parameters else f"[{x}]" for x in info.parameters]
    print_text(f"\nParameters: {' '.join(names) or 'none'}")
    if info.missed_times:
        print_text(f"\nThe latest {len(info.missed_times)} of {info.missed_count} missed times:")
        print_text("\n".join(_format_time(info, time) for time in info.missed_times))


@_name_argument
@cluster_option
@json_option
def delete_pipeline(name: str, cluster_file: Path | None, as_json: bool) -> None:
    """Delete a pipeline and its schedule. Its runs stay."""
    with open_client(cluster_file) as client:
        client.delete_pipeline(name)
    print_report({"name": name}, f"Deleted {name}", as_json)


def _format_time(info: PipelineInfo, unix_time: int) -> str:
    """The text is valid as the argument `scheduled_time`."""
    return datetime.fromtimestamp(unix_time, parse_time_zone(info.time_zone)).isoformat()


def _print_pipelines(pipelines: list[PipelineInfo]) -> None:
    print_table(
        ["NAME", "USER", "VERSION", "SHARED", "SCHEDULE", "NEXT RUN", "LAST RUN", "MISSED"],
        [
            (
                info.name,
                info.user,
                info.version,
                "yes" if info.is_shared else "no",
                info.schedule and f"{info.schedule} ({info.time_zone})",
                info.next_run_at and _format_time(info, info.next_run_at),
                info.last_run and f"{info.last_run.id} {info.last_run.status}",
                info.missed_count,
            )
            for info in pipelines
        ],
    )
    for info in pipelines:
        if info.stall_reason:
            print_text(f"\n{info.name} starts no runs: {info.stall_reason}")


pipeline_group = create_report_group(
    "Register pipelines, which run on a schedule or by name. Default: list.", _print_all_pipelines
)
pipeline_group.command("register")(register_pipeline)
pipeline_group.command("submit")(submit_pipeline)
pipeline_group.command("list")(list_pipelines)
pipeline_group.command("show")(show_pipeline)
pipeline_group.command("delete")(delete_pipeline)
