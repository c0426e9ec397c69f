"""An event loop in a background thread, for blocking callers."""

import asyncio
import concurrent.futures
import os
import threading
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

import uvloop

from caravel.protocol.errors import ClusterUnavailableError

T = TypeVar("T")

SHUTDOWN_TIMEOUT_S = 0.2
_CLOSED_MESSAGE = "the client is closed; open another with caravel.connect()"


class LoopThread:
    def __init__(self, on_stop: Callable[[], None]) -> None:
        self._on_stop = on_stop
        self._pid = os.getpid()
        self._loop = uvloop.new_event_loop()
        self._stop_event = asyncio.Event()
        # Orders scheduling against `request_stop`, so that every scheduled coroutine is answered.
        # Reentrant because the garbage collector may call `request_stop` at any allocation.
        self._lock = threading.RLock()
        self._is_stopping = False
        self._thread = threading.Thread(target=self._run_loop, name="caravel-client", daemon=True)
        self._thread.start()

    def run_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> T:
        """Block until `coroutine` ends. A `KeyboardInterrupt` cancels it."""
        try:
            future = self._schedule_coroutine(coroutine)
        except ClusterUnavailableError:
            coroutine.close()
            raise
        try:
            return future.result()
        except concurrent.futures.CancelledError:
            raise ClusterUnavailableError(_CLOSED_MESSAGE) from None
        finally:
            future.cancel()

    def request_stop(self) -> None:
        if os.getpid() != self._pid:
            return
        with self._lock:
            if not self._is_stopping:
                self._is_stopping = True
                self._loop.call_soon_threadsafe(self._stop_event.set)

    def stop(self) -> None:
        self.request_stop()
        self._thread.join()

    def _schedule_coroutine(
        self, coroutine: Coroutine[Any, Any, T]
    ) -> concurrent.futures.Future[T]:
        if os.getpid() != self._pid:
            raise ClusterUnavailableError(
                f"the client belongs to pid={self._pid}; call caravel.connect() again after a fork"
            )
        with self._lock:
            if self._is_stopping:
                raise ClusterUnavailableError(_CLOSED_MESSAGE)
            return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    def _run_loop(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._serve_until_stopped())

    async def _serve_until_stopped(self) -> None:
        await self._stop_event.wait()
        self._on_stop()
        # Lets a pending submission report whether its run may be saved before it is cancelled.
        if tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            await asyncio.wait(tasks, timeout=SHUTDOWN_TIMEOUT_S)
