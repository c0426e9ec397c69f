"""The commands that submit, wait for, cancel, retry and delete runs."""

import contextlib
import functools
import io
import os
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TextIO

import click

from caravel.cli.output import (
    cluster_option,
    format_json,
    json_option,
    print_report,
    print_text,
)
from caravel.cli.run_access import (
    describe_run_failures,
    exit_after_deadline,
    find_run,
    get_request_timeout,
    open_client,
    run_argument,
    timeout_option,
    wait_for_completion,
)
from caravel.cli.time_options import parse_age
from caravel.client.client import Client
from caravel.client.deadline import Deadline
from caravel.client.formatting import format_time
from caravel.client.options import SUBMIT_TIMEOUT_S
from caravel.client.run import Run
from caravel.configuration.cluster_file import ClusterConfig, load_cluster_config
from caravel.protocol.client_messages import GetReplicaStatus, ReplicaStatus, RunInfo
from caravel.protocol.errors import RunNotFoundError, RunStateError

FAILED_EXIT_CODE = 1
# A deletion waits for a commit, so one at a time cannot keep up with a busy cluster.
_CONCURRENT_DELETION_COUNT = 32

key_option = click.option("--idempotency-key", help="A repeat with this key prints the first run.")
wait_option = click.option("--wait", is_flag=True, help="Wait; exit with 1 if the run fails.")
environment_option = click.option(
    "--env",
    "assignments",
    multiple=True,
    metavar="NAME[=VALUE]",
    help="An environment variable of the tasks. Default value: this process's.",
)
requirement_option = click.option(
    "--requirement",
    "requirements",
    multiple=True,
    metavar="PACKAGE",
    help="A further package for the tasks, such as 'scipy==1.14.1'. Repeatable.",
)


@click.argument("target", metavar="FILE.py:FUNCTION")
@click.argument("arguments", nargs=-1, metavar="[ARG]...")
@click.option("--name", help="Default: the function's name.")
@click.option("--priority", type=int, default=0, help="From -100 to 100; orders your own runs.")
@key_option
@environment_option
@click.option("--finish-branches", is_flag=True, help="After a failure, run the unaffected tasks.")
@click.option("--speculative", is_flag=True, help="Repeat stalled attempts on other machines.")
@click.option("--shared", is_flag=True, help="Let every user read the run.")
@click.option("--pool", help="Run only on this pool's workers.")
@requirement_option
@click.option("--reuse", metavar="RUN", help="Take the outputs of its unchanged tasks.")
@wait_option
@timeout_option
@cluster_option
@json_option
def submit_pipeline(
    target: str,
    arguments: Sequence[str],
    name: str | None,
    priority: int,
    idempotency_key: str | None,
    assignments: Sequence[str],
    finish_branches: bool,
    speculative: bool,
    shared: bool,
    pool: str | None,
    requirements: Sequence[str],
    reuse: str | None,
    wait: bool,
    timeout: float | None,
    cluster_file: Path | None,
    as_json: bool,
) -> None:
    """Submit the graph that a function returns, and print the run ID.

    FILE.py:FUNCTION: Returns the graph. Or PACKAGE.MODULE:FUNCTION.

    ARG: Converted to the parameters' annotated types.
    """
    from caravel.cli.pipeline_file import build_pipeline_outputs

    environment_variables = dict(map(parse_assignment, assignments or []))
    deadline = Deadline(timeout)
    with open_client(cluster_file) as client, detach_standard_output() as report_file:
        problem = f"the run was not saved: {target} has not returned its graph"
        with exit_after_deadline(deadline, problem, FAILED_EXIT_CODE):
            outputs = build_pipeline_outputs(target, arguments or [])
        run = client.submit(
            outputs,
            name=name or target.rpartition(":")[2],
            priority=priority,
            idempotency_key=idempotency_key,
            environment_variables=environment_variables,
            finish_branches=finish_branches,
            speculative=speculative,
            pool=pool,
            shared=shared,
            reuse=reuse,
            requirements=requirements,
            timeout=get_request_timeout(deadline, SUBMIT_TIMEOUT_S),
        )
        report_new_run(run, wait, deadline, as_json, report_file)


def detach_standard_output() -> TextIO:
    """Return standard output, which nothing else can write to for the rest of this process.

    What the pipeline file, its threads and its child processes print goes to standard error.
    """
    report_file = open(os.dup(1), "w", encoding="utf-8")  # noqa: SIM115
    os.dup2(2, 1)
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)
    return report_file


@run_argument
@timeout_option
@cluster_option
@json_option
def wait_for_run(
    run_id: str, timeout: float | None, cluster_file: Path | None, as_json: bool
) -> None:
    """Wait for a run and print its final status. Exit with 1 if it failed."""
    with open_client(cluster_file) as client:
        deadline = Deadline(timeout)
        run = find_run(client, run_id, deadline)
        info = wait_for_completion(run, deadline)
        _print_run_status(info, as_json)
        _exit_if_failed(run, info, deadline)


@run_argument
@cluster_option
@json_option
def cancel_run(run_id: str, cluster_file: Path | None, as_json: bool) -> None:
    """Fail a run and stop its tasks. A final run keeps its status."""
    with open_client(cluster_file) as client:
        run = client.get_run(run_id)
        run.cancel()
        _print_run_status(run.get_info(), as_json)


