"""Measures the time in which this process cannot run at all, from the lateness of timers.

That is a stop by a signal, a frozen cgroup, a paused virtual machine, or swapping. Lateness that
the event loop's own work or the run queue explains is not counted, so load is not slowness.
"""

import os
import random
import time
from collections.abc import Callable

from caravel.worker.data.clock import Clock

IDLE_INTERVAL_S = 0.3
# While tasks run or after a stall. It finds shorter stalls, and gives a more exact share.
ACTIVE_INTERVAL_S = 0.02
ACTIVE_DURATION_S = 1.5
MAX_INTERVAL_FACTOR = 3
MIN_STALL_S = 0.003  # The event loop rounds delays to milliseconds.


def open_runnable_clock() -> Callable[[], float]:
    """Return a clock that advances while the calling thread runs or waits in the run queue."""
    try:
        descriptor = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
    except FileNotFoundError:  # A sandbox's kernel, such as gVisor.
        return time.thread_time
    return lambda: time.thread_time() + int(os.pread(descriptor, 64, 0).split()[1]) / 1e9


class StallTimer:
    def __init__(
        self,
        clock: Clock,
        get_runnable_time: Callable[[], float],
        is_busy: Callable[[], bool],
        generator: random.Random,
    ) -> None:
        self._clock = clock
        self._get_runnable_time = get_runnable_time
        self._is_busy = is_busy
        self._random = generator
        self._stalled_s = self._observed_s = self._active_until = 0.0
        self._start_timer(clock.get_time(), get_runnable_time())

    def take_stalled_share(self) -> float:
        """Return the stalled share of the time since the last call."""
        share = min(self._stalled_s / self._observed_s, 1.0) if self._observed_s else 0.0
        self._stalled_s = self._observed_s = 0.0
        return share

    def _start_timer(self, now: float, runnable_time: float) -> None:
        is_active = now < self._active_until or self._is_busy()
        mean_s = self._mean_interval_s = ACTIVE_INTERVAL_S if is_active else IDLE_INTERVAL_S
        self._delay_s = min(self._random.expovariate(1), MAX_INTERVAL_FACTOR) * mean_s
        self._started_at, self._runnable_time = now, runnable_time
        self._clock.call_later(self._delay_s, self._handle_timer)

    def _handle_timer(self) -> None:
        now, runnable_time = self._clock.get_time(), self._get_runnable_time()
        elapsed_s = now - self._started_at
        self._observed_s += elapsed_s
        stall_s = elapsed_s - self._delay_s - (runnable_time - self._runnable_time)
        if stall_s > MIN_STALL_S:
            # Exponential delays expire once per mean interval of stalled time. So each late timer
            # also stands for that much stalled time that no timer has seen.
            self._stalled_s += stall_s + self._mean_interval_s
            self._active_until = now + ACTIVE_DURATION_S
        self._start_timer(now, runnable_time)
