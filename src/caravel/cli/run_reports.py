"""The commands that report on runs and change nothing."""

import time
import warnings
from collections.abc import Callable
from pathlib import Path

import click
import msgspec

from caravel.cli.output import (
    cluster_option,
    json_option,
    print_json,
    print_json_line,
    print_report,
    print_table,
    print_text,
)
from caravel.cli.run_access import (
    TIMEOUT_EXIT_CODE,
    describe_run_failures,
    exit_after_deadline,
    find_run,
    open_client,
    run_argument,
    timeout_option,
    wait_for_completion,
)
from caravel.client.deadline import Deadline
from caravel.client.formatting import format_duration, format_time
from caravel.client.reuse_summary import FunctionReuse, summarize_reuse
from caravel.client.time_report import TimeReport
from caravel.client.trace import build_trace
from caravel.protocol.client_messages import RunInfo, RunningTask, RunStatus
from caravel.protocol.errors import InvalidArgumentError, SerializationError

_MAX_PRINTED_TASK_COUNT = 10
# `status` stays quick: the time report reads every task.
_MAX_EXPLAINED_TASK_COUNT = 100_000


@click.option("--limit", type=int, default=50, help="The largest number of runs to list.")
@click.option("--user", help="Only this user's runs.")
@click.option(
    "--status", type=click.Choice(list(map(str, RunStatus))), help="Only runs with this status."
)
@click.option("--name", "name_prefix", metavar="PREFIX", help="Only names with this prefix.")
@click.option("--allow-partial", is_flag=True, help="Skip the runs of unavailable shards.")
@click.option("--timeout", type=float, default=10.0, help="Seconds to wait for each shard.")
@cluster_option
@json_option
def list_runs(
    limit: int,
    user: str | None,
    status: str | None,
    name_prefix: str | None,
    allow_partial: bool,
    timeout: float,
    cluster_file: Path | None,
    as_json: bool,
) -> None:
    """List runs, newest first."""
    with open_client(cluster_file) as client:
        runs = client.list_runs(
            limit,
            user=user,
            status=status,
            name_prefix=name_prefix,
            allow_partial=allow_partial,
            timeout=timeout,
        )
    if as_json:
        print_json(runs)
    else:
        _print_runs(runs)


@run_argument
@cluster_option
@json_option
def show_status(run_id: str, cluster_file: Path | None, as_json: bool) -> None:
    """Show a run's progress and running tasks, and why it failed or is slow."""
    with open_client(cluster_file) as client:
        run = client.get_run(run_id)
        info = run.get_info()
        failure_text = describe_run_failures(run, info) if info.failure else None
        running_tasks = [] if info.status.is_final else run.list_running_tasks()
        is_explained = info.task_count <= _MAX_EXPLAINED_TASK_COUNT or info.reuse_of
        analysis = run.analyze_tasks() if is_explained else None
    reuse = summarize_reuse(info, analysis.tasks) if analysis and info.reuse_of else []
    if as_json:
        details = {
            "running_tasks": running_tasks,
            "reuse": reuse,
            "time": analysis and analysis.report,
        }
        print_json(msgspec.structs.asdict(info) | details)
        return
    _print_runs([info])
    print_text("")
    print_table(
        ["FUNCTION", "COMMITTED", "TASKS"],
        [(item.name, item.committed_count, item.task_count) for item in info.functions],
    )
    if running_tasks:
        _print_running_tasks(running_tasks)
    print_text(f"\n{analysis.report}" if analysis else "\n`caravel trace` explains its time.")
    if origin := info.pipeline:
        text = f"\nPipeline {origin.name} of {origin.user}, version {origin.version}"
        if origin.scheduled_at is not None:
            text += f", scheduled for {format_time(origin.scheduled_at)}"
        print_text(text)
    if info.retry_of:
        print_text(f"\nRetry of run {info.retry_of}")
    if info.reused_count:
        print_text(f"\nTasks with an output from an earlier run: {info.reused_count}")
    if info.reuse_of:
        _print_reuse(info.reuse_of, reuse)
    if info.stall_reason:
        print_text(f"\nNot moving: {info.stall_reason}")
    if info.failure:
        print_text(f"\n{failure_text}")
    elif info.failed_count:
        print_text(f"\nAllowed failures: {info.failed_count}; see `caravel failures {info.id}`")


