"""Keeps a paused process of the fork server from stalling those that wait for it."""

import asyncio
import contextlib
import os
import signal
from collections.abc import Iterator

from caravel.executor.process_status import ProcessStatus, read_process_status

_CHECK_INTERVAL_S = 0.4
_BUSY_CHECK_INTERVAL_S = 3.0  # On a saturated machine, thousands of requests can be waiting.
# A profiler also stops a process, but only briefly, and its CPU time then advances.
_MAX_STOPPED_CHECK_COUNT = 3


class PauseDetector:
    def __init__(self, pid: int) -> None:
        self._pid = pid
        self.status = ProcessStatus(False, 0.0)
        self._stopped_count = 0

    def reset(self) -> None:
        self._stopped_count = 0

    def check_process(self) -> bool:
        """Return whether the process is paused. Call this periodically."""
        previous_status, self.status = self.status, read_process_status(self._pid)
        if self.status != previous_status:
            self._stopped_count = 0
        self._stopped_count += self.status.is_stopped
        return self._stopped_count >= _MAX_STOPPED_CHECK_COUNT


@contextlib.contextmanager
def kill_if_paused(pid: int) -> Iterator[None]:
    """Kill the process group of `pid` if it is paused during the block, which then gets EOF."""
    loop, detector = asyncio.get_running_loop(), PauseDetector(pid)
    timer: asyncio.TimerHandle

    def check_process() -> None:
        nonlocal timer
        if detector.check_process():
            kill_process_group(pid)
        delay_s = _CHECK_INTERVAL_S if detector.status.is_stopped else _BUSY_CHECK_INTERVAL_S
        timer = loop.call_later(delay_s, check_process)

    timer = loop.call_later(_CHECK_INTERVAL_S, check_process)
    try:
        yield
    finally:
        timer.cancel()


def kill_process_group(pid: int) -> None:
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(pid, signal.SIGKILL)
