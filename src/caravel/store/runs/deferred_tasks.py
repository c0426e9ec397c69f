"""Makes the roots of a large run, and the readers of a wide fan-out, ready in bounded steps.

So no log entry, offer or worker's queue has all of them. See journal/large-runs.md.
"""

from collections.abc import Sequence

from caravel.protocol.identifiers import RunId
from caravel.protocol.structs import Message
from caravel.store.runs.record import DeferredTasks
from caravel.store.runs.run import ActiveRun

_SCANNED_TASKS_PER_ROOT = 8  # Bounds the tasks among which one step looks for roots.


class AdvanceRun(Message):
    """The run has few ready tasks, so its first deferred tasks follow."""

    run_id: RunId


def get_next_index(run: ActiveRun, tasks: DeferredTasks) -> int:
    """Return the index of the first task of `tasks`."""
    if tasks.input_index is None:
        return tasks.start
    return run.get_successors(run.graph.get_result_index(tasks.input_index))[tasks.start]


def advance_run(run: ActiveRun) -> None:
    """The tasks that become ready have no owner."""
    record, step_count = run.record, run.context.rules.step_task_count
    if not record.deferred_tasks:
        return
    indices = [get_next_index(run, tasks) for tasks in record.deferred_tasks]
    tasks = record.deferred_tasks[position := indices.index(min(indices))]
    start = tasks.start
    if tasks.input_index is None:
        tasks.start = _start_next_roots(run, tasks, step_count)
    else:
        # If a restore has returned a graph, its last task has taken over the successors.
        successors = run.get_successors(run.graph.get_result_index(tasks.input_index))
        tasks.start = min(start + step_count, tasks.stop)
        _release_successors(run, successors[start : tasks.start], tasks.log_index)
    if tasks.start == tasks.stop:
        del record.deferred_tasks[position]
    run.finish_if_done()


def _release_successors(run: ActiveRun, task_indices: Sequence[int], log_index: int) -> None:
    """A task counts as ready from the commit of its last input, as in a small run."""
    ready_indices, commits = run.record.ready_indices, run.record.commits
    run.decrement_counters(task_indices, None, None)
    for task_index in task_indices:
        if ready_indices[task_index] == run.context.log_index:
            ready_index = log_index
            for input_index in run.get_inputs(task_index):
                if (commit := commits[input_index]) and commit.log_index > ready_index:
                    ready_index = commit.log_index
            ready_indices[task_index] = ready_index


def _start_next_roots(run: ActiveRun, tasks: DeferredTasks, max_count: int) -> int:
    """Return the index of the first task that was not inspected."""
    record, root_indices = run.record, list[int]()
    start, stop = tasks.start, min(tasks.stop, tasks.start + _SCANNED_TASKS_PER_ROOT * max_count)
    for index, count in enumerate(record.pending_input_counts[start:stop], start):
        if not count and record.ready_indices[index] is None:
            if len(root_indices) == max_count:
                stop = index
                break
            root_indices.append(index)
    run.start_roots(root_indices, tasks.log_index)
    return stop


def start_run(run: ActiveRun) -> None:
    """Make the first roots of a new run ready."""
    record, log_index = run.record, run.context.log_index
    if 0 < run.context.rules.segment_task_count < len(record.outputs):
        record.deferred_tasks.append(DeferredTasks(None, 0, len(record.outputs), log_index))
        advance_run(run)
    else:
        run.start_roots(
            [x for x, count in enumerate(record.pending_input_counts) if not count], log_index
        )
        run.finish_if_done()
