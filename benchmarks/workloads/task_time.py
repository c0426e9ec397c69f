"""Consumes a task's duration as CPU-bound code would, without needing a core per slot.

The task sleeps in slices, and a slice counts for at most its length. So a task makes no progress
while its process is stopped or waits for a CPU. A fixed computation measures the processor's speed.
"""

import time

SLICE_S = 0.01
# An idle machine wakes a process within this delay, so a task there takes its nominal duration.
MAX_WAKE_UP_DELAY_S = 0.0005
PROBE_ITERATION_COUNT = 5000
PROBE_COUNT = 3


def measure_probe_s() -> float:
    """Return the CPU time of a fixed computation, about 0.1 ms. The minimum omits cache misses."""
    durations_s = []
    for _ in range(PROBE_COUNT):
        start_s = time.thread_time()
        sum(range(PROBE_ITERATION_COUNT))
        durations_s.append(time.thread_time() - start_s)
    return min(durations_s)


def scale_duration(duration_s: float, reference_probe_s: float | None) -> float:
    """Return `duration_s` on this processor. One faster than the reference gains nothing."""
    if reference_probe_s is None:
        return duration_s
    return duration_s * max(measure_probe_s() / reference_probe_s, 1.0)


def consume_time(duration_s: float) -> None:
    previous_s = time.monotonic()
    while duration_s > 0:
        slice_s = min(duration_s, SLICE_S)
        time.sleep(slice_s)
        now_s = time.monotonic()
        duration_s -= min(now_s - previous_s, slice_s + MAX_WAKE_UP_DELAY_S)
        previous_s = now_s
