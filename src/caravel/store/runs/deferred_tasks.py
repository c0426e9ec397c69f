"""Makes the roots of a large run, and the readers of a wide fan-out, ready one segment at a time.

So no log entry, offer or worker's queue has all of them. See journal/large-runs.md.
"""

from caravel.protocol.identifiers import RunId
from caravel.protocol.structs import Message
from caravel.store.runs.record import DeferredTasks
from caravel.store.runs.run import ActiveRun

_SCANNED_SEGMENT_COUNT = 8  # Of the tasks among which one step looks for roots.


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
    record, segment_size = run.record, run.context.rules.segment_task_count
    if not record.deferred_tasks:
        return
    indices = [get_next_index(run, tasks) for tasks in record.deferred_tasks]
    tasks = record.deferred_tasks[position := indices.index(min(indices))]
    start = tasks.start
    if tasks.input_index is None:
        tasks.start = _start_next_roots(run, start, tasks.stop, segment_size)
    else:
        # If a restore has returned a graph, its last task has taken over the successors.
        successors = run.get_successors(run.graph.get_result_index(tasks.input_index))
        tasks.start = min(start + segment_size, tasks.stop)
        run.decrement_counters(successors[start : tasks.start], None, None)
    if tasks.start == tasks.stop:
        del record.deferred_tasks[position]
    run.finish_if_done()


def _start_next_roots(run: ActiveRun, start: int, stop: int, max_count: int) -> int:
    """Return the index of the first task that was not inspected."""
    record, root_indices = run.record, list[int]()
    stop = min(stop, start + _SCANNED_SEGMENT_COUNT * max_count)
    for index, count in enumerate(record.pending_input_counts[start:stop], start):
        if not count and record.ready_indices[index] is None:
            if len(root_indices) == max_count:
                stop = index
                break
            root_indices.append(index)
    run.start_roots(root_indices)
    return stop


def start_run(run: ActiveRun) -> None:
    """Make the first roots of a new run ready."""
    record = run.record
    if 0 < run.context.rules.segment_task_count < len(record.outputs):
        record.deferred_tasks.append(DeferredTasks(None, 0, len(record.outputs)))
        advance_run(run)
    else:
        run.start_roots([x for x, count in enumerate(record.pending_input_counts) if not count])
        run.finish_if_done()
