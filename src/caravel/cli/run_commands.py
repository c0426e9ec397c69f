"""The commands that submit, wait for, cancel, retry and delete runs."""

import contextlib
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, Any

import typer

from caravel.cli.output import (
    ClusterOption,
    JsonOption,
    print_json,
    print_report,
    print_text,
)
from caravel.cli.run_access import (
    RunArgument,
    TimeoutOption,
    describe_run_failures,
    find_run,
    get_request_timeout,
    open_client,
    wait_for_completion,
)
from caravel.cli.time_options import parse_age
from caravel.client.client import Client
from caravel.client.deadline import Deadline
from caravel.client.formatting import format_time
from caravel.client.options import SUBMIT_TIMEOUT_S
from caravel.client.run import Run
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import RunInfo
from caravel.protocol.errors import RunStateError

FAILED_EXIT_CODE = 1
# A deletion waits for a commit, so one at a time cannot keep up with a busy cluster.
_CONCURRENT_DELETION_COUNT = 32

KeyOption = Annotated[str | None, typer.Option(help="A repeat with this key prints the first run.")]
WaitOption = Annotated[bool, typer.Option("--wait", help="Wait; exit with 1 if the run fails.")]


def submit_pipeline(
    target: Annotated[
        str,
        typer.Argument(
            metavar="FILE.py:FUNCTION", help="Returns the graph. Or PACKAGE.MODULE:FUNCTION."
        ),
    ],
    arguments: Annotated[
        list[str] | None,
        typer.Argument(metavar="ARG", help="Converted to the parameters' annotated types."),
    ] = None,
    name: Annotated[str | None, typer.Option(help="Default: the function's name.")] = None,
    priority: Annotated[int, typer.Option(help="From -100 to 100; higher starts sooner.")] = 0,
    idempotency_key: KeyOption = None,
    assignments: Annotated[
        list[str] | None,
        typer.Option(
            "--env",
            metavar="NAME[=VALUE]",
            help="An environment variable of the tasks. Default value: this process's.",
        ),
    ] = None,
    finish_branches: Annotated[
        bool, typer.Option("--finish-branches", help="After a failure, run the unaffected tasks.")
    ] = False,
    shared: Annotated[bool, typer.Option("--shared", help="Let every user read the run.")] = False,
    pool: Annotated[str | None, typer.Option(help="Run only on this pool's workers.")] = None,
    reuse: Annotated[
        str | None, typer.Option(metavar="RUN", help="Take the outputs of its unchanged tasks.")
    ] = None,
    wait: WaitOption = False,
    timeout: TimeoutOption = None,
    cluster_file: ClusterOption = None,
    as_json: JsonOption = False,
) -> None:
    """Submit the graph that a function returns, and print the run ID."""
    from caravel.cli.pipeline_file import build_pipeline_outputs

    environment_variables = dict(map(_parse_assignment, assignments or []))
    with open_client(cluster_file) as client:
        # Standard output carries only the run ID, also when the pipeline file prints.
        with contextlib.redirect_stdout(sys.stderr):
            outputs = build_pipeline_outputs(target, arguments or [])
        deadline = Deadline(timeout)
        run = client.submit(
            outputs,
            name=name or target.rpartition(":")[2],
            priority=priority,
            idempotency_key=idempotency_key,
            environment_variables=environment_variables,
            finish_branches=finish_branches,
            pool=pool,
            shared=shared,
            reuse=reuse,
            timeout=get_request_timeout(deadline, SUBMIT_TIMEOUT_S),
        )
        _report_new_run(run, wait, deadline, as_json)


def wait_for_run(
    run_id: RunArgument,
    timeout: TimeoutOption = None,
    cluster_file: ClusterOption = None,
    as_json: JsonOption = False,
) -> None:
    """Wait for a run and print its final status. Exit with 1 if it failed."""
    with open_client(cluster_file) as client:
        deadline = Deadline(timeout)
        run = find_run(client, run_id, deadline)
        info = wait_for_completion(run, deadline)
        _print_run_status(info, as_json)
        _exit_if_failed(run, info)


def cancel_run(
    run_id: RunArgument, cluster_file: ClusterOption = None, as_json: JsonOption = False
) -> None:
    """Fail a run and stop its tasks. A final run keeps its status."""
    with open_client(cluster_file) as client:
        run = client.get_run(run_id)
        run.cancel()
        _print_run_status(run.get_info(), as_json)


