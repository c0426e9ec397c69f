"""Times a task without counting the time for which its worker was paused."""

import asyncio
import time
from collections.abc import Callable

_STEP_S = 0.05
_PAUSE_THRESHOLD_S = 0.05
# A late step counts at least this much, so a timeout also fires on a loop that is always late.
_MIN_COUNTED_STEP_S = 0.01
_MAX_COUNTED_STEP_S = 1.0


class TaskTimer:
    """Counts in steps. A step that ends late may span a pause, so only its CPU time counts."""

    def __init__(self, timeout_s: float, on_timeout: Callable[[], None]) -> None:
        self._loop = asyncio.get_running_loop()
        # The margin is the longest pause that can fall inside a step without making it late.
        self._remaining_s = timeout_s + _STEP_S + _PAUSE_THRESHOLD_S
        self._on_timeout = on_timeout
        self._is_running, self._is_paused = True, False
        self._start_step()

    def cancel(self) -> None:
        self._is_running = self._is_paused = False
        self._handle.cancel()

    def pause(self) -> None:
        """Count nothing until `resume`. Neither call revives a timer that has ended."""
        self._is_paused = self._is_running
        if self._is_paused:
            self._handle.cancel()
            elapsed_s = min(self._loop.time() - self._step_started_at, _STEP_S)
            self._remaining_s = max(self._remaining_s - elapsed_s, 0.0)

    def resume(self) -> None:
        if self._is_paused:
            self._is_paused = False
            self._start_step()

    def _start_step(self) -> None:
        step_s, self._step_started_at = min(self._remaining_s, _STEP_S), self._loop.time()
        self._handle = self._loop.call_later(step_s, self._end_step, step_s, time.thread_time())

    def _end_step(self, step_s: float, start_cpu_time_s: float) -> None:
        elapsed_s = max(self._loop.time() - self._step_started_at, step_s)
        if elapsed_s - step_s > _PAUSE_THRESHOLD_S:
            cpu_time_s = time.thread_time() - start_cpu_time_s
            elapsed_s = min(max(cpu_time_s, _MIN_COUNTED_STEP_S), _MAX_COUNTED_STEP_S)
        self._remaining_s -= elapsed_s
        if self._remaining_s > 0:
            self._start_step()
        else:
            self._is_running = False
            self._on_timeout()
