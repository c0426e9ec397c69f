"""Unlogged messages about the attempts of `speculative` tasks."""

from caravel.protocol.identifiers import RunId
from caravel.protocol.structs import Message

# Below this, a second attempt's commit, fetch and executor start cost about what it saves.
MIN_LATE_ATTEMPT_S = 1.0
LATE_DURATION_FACTOR = 2  # Of the last decile of a function's durations.


class LateAttempts(Message):
    """These may need a second attempt. The sender repeats it for as long as they run."""

    run_id: RunId
    attempts: list[tuple[int, int, float]]  # (task_index, epoch, seconds in the function)


class StopAttempt(Message):
    """No attempt of the recipient up to `epoch` can commit the task."""

    run_id: RunId
    task_index: int
    epoch: int


def compute_late_duration_s(durations_s: list[float]) -> float:
    """Return the duration from which an attempt is late, given the sorted ones of others."""
    return max(MIN_LATE_ATTEMPT_S, LATE_DURATION_FACTOR * durations_s[len(durations_s) * 9 // 10])
