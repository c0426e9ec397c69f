"""Runs disk operations in threads, and fails them while the disk hangs."""

import asyncio
import dataclasses
import errno
import logging
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

from caravel.protocol.limits import MIB

logger = logging.getLogger(__name__)

DISK_THREAD_COUNT = 4
# An operation has this time, plus that of its bytes at the minimum rate.
DISK_TIMEOUT_S = 20.0
MIN_DISK_SIZE_PER_S = 4 * MIB
# Time is counted in checks, so a pause of the worker is no timeout.
CHECK_INTERVAL_S = 1.0

_Result = TypeVar("_Result")


@dataclasses.dataclass(slots=True)
class _Operation:
    outcome: asyncio.Future[Any] | None  # A removal has none, and is never cancelled.
    remaining_s: float  # It counts down while a thread runs the operation.


class DiskThreads:
    """No thread can be interrupted, so one overdue operation fails all others until it returns."""

    def __init__(self) -> None:
        self.can_fail: Callable[[], bool] = lambda: True  # Otherwise operations wait for the disk.
        self._threads = ThreadPoolExecutor(DISK_THREAD_COUNT, "caravel-disk")
        self._operations: dict[Future[Any], _Operation] = {}
        self._overdue_futures: set[Future[Any]] = set()
        self._timer: asyncio.TimerHandle | None = None

    @property
    def is_hung(self) -> bool:
        return bool(self._overdue_futures)

    def submit_removal(self, function: Callable[[], None], size: int) -> Future[None]:
        """Queue `function`, also while the disk hangs. If it is overdue, other operations fail."""
        future = self._threads.submit(function)
        self._track_operation(future, None, size)
        return future

    def run_operation(
        self, function: Callable[[], _Result], size: int, on_end: Callable[[], None]
    ) -> asyncio.Future[_Result]:
        """The result may be a `TimeoutError`. `on_end` is called once `function` cannot run."""
        loop = asyncio.get_running_loop()
        outcome: asyncio.Future[_Result] = loop.create_future()
        if self.is_hung and self.can_fail():
            on_end()
            outcome.set_exception(_build_timeout_error())
            return outcome

        def finish_operation(result: asyncio.Future[_Result]) -> None:
            on_end()
            error = None if result.cancelled() else result.exception()
            if outcome.done():
                return
            if result.cancelled():
                outcome.cancel()
            elif error is not None:
                outcome.set_exception(error)
            else:
                outcome.set_result(result.result())

        future = self._threads.submit(function)
        self._track_operation(future, outcome, size).add_done_callback(finish_operation)
        return outcome

    def _track_operation(
        self, future: Future[_Result], outcome: asyncio.Future[_Result] | None, size: int
    ) -> asyncio.Future[_Result]:
        def remove_operation(result: asyncio.Future[_Result]) -> None:
            del self._operations[future]
            self._overdue_futures.discard(future)

        loop = asyncio.get_running_loop()
        self._operations[future] = _Operation(outcome, DISK_TIMEOUT_S + size / MIN_DISK_SIZE_PER_S)
        self._timer = self._timer or loop.call_later(CHECK_INTERVAL_S, self._check_operations)
        result = asyncio.wrap_future(future)
        result.add_done_callback(remove_operation)
        return result

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._threads.shutdown(wait=not self.is_hung, cancel_futures=True)

    def _check_operations(self) -> None:
        self._timer, was_hung = None, self.is_hung
        for future, operation in self._operations.items():
            operation.remaining_s -= CHECK_INTERVAL_S * future.running()
            if operation.remaining_s < 0:
                self._overdue_futures.add(future)
        if self.is_hung and not was_hung:
            logger.error("the spill disk hangs; tasks that need it wait, or run on other workers")
        if self.is_hung and self.can_fail():
            for future, operation in self._operations.items():
                if operation.outcome is not None:
                    future.cancel()
                    if not operation.outcome.done():
                        operation.outcome.set_exception(_build_timeout_error())
        if self._operations:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(CHECK_INTERVAL_S, self._check_operations)


def _build_timeout_error() -> OSError:
    return OSError(errno.ETIMEDOUT, f"the disk has not answered within timeout_s={DISK_TIMEOUT_S}")
