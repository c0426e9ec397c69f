"""A thread for blocking calls that reports how long its current call has taken."""

import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

T = TypeVar("T")


class TimedThread(ThreadPoolExecutor):
    def __init__(self, name: str) -> None:
        super().__init__(1, name)
        self._call_start_time: float | None = None

    def submit(self, function: Callable[..., T], /, *arguments: Any, **options: Any) -> Future[T]:
        def call_function() -> T:
            self._call_start_time = time.monotonic()
            try:
                return function(*arguments, **options)
            finally:
                self._call_start_time = None

        return super().submit(call_function)

    def measure_call_duration_s(self) -> float:
        start_time = self._call_start_time
        return 0.0 if start_time is None else time.monotonic() - start_time