def retry_run(
    run_id: RunArgument,
    idempotency_key: KeyOption = None,
    wait: WaitOption = False,
    timeout: TimeoutOption = None,
    cluster_file: ClusterOption = None,
    as_json: JsonOption = False,
) -> None:
    """Start a new run that reuses a failed run's durable outputs, and print its ID."""
    with open_client(cluster_file) as client:
        deadline = Deadline(timeout)
        run = client.get_run(run_id, get_request_timeout(deadline)).retry(
            get_request_timeout(deadline, SUBMIT_TIMEOUT_S), idempotency_key=idempotency_key
        )
        _report_new_run(run, wait, deadline, as_json)


def delete_runs(
    run_ids: Annotated[list[str] | None, typer.Argument(metavar="RUN", help="The run IDs.")] = None,
    older_than: Annotated[
        str | None,
        typer.Option(metavar="AGE", help="All runs that finished longer ago, e.g. 12h or 30d."),
    ] = None,
    user: Annotated[
        str | None, typer.Option(help="With --older-than: only this user's runs.")
    ] = None,
    cluster_file: ClusterOption = None,
    as_json: JsonOption = False,
) -> None:
    """Delete final runs and their outputs."""
    if bool(run_ids) == (older_than is not None):
        raise typer.BadParameter("give either run IDs or --older-than")
    if run_ids and user is not None:
        raise typer.BadParameter("requires --older-than", param_hint="--user")
    principal = load_cluster_config(cluster_file).credentials.principal
    if user is None and principal.role == "user":
        user = principal.name
    # The client closes first, which ends the calls in flight after an error or Ctrl-C.
    with (
        ThreadPoolExecutor(_CONCURRENT_DELETION_COUNT) as pool,
        open_client(cluster_file) as client,
    ):
        if older_than is not None:
            finished_before = time.time() - parse_age(older_than, "--older-than")
            run_ids = _find_finished_runs(client, finished_before, user)
        # Checking all runs first means that a wrong ID deletes nothing.
        runs = list(pool.map(client.get_run, run_ids or []))
        if older_than is None:
            _require_final_runs(runs)
        list(pool.map(Run.delete, runs))
    print_report({"deleted": [run.id for run in runs]}, f"Deleted runs: {len(runs)}", as_json)


def _require_final_runs(runs: list[Run[Any]]) -> None:
    for run in runs:
        if not (status := run.get_status()).is_final:
            raise RunStateError(f"run_id={run.id} is {status}; cancel it before deleting it")


def _find_finished_runs(client: Client, finished_before: float, user: str | None) -> list[str]:
    runs = client.list_runs(None, user=user, submitted_before=finished_before)
    return [run.id for run in runs if run.finished_at and run.finished_at < finished_before]


def _report_new_run(run: Run[Any], wait: bool, deadline: Deadline, as_json: bool) -> None:
    if run.is_repeat:
        info = run.get_info()
        remedy = f"use `caravel retry {run.id}` or " if info.failure else "use "
        print_text(
            f"Nothing new ran: this idempotency key belongs to run {run.id}, which was submitted "
            f"at {format_time(info.submitted_at)} and is {info.status}. To run it again, "
            f"{remedy}another key.",
            is_error=True,
        )
    if wait and as_json:
        # Standard output has one JSON document, and an interrupted wait must not lose the ID.
        if not run.is_repeat:
            print_text(f"Submitted run {run.id}", is_error=True)
    else:
        print_report({"id": run.id}, run.id, as_json)
    if wait:
        info = wait_for_completion(run, deadline)
        if as_json:
            print_json(info)
        _exit_if_failed(run, info)


def _exit_if_failed(run: Run[Any], info: RunInfo) -> None:
    if info.failure is not None:
        print_text(describe_run_failures(run, info), is_error=True)
        raise typer.Exit(FAILED_EXIT_CODE)


def _print_run_status(info: RunInfo, as_json: bool) -> None:
    print_report(info, info.status, as_json)


def _parse_assignment(assignment: str) -> tuple[str, str]:
    name, separator, value = assignment.partition("=")
    if separator:
        return name, value
    if name not in os.environ:
        raise typer.BadParameter(f"{name!r} is not set; pass NAME=VALUE", param_hint="--env")
    return name, os.environ[name]
