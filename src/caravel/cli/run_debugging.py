"""The commands that help to find the cause of a task's failure."""

import contextlib
import sys
import traceback
from pathlib import Path

import click

from caravel.cli.output import cluster_option, json_option, print_json, print_json_line, print_text
from caravel.cli.run_access import open_client, run_argument
from caravel.protocol.errors import CaravelError


@run_argument
@click.option("--task", help="Only this function name or task index.")
@click.option("--follow", "-f", is_flag=True, help="Include running tasks, until the run ends.")
@cluster_option
@json_option
def show_logs(
    run_id: str, task: str | None, follow: bool, cluster_file: Path | None, as_json: bool
) -> None:
    """Print what the run's tasks wrote, each line labelled with its task."""
    with open_client(cluster_file) as client:
        run = client.get_run(run_id)
        all_logs = run.iter_logs() if follow else run.get_logs()
        logs = (log for log in all_logs if task in (None, log.task_name, str(log.task_index)))
        if as_json and not follow:
            print_json(list(logs))
        for log in logs:
            if as_json:
                print_json_line(log)
            else:
                label = f"[{log.task_name} #{log.task_index}] "
                print_text("\n".join(label + line for line in log.text.splitlines()))


@run_argument
@click.option("--limit", type=int, help="The largest number to list.")
@cluster_option
@json_option
def list_failures(run_id: str, limit: int | None, cluster_file: Path | None, as_json: bool) -> None:
    """Show each failed task, with its traceback and the literal arguments of its ancestors."""
    from caravel.client.results import describe_failure

    with open_client(cluster_file) as client:
        run = client.get_run(run_id)
        failures = run.list_failures(limit)
    if as_json:
        print_json(failures)
    else:
        texts = [describe_failure(run.id, failure) for failure in failures]
        print_text("\n\n".join(texts) or "No task has failed.")


@run_argument
@click.argument("task_index", type=int, required=False, metavar="INDEX")
@click.option("--pdb", "uses_debugger", is_flag=True, help="Open the debugger if the task raises.")
@cluster_option
def replay_task(
    run_id: str, task_index: int | None, uses_debugger: bool, cluster_file: Path | None
) -> None:
    """Call one task of a run in this process, and print its value. Exit with 1 if it raises.

    INDEX: Default: the first task that failed.
    """
    import pdb
    import pprint

    with open_client(cluster_file) as client:
        run = client.get_run(run_id)
        if task_index is None:  # A cancellation has no task, and precedes the allowed failures.
            indices = [failure.task_index for failure in run.list_failures(limit=2)]
            task_index = next((index for index in indices if index is not None), None)
        if task_index is None:
            raise click.BadParameter("is required, as no task has failed", param_hint="INDEX")
        try:
            with contextlib.redirect_stdout(sys.stderr):
                value = run.replay_task(task_index)
        except CaravelError:
            raise
        except Exception as error:
            print_text(traceback.format_exc(), is_error=True)
            if uses_debugger:
                pdb.post_mortem(error.__traceback__)
            raise SystemExit(1) from None
    print_text(pprint.pformat(value, compact=True, sort_dicts=False))
