"""The commands that help to find the cause of a task's failure."""

import contextlib
import sys
import traceback
from typing import Annotated

import typer

from caravel.cli.output import ClusterOption, JsonOption, print_json, print_json_line, print_text
from caravel.cli.run_access import RunArgument, open_client
from caravel.protocol.errors import CaravelError


def show_logs(
    run_id: RunArgument,
    task: Annotated[str | None, typer.Option(help="Only this function name or task index.")] = None,
    follow: Annotated[
        bool, typer.Option("--follow", "-f", help="Include running tasks, until the run ends.")
    ] = False,
    cluster_file: ClusterOption = None,
    as_json: JsonOption = False,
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


def list_failures(
    run_id: RunArgument,
    limit: Annotated[int | None, typer.Option(help="The largest number to list.")] = None,
    cluster_file: ClusterOption = None,
    as_json: JsonOption = False,
) -> None:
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


def replay_task(
    run_id: RunArgument,
    task_index: Annotated[
        int | None, typer.Argument(metavar="INDEX", help="Default: the first task that failed.")
    ] = None,
    uses_debugger: Annotated[
        bool, typer.Option("--pdb", help="Open the debugger if the task raises.")
    ] = False,
    cluster_file: ClusterOption = None,
) -> None:
    """Call one task of a run in this process, and print its value. Exit with 1 if it raises."""
    import pdb
    import pprint

    with open_client(cluster_file) as client:
        run = client.get_run(run_id)
        if task_index is None and (failure := run.get_info().failure):
            task_index = failure.task_index
        if task_index is None:
            raise typer.BadParameter("is required, as no task has failed", param_hint="INDEX")
        try:
            with contextlib.redirect_stdout(sys.stderr):
                value = run.replay_task(task_index)
        except CaravelError:
            raise
        except Exception as error:
            print_text(traceback.format_exc(), is_error=True)
            if uses_debugger:
                pdb.post_mortem(error.__traceback__)
            raise typer.Exit(1) from None
    print_text(pprint.pformat(value, compact=True, sort_dicts=False))