@run_argument
@key_option
@wait_option
@timeout_option
@cluster_option
@json_option
def retry_run(
    run_id: str,
    idempotency_key: str | None,
    wait: bool,
    timeout: float | None,
    cluster_file: Path | None,
    as_json: bool,
) -> None:
    """Start a new run that reuses a failed run's durable outputs, and print its ID."""
    with open_client(cluster_file) as client:
        deadline = Deadline(timeout)
        run = client.get_run(run_id, get_request_timeout(deadline)).retry(
            get_request_timeout(deadline, SUBMIT_TIMEOUT_S), idempotency_key=idempotency_key
        )
        report_new_run(run, wait, deadline, as_json)


@click.argument("run_ids", nargs=-1, metavar="[RUN]...")
@click.option(
    "--older-than", metavar="AGE", help="All runs that finished longer ago, e.g. 12h or 30d."
)
@click.option("--user", help="With --older-than: only this user's runs.")
@cluster_option
@json_option
def delete_runs(
    run_ids: Sequence[str],
    older_than: str | None,
    user: str | None,
    cluster_file: Path | None,
    as_json: bool,
) -> None:
    """Delete final runs and their outputs.

    RUN: The run IDs.
    """
    if bool(run_ids) == (older_than is not None):
        raise click.BadParameter("give either run IDs or --older-than")
    if run_ids and user is not None:
        raise click.BadParameter("requires --older-than", param_hint="--user")
    config = load_cluster_config(cluster_file)
    principal = config.credentials.principal
    if user is None and principal.role == "user":
        user = principal.name
    # The client closes first, which ends the calls in flight after an error or Ctrl-C.
    with (
        ThreadPoolExecutor(_CONCURRENT_DELETION_COUNT) as pool,
        open_client(cluster_file) as client,
    ):
        if older_than is not None:
            age_s = parse_age(older_than, "--older-than")
            finished_before = _read_earliest_clock(config) - age_s
            run_ids = _find_finished_runs(client, finished_before, user)
            list(pool.map(functools.partial(_delete_listed_run, client), run_ids))
        else:
            # Checking all runs first means that a wrong ID deletes nothing.
            runs = list(pool.map(client.get_run, run_ids))
            _require_final_runs(runs)
            list(pool.map(Run.delete, runs))
            run_ids = [run.id for run in runs]
    print_report({"deleted": run_ids}, f"Deleted runs: {len(run_ids)}", as_json)


def _read_earliest_clock(config: ClusterConfig) -> float:
    """Return the time of this machine or of a leader, so that one fast clock ages no run."""
    from caravel.cluster.shard_requests import call_shard, refresh_shard_map

    config = refresh_shard_map(config)
    leader_times: list[float] = [
        call_shard(config, shard_index, GetReplicaStatus(), ReplicaStatus).current_time
        for shard_index in range(len(config.build_shard_map().shards))
    ]
    return min(time.time(), *leader_times)


def _delete_listed_run(client: Client, run_id: str) -> None:
    with contextlib.suppress(RunNotFoundError):  # Another client has deleted it since the listing.
        client.get_run(run_id).delete()


def _require_final_runs(runs: list[Run[Any]]) -> None:
    for run in runs:
        if not (status := run.get_status()).is_final:
            raise RunStateError(f"run_id={run.id} is {status}; cancel it before deleting it")


def _find_finished_runs(client: Client, finished_before: float, user: str | None) -> list[str]:
    runs = client.list_runs(None, user=user, submitted_before=finished_before)
    return [run.id for run in runs if run.finished_at and run.finished_at < finished_before]


def _describe_repeat(run: Run[Any], deadline: Deadline) -> str:
    prefix = f"Nothing new ran: this idempotency key belongs to run {run.id}, which was"
    try:
        info = run.get_info(get_request_timeout(deadline))
    except RunNotFoundError:
        return f"{prefix} deleted. To run it again, use another key."
    remedy = f"use `caravel retry {run.id}` or " if info.failure else "use "
    return (
        f"{prefix} submitted at {format_time(info.submitted_at)} and is {info.status}. "
        f"To run it again, {remedy}another key."
    )


def report_new_run(
    run: Run[Any], wait: bool, deadline: Deadline, as_json: bool, report_file: TextIO | None = None
) -> None:
    if run.is_repeat:
        print_text(_describe_repeat(run, deadline), is_error=True)
    if wait and as_json:
        # Standard output has one JSON document, and an interrupted wait must not lose the ID.
        if not run.is_repeat:
            print_text(f"Submitted run {run.id}", is_error=True)
    else:
        click.echo(format_json({"id": run.id}) if as_json else run.id, report_file)
    if wait:
        info = wait_for_completion(run, deadline)
        if as_json:
            click.echo(format_json(info), report_file)
        _exit_if_failed(run, info, deadline)


def _exit_if_failed(run: Run[Any], info: RunInfo, deadline: Deadline) -> None:
    if info.failure is not None:
        problem = f"the failures of the failed run {run.id} were not listed"
        with exit_after_deadline(deadline, problem, FAILED_EXIT_CODE):
            print_text(describe_run_failures(run, info), is_error=True)
        raise SystemExit(FAILED_EXIT_CODE)
    if info.failed_count:
        from caravel.client.results import describe_allowed_failures

        print_text(describe_allowed_failures(info), is_error=True)


def _print_run_status(info: RunInfo, as_json: bool) -> None:
    print_report(info, info.status, as_json)


def parse_assignment(assignment: str) -> tuple[str, str]:
    name, separator, value = assignment.partition("=")
    if separator:
        return name, value
    if name not in os.environ:
        raise click.BadParameter(f"{name!r} is not set; pass NAME=VALUE", param_hint="--env")
    return name, os.environ[name]
