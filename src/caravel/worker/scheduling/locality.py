"""Keeps the tasks that share large data together. See journal/placement-by-bytes.md."""

import itertools

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.limits import LARGE_OUTPUT_SIZE
from caravel.protocol.tasks import Ticket
from caravel.worker.scheduling.tasks import LocalRun, LocalTask, TaskState

MIN_SPLIT_TASK_COUNT = 8
SPLIT_SHARE_DIVISOR = 3
MAX_SPLIT_SHIFT = 8


def compute_order_index(task: LocalTask, worker_id: WorkerId) -> int:
    """Queue the readers of one large remote input consecutively, so that one fetch serves all."""
    spec = task.spec
    shared_inputs = [
        (output.size, output.task_index)
        for output in spec.inputs
        if output.reader_count > 1
        and output.size_per_reader >= LARGE_OUTPUT_SIZE
        and output.holder != worker_id
    ]
    if not shared_inputs:
        return spec.task_index
    return task.run.first_reader_indices.setdefault(max(shared_inputs)[1], spec.task_index)


def list_last_subgraphs(run: LocalRun, min_count: int) -> list[LocalTask]:
    """Return about the last third of the queued tasks of `run`, or none if it has only a few.

    The first queued tasks are siblings of running ones, so moving them would split their join.
    """
    tasks = [task for task in run.tasks.values() if task.state is TaskState.QUEUED]
    if len(tasks) < MIN_SPLIT_TASK_COUNT:
        return []
    count = max(min_count, len(tasks) // SPLIT_SHARE_DIVISOR)
    last_deadline = max(task.spec.deadline for task in tasks)
    tasks = [task for task in tasks if task.spec.deadline == last_deadline]
    if len(tasks) < 2:
        return []
    tasks.sort(key=lambda task: task.order_index)
    indices = [task.order_index for task in tasks]
    return tasks[_find_boundary(indices, max(len(tasks) - count, 0)) :]


def align_cut(tickets: list[Ticket], position: int) -> int:
    """Move a cut inside `tickets` to the nearest start of a subgraph."""
    if not 0 < position < len(tickets):
        return position
    start, stop = max(position - 2 * MAX_SPLIT_SHIFT, 0), position + 2 * MAX_SPLIT_SHIFT
    indices = [ticket[1] for ticket in tickets[start:stop]]
    return start + _find_boundary(indices, position - start) or position


def _find_boundary(order_indices: list[int], position: int) -> int:
    """Return the start of the subgraph nearest to `position`, or `position` if none is near.

    Task indices are in postorder, so a gap above the minimum separates the inputs of two joins.
    """
    gaps = [second - first for first, second in itertools.pairwise(order_indices)]
    min_gap = min(gaps)
    starts = range(
        max(position - MAX_SPLIT_SHIFT, 0), min(position + MAX_SPLIT_SHIFT, len(gaps)) + 1
    )
    boundaries = [start for start in starts if start == 0 or gaps[start - 1] > min_gap]
    return min(boundaries, key=lambda start: abs(start - position), default=position)
