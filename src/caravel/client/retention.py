"""Bounds the store space of the runs that `Client.get` submits, whose IDs no caller receives."""

import contextlib
from collections import deque

from caravel.client.async_run import AsyncRun
from caravel.protocol import limits
from caravel.protocol.errors import CaravelError

_RUN_RECORD_SIZE = 4 * limits.KIB  # An estimate, which also bounds the number of retained runs.


class RunRetention:
    """Keeps the newest runs for the dashboard and `caravel logs`. Belongs to one event loop."""

    def __init__(self) -> None:
        self._runs: deque[tuple[AsyncRun, int]] = deque()
        self._total_size = 0

    async def add_run(self, run: AsyncRun, data_size: int) -> None:
        """Delete the oldest runs beyond `MAX_RETAINED_DASK_RUN_SIZE`, or `run` if it cannot fit."""
        size = data_size + _RUN_RECORD_SIZE
        self._total_size += size
        if size > limits.MAX_RETAINED_DASK_RUN_SIZE:
            self._runs.appendleft((run, size))
        else:
            self._runs.append((run, size))
        # The caller has its result, so a failed deletion is no reason to raise.
        with contextlib.suppress(CaravelError):
            while self._total_size > limits.MAX_RETAINED_DASK_RUN_SIZE:
                expired_run, expired_size = self._runs.popleft()
                self._total_size -= expired_size
                await expired_run.delete()
