"""A verdict about idle slots that depends on the order of a run's events, not on its duration."""

from _support import exit_with_verdict

MAX_SERIAL_SHARE = 0.2


def count_serial_tasks(tasks, name):
    """Count the tasks of `name` between whose start and commit no other one was in progress.

    A slow machine lengthens these intervals, so they overlap no less.
    """
    serial_count, last_commit_time = 0, 0.0
    tasks = sorted(tasks, key=lambda task: task.started_at)
    for task, next_task in zip(tasks, [*tasks[1:], None], strict=True):
        serial_count += (
            task.name == name
            and last_commit_time < task.started_at
            and (next_task is None or task.committed_at < next_task.started_at)
        )
        last_commit_time = max(last_commit_time, task.committed_at)
    return serial_count


def exit_with_concurrency_verdict(run, name, committed_count):
    """Require that `committed_count` tasks of `name` commit, and that few of them run alone."""
    tasks = [task for task in run.list_tasks() if task.started_at and task.committed_at]
    assert sum(task.name == name for task in tasks) == committed_count
    serial_count = count_serial_tasks(tasks, name)
    max_count = int(MAX_SERIAL_SHARE * committed_count)
    exit_with_verdict(
        f"at most {max_count} of {committed_count} tasks run alone",
        serial_count,
        serial_count <= max_count,
    )
