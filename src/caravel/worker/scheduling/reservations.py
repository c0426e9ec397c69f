"""Keeps a free slot from a task while a clearly more urgent run is about to need it.

A short task is never suspended, so a small run that gives up its slots waits at every stage.
"""

import math
from collections.abc import Sequence

from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.tasks import LocalRun, LocalTask

# Between two stages, a run keeps its slot for up to this share of the next task's duration. It gets
# all of that if its key is lower by `FULL_GAP_KEY_DIFFERENCE`, as for 1/55 of the work.
STAGE_GAP_SHARE = 0.1
FULL_GAP_KEY_DIFFERENCE = 4.0


def list_reservation_ends(
    state: WorkerState, task: LocalTask, fetching_tasks: Sequence[LocalTask], now: float
) -> list[float]:
    """Return one end time for each free slot that `task` may not take now."""
    end_times = []
    for other in fetching_tasks:
        # A longer fetch would idle the slot for too long. An overdue fetch may never end.
        if abs(other.inputs_due_at - now) < (gap_s := _compute_gap_s(other.run, task)):
            end_times.append(other.inputs_due_at + gap_s)
    for other in state.finished_tasks:
        # The inputs of a reduction leave more slots than the next stage can use.
        share = min(max(other.spec.successor_probability, other.spec.successor_share), 1)
        gap_s = share * _compute_gap_s(other.run, task)
        if gap_s > state.commit_latencies_s[other.run.shard_index]:  # So slow commits idle no slot.
            end_times.append(other.finished_at + gap_s)
    return [end_time for end_time in end_times if end_time > now]


def _compute_gap_s(run: LocalRun, task: LocalTask) -> float:
    """Return for how long `run` may keep a slot from `task`."""
    if not run.is_more_urgent_than(task.run):
        return 0.0
    key_excess = task.run.urgency_key - run.urgency_key - FULL_GAP_KEY_DIFFERENCE
    has_priority = run.user == task.run.user and run.priority > task.run.priority
    share = STAGE_GAP_SHARE if has_priority else STAGE_GAP_SHARE * math.exp(min(key_excess, 0))
    return share * task.estimate.duration_s
