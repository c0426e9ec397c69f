"""Bounds on the numbers that executors and clients report.

User code controls them, and MessagePack carries NaN, infinities and any 64-bit integer. Records
clamp them when they are constructed or decoded, which also covers the logs of earlier releases.
Within these bounds no sum over a run overflows, and no estimate becomes NaN.
"""

from typing import Protocol

MAX_DURATION_S = 1e9
MAX_UNIX_TIME = 1e11
MAX_OUTPUT_SIZE = 1 << 42


def clamp_time(value: float, max_value: float) -> float:
    """Return 0 for a negative `value` and for NaN."""
    return min(value, max_value) if value >= 0 else 0.0


def clamp_size(size: int) -> int:
    return max(0, min(size, MAX_OUTPUT_SIZE))


class ExecutionTimes(Protocol):
    started_at: float
    duration_s: float
    fetch_s: float
    load_s: float
    executor_wait_s: float
    suspended_s: float


def clamp_execution_times(times: ExecutionTimes) -> None:
    if not (
        0.0 <= times.started_at <= MAX_UNIX_TIME
        and 0.0 <= times.duration_s <= MAX_DURATION_S
        and 0.0 <= times.fetch_s <= MAX_DURATION_S
        and 0.0 <= times.load_s <= MAX_DURATION_S
        and 0.0 <= times.executor_wait_s <= MAX_DURATION_S
        and 0.0 <= times.suspended_s <= MAX_DURATION_S
    ):
        times.started_at = clamp_time(times.started_at, MAX_UNIX_TIME)
        times.duration_s = clamp_time(times.duration_s, MAX_DURATION_S)
        times.fetch_s = clamp_time(times.fetch_s, MAX_DURATION_S)
        times.load_s = clamp_time(times.load_s, MAX_DURATION_S)
        times.executor_wait_s = clamp_time(times.executor_wait_s, MAX_DURATION_S)
        times.suspended_s = clamp_time(times.suspended_s, MAX_DURATION_S)
