"""Checks a logged task command before any mutation, so that applying it cannot fail halfway."""

from caravel.protocol.worker_messages import AnyTaskCommand, ClaimTasks, CommitTask, FailAttempt


def has_valid_task_indices(command: AnyTaskCommand, task_count: int) -> bool:
    if isinstance(command, (CommitTask, FailAttempt)):
        return 0 <= command.task_index < task_count
    pairs = command.tasks if isinstance(command, ClaimTasks) else command.outputs
    return not pairs or (min(pairs)[0] >= 0 and max(pairs)[0] < task_count)