@run_argument
@click.option(
    "--output",
    "-o",
    "output_file",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Write a pickle file.",
)
@click.option(
    "--partial", "is_partial", is_flag=True, help="Of a failed run: None for each missing output."
)
@click.option(
    "--follow", "-f", is_flag=True, help="Print each output as it commits, with its path."
)
@timeout_option
@cluster_option
@json_option
def show_result(
    run_id: str,
    output_file: Path | None,
    is_partial: bool,
    follow: bool,
    timeout: float | None,
    cluster_file: Path | None,
    as_json: bool,
) -> None:
    """Wait for a run, then print or save its outputs."""
    import pprint

    from caravel.cli.result_file import pickle_result

    # A source line of Caravel's tells the user nothing about the run's failed tasks.
    warnings.formatwarning = lambda message, category, *_, **__: f"{category.__name__}: {message}\n"
    if follow and (output_file is not None or is_partial):
        raise click.BadParameter("excludes --output and --partial", param_hint="--follow")
    with open_client(cluster_file) as client:
        deadline = Deadline(timeout)
        run = find_run(client, run_id, deadline)
        problem = f"the outputs of run {run.id} were not all downloaded"
        if follow:
            with exit_after_deadline(deadline, problem, TIMEOUT_EXIT_CODE):
                for path, value in run.iter_completed(deadline.remaining_s):
                    if as_json:
                        _print_value_as_json({"path": path, "value": value}, print_json_line)
                    else:
                        print_text(f"{list(path)}: {value!r}")
            return
        wait_for_completion(run, deadline)
        timeout_s = deadline.remaining_s
        with exit_after_deadline(deadline, problem, TIMEOUT_EXIT_CODE):
            value = run.get_partial_result(timeout_s) if is_partial else run.result(timeout_s)
    if output_file is not None:
        _write_file(output_file, pickle_result(value))
        print_report({"id": run.id, "file": output_file}, f"Wrote {output_file}", as_json)
    elif as_json:
        _print_value_as_json(value, print_json)
    else:
        print_text(
            value
            if isinstance(value, str)
            else pprint.pformat(value, compact=True, sort_dicts=False)
        )


@run_argument
@click.option(
    "--output",
    "-o",
    "output_file",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Default: RUN.trace.json.",
)
@cluster_option
@json_option
def export_trace(
    run_id: str, output_file: Path | None, cluster_file: Path | None, as_json: bool
) -> None:
    """Write a trace for Perfetto, and print where the critical path's time went."""
    with open_client(cluster_file) as client:
        analysis = client.get_run(run_id).analyze_tasks()
    info, path, report = analysis.info, analysis.path, analysis.report
    output_file = output_file or Path(f"{info.id}.trace.json")
    _write_file(output_file, msgspec.json.encode(build_trace(info, analysis.tasks, path)))
    if as_json:
        print_json({"id": info.id, "file": output_file, "critical_path": path, "time": report})
        return
    print_text(f"Critical path: {len(path.task_indices)} tasks, {format_duration(path.duration_s)}")
    _print_phases(report)
    print_text(f"\n{report}\n")
    print_text(f"Wrote {output_file}; open it at https://ui.perfetto.dev")


def _print_phases(report: TimeReport) -> None:
    rows: list[tuple[str, float]] = []
    for phase, duration_s in report.phase_durations_s.items():
        rows.append((phase, duration_s))
        if phase == "execute":
            function_items = list(report.function_durations_s.items())[:_MAX_PRINTED_TASK_COUNT]
            rows += [(f"  {name}", function_s) for name, function_s in function_items]
    total_s = report.duration_s or 1
    print_table(
        ["PHASE", "TIME", "SHARE"],
        [(name, format_duration(time_s), f"{time_s / total_s:.0%}") for name, time_s in rows],
    )


def _print_value_as_json(value: object, print_value: Callable[[object], None]) -> None:
    try:
        print_value(value)
    except (TypeError, ValueError, RecursionError) as error:
        raise SerializationError(f"the result has no JSON form ({error}); use --output") from None


def _print_runs(runs: list[RunInfo]) -> None:
    print_table(
        ["ID", "NAME", "USER", "STATUS", "TASKS", "SUBMITTED", "DURATION"],
        [
            (
                run.id,
                run.name,
                run.user,
                _describe_status(run),
                f"{run.committed_count}/{run.task_count}",
                format_time(run.submitted_at),
                format_duration((run.finished_at or time.time()) - run.submitted_at),
            )
            for run in runs
        ],
    )


def _describe_status(run: RunInfo) -> str:
    if run.status == RunStatus.COMPLETED and run.failed_count:
        return f"completed ({run.failed_count} failed)"
    return "failed (cancelled)" if run.is_cancelled else run.status


def _describe_suspension(task: RunningTask) -> str | None:
    if not task.suspended_s:
        return None
    return format_duration(task.suspended_s) + (" (now)" if task.is_suspended else "")


def _print_running_tasks(tasks: list[RunningTask]) -> None:
    print_text(f"\nRunning tasks: {len(tasks)}")
    print_table(
        ["TASK", "INDEX", "WORKER", "ELAPSED", "SUSPENDED", "ATTEMPT", "LAST ERROR"],
        [
            (
                task.name,
                task.index,
                task.worker_name,
                format_duration(task.elapsed_s),
                _describe_suspension(task),
                task.attempt,
                task.last_error,
            )
            for task in tasks[:_MAX_PRINTED_TASK_COUNT]
        ],
    )


def _print_reuse(run_id: str, functions: list[FunctionReuse]) -> None:
    rows = []
    for item in functions:
        texts = [f"{reason.task_count}: {reason.describe_difference()}" for reason in item.reasons]
        rows.append((item.name, f"{item.reused_count}/{item.task_count}", "; ".join(texts)))
    print_text(f"\nReuse of run {run_id}")
    print_table(["FUNCTION", "REUSED", "WHY THE OTHERS RUN"], rows)


def _write_file(path: Path, data: bytes) -> None:
    try:
        path.write_bytes(data)
    except OSError as error:
        raise InvalidArgumentError(f"cannot write --output={path}: {error.strerror}") from None
