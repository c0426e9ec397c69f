"""Keeps a free slot from a task while a clearly more urgent run is about to need it.

A running task is never preempted, so a small run that gives up its slots waits at every stage.
"""

import math
from collections.abc import Sequence

from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.tasks import REPORTING, LocalTask

# Between two stages, a run keeps its slot for up to this share of the next task's duration. It gets
# all of that if its key is lower by `FULL_GAP_KEY_DIFFERENCE`, as for 1/55 of the work.
STAGE_GAP_SHARE = 0.1
FULL_GAP_KEY_DIFFERENCE = 4.0
# A slot waits for a commit at most this many times the shard's usual latency.
COMMIT_TIMEOUT_FACTOR = 4


def list_reservation_ends(
    state: WorkerState, task: LocalTask, fetching_tasks: Sequence[LocalTask], now: float
) -> list[float]:
    """Return one end time for each free slot that `task` may not take now."""
    max_gap_s, end_times = STAGE_GAP_SHARE * task.estimate.duration_s, []
    for other in fetching_tasks:
        # A longer fetch would idle the slot for too long. An overdue fetch may never end.
        if other.run.clearly_precedes(task.run) and abs(other.inputs_due_at - now) < max_gap_s:
            end_times.append(other.inputs_due_at + max_gap_s)
    for other in state.finished_tasks:
        if other.run.clearly_precedes(task.run):
            key_excess = task.run.urgency_key - other.run.urgency_key - FULL_GAP_KEY_DIFFERENCE
            gap_s = max_gap_s * math.exp(min(key_excess, 0))
            # The inputs of a reduction leave more slots than the next stage can use.
            gap_s *= min(max(other.spec.successor_probability, other.spec.successor_share), 1)
            end_times.append(other.finished_at + max(gap_s, _get_commit_wait_s(state, other, task)))
    return [end_time for end_time in end_times if end_time > now]


def _get_commit_wait_s(state: WorkerState, finished_task: LocalTask, task: LocalTask) -> float:
    """Wait only if a successor would wait longer for another slot. So slow commits idle none."""
    latency_s = state.commit_latencies_s[finished_task.run.shard_index]
    slot_wait_s = task.estimate.duration_s / state.slot_count
    is_worthwhile = finished_task.spec.successor_probability * slot_wait_s > latency_s
    is_pending = finished_task.state is REPORTING
    return COMMIT_TIMEOUT_FACTOR * latency_s if is_pending and is_worthwhile else -math.inf
