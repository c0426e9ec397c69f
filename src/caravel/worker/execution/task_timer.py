"""Times a task without counting the time for which its worker was paused."""

import asyncio
from collections.abc import Callable

_STEP_S = 0.1
_PAUSE_THRESHOLD_S = 0.1
_MAX_COUNTED_STEP_S = 1.0


class TaskTimer:
    """Counts in steps. A step that ends late spanned a pause, and is not counted."""

    def __init__(self, timeout_s: float, on_timeout: Callable[[], None]) -> None:
        self._loop = asyncio.get_running_loop()
        self._remaining_s = timeout_s
        self._on_timeout = on_timeout
        self._start_step(may_repeat=True)

    def cancel(self) -> None:
        self._handle.cancel()

    def _start_step(self, may_repeat: bool) -> None:
        step_s = min(self._remaining_s, _STEP_S)
        self._handle = self._loop.call_later(
            step_s, self._end_step, step_s, self._loop.time(), may_repeat
        )

    def _end_step(self, step_s: float, started_at: float, may_repeat: bool) -> None:
        elapsed_s = max(self._loop.time() - started_at, step_s)
        # Each step repeats at most once, so a timeout also fires on a loop that is always late.
        if may_repeat and elapsed_s - step_s > _PAUSE_THRESHOLD_S:
            self._start_step(may_repeat=False)
            return
        self._remaining_s -= min(elapsed_s, _MAX_COUNTED_STEP_S)
        if self._remaining_s > 0:
            self._start_step(may_repeat=True)
        else:
            self._on_timeout()
