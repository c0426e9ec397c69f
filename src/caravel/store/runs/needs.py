"""The needs of a run's tasks, and the tasks that wait until a worker meets theirs."""

from collections.abc import Iterable

from caravel.protocol.placement import TaskHandle
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.resources import Need
from caravel.store.runs.run import ActiveRun


def is_mixed(templates: Iterable[TaskTemplate]) -> bool:
    """Return whether a task has `pool` or `resources`."""
    return any(template.pool or template.resources for template in templates)


def find_need(run: ActiveRun, task_index: int) -> Need:
    return run.get_template(task_index).build_need(run.record.header.pool)


def group_handles(run: ActiveRun, handles: list[TaskHandle]) -> dict[Need, list[TaskHandle]]:
    groups: dict[Need, list[TaskHandle]] = {}
    groups_by_template: dict[int, list[TaskHandle]] = {}
    for handle in handles:
        if (template_index := run.get_template_index(handle.task_index)) not in groups_by_template:
            need = find_need(run, handle.task_index)
            groups_by_template[template_index] = groups.setdefault(need, [])
        groups_by_template[template_index].append(handle)
    return groups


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
