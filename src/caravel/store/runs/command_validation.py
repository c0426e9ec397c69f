"""Checks a logged task command before any mutation, so that applying it cannot fail halfway."""

from caravel.protocol.worker_messages import (
    AnyTaskCommand,
    ClaimTasks,
    CommitTask,
    FailAttempt,
    FinishSave,
    KeepAttempt,
    LockPackages,
    StartSecondAttempt,
)
from caravel.store.runs.run import ActiveRun


def has_valid_task_indices(run: ActiveRun, command: AnyTaskCommand) -> bool:
    task_count = len(run.record.epochs)
    if isinstance(command, CommitTask):
        if not 0 <= command.task_index < task_count:
            return False
        if (graph := command.output.returned_graph) is None:
            return True
        positions = range(run.graph.count_inputs(command.task_index))
        return all(position in positions for position in graph.input_positions.values())
    if isinstance(
        command, FailAttempt | FinishSave | LockPackages | StartSecondAttempt | KeepAttempt
    ):
        return 0 <= command.task_index < task_count
    pairs = command.tasks if isinstance(command, ClaimTasks) else command.outputs
    return not pairs or (min(pairs)[0] >= 0 and max(pairs)[0] < task_count)
