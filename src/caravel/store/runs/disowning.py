"""Takes a task from an owner that cannot run it, while no worker that can is connected."""

from caravel.store.runs.run import ActiveRun


def disown_tasks(run: ActiveRun, tasks: list[tuple[int, int]]) -> None:
    """The epochs stay, so a claim or a commit that is in flight still counts."""
    record = run.record
    for task_index, epoch in tasks:
        assignment = record.assignments.get(task_index)
        if assignment and assignment.owner and record.epochs[task_index] == epoch:
            if record.outputs[task_index] or run.list_excluded_workers(task_index):
                run.request_directed_offer(task_index)
            else:
                run.ownership.set_owner(task_index, None)
