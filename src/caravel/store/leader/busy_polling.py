"""Keeps the event loop awake while its wakeups are on a run's critical path."""

import asyncio
import os
import time


class BusyPoller:
    """A hop of a chain wakes the leader three times. See journal/hop-latency.md."""

    def __init__(self) -> None:
        self.is_polling = False
        self._loop = asyncio.get_running_loop()
        self._deadline = 0.0

    def start_polling(self, duration_s: float) -> None:
        self._deadline = time.monotonic() + duration_s
        if not self.is_polling:
            self.is_polling = True
            self._loop.call_soon(self._continue_polling)

    def _continue_polling(self) -> None:
        self.is_polling = time.monotonic() < self._deadline
        if self.is_polling:
            os.sched_yield()  # The awaited process may need this core.
            self._loop.call_soon(self._continue_polling)
