"""An event loop in a background thread, for blocking callers."""

import asyncio
import atexit
import contextlib
import os
import queue
import threading
import weakref
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Generic, TypeVar

from caravel.protocol.errors import ClusterUnavailableError

try:
    from uvloop import new_event_loop
except ImportError:  # It does not support Windows.
    from asyncio import new_event_loop  # type: ignore[assignment]

T = TypeVar("T")

SHUTDOWN_TIMEOUT_S = 0.2
_CLEANUP_TIMEOUT_S = 3.0
_SIGNAL_CHECK_INTERVAL_S = 0.5
_CLOSED_MESSAGE = "the client is closed; open another with caravel.connect()"


class _Call(Generic[T]):
    """One coroutine and its completion. Only the `wait_` methods run in the caller's thread."""

    def __init__(self, coroutine: Coroutine[Any, Any, T]) -> None:
        self._coroutine = coroutine
        self._task: asyncio.Task[T] | None = None
        # A `KeyboardInterrupt` can corrupt the `Condition` of a `concurrent.futures.Future`.
        # `SimpleQueue.get` is a single C call.
        self._completed_tasks: queue.SimpleQueue[asyncio.Task[T]] = queue.SimpleQueue()
        self._is_cleaned_up = threading.Event()

    def start_task(self) -> None:
        self._task = asyncio.create_task(self._coroutine)
        self._task.add_done_callback(self._completed_tasks.put)

    def cancel_task(self) -> None:
        if self._task is not None and self._task.cancel():
            self._task.add_done_callback(lambda _: self._is_cleaned_up.set())
        else:
            self._is_cleaned_up.set()

    def wait_for_cleanup(self) -> None:
        self._is_cleaned_up.wait(_CLEANUP_TIMEOUT_S)

    def wait_for_task(self) -> asyncio.Task[T]:
        # A signal that arrives just before the thread blocks is handled only when `get` returns.
        while True:
            with contextlib.suppress(queue.Empty):
                return self._completed_tasks.get(timeout=_SIGNAL_CHECK_INTERVAL_S)


class LoopThread:
    def __init__(self, on_stop: Callable[[], Awaitable[None]]) -> None:
        self._on_stop = on_stop
        self._pid = os.getpid()
        self._loop = new_event_loop()
        # `bind` tells these threads from the user's by their names.
        self._loop.set_default_executor(ThreadPoolExecutor(thread_name_prefix="caravel-client"))
        self._stop_event = asyncio.Event()
        # Orders scheduling against `request_stop`, so that every scheduled coroutine is answered.
        # Reentrant because the garbage collector may call `request_stop` at any allocation.
        self._lock = threading.RLock()
        self._is_stopping = False
        self._thread = threading.Thread(target=self._run_loop, name="caravel-client", daemon=True)
        self._thread.start()
        _loop_threads.add(self)

    def run_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> T:
        """Block until `coroutine` ends. A `KeyboardInterrupt` cancels it."""
        call = _Call(coroutine)
        try:
            self._schedule_callback(call.start_task)
            task = call.wait_for_task()
        except ClusterUnavailableError:
            coroutine.close()
            raise
        except BaseException:
            with contextlib.suppress(ClusterUnavailableError):
                self._schedule_callback(call.cancel_task)
                call.wait_for_cleanup()
            raise
        if task.cancelled():
            raise ClusterUnavailableError(_CLOSED_MESSAGE)
        return task.result()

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

    def _schedule_callback(self, callback: Callable[[], None]) -> None:
        if os.getpid() != self._pid:
            raise ClusterUnavailableError(
                f"the client belongs to pid={self._pid}; call caravel.connect() again after a fork"
            )
        with self._lock:
            if self._is_stopping:
                raise ClusterUnavailableError(_CLOSED_MESSAGE)
            self._loop.call_soon_threadsafe(callback)

    def _run_loop(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._serve_until_stopped())

    async def _serve_until_stopped(self) -> None:
        await self._stop_event.wait()
        await self._on_stop()
        # Lets a pending submission report whether its run may be saved before it is cancelled.
        if tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            await asyncio.wait(tasks, timeout=SHUTDOWN_TIMEOUT_S)


class _ExitGuard:
    """Stops all loops when `atexit` releases its arguments, which is after the last exit handler.

    Those handlers may use a client, and a uvloop callback after finalization crashes the process.
    """

    def __del__(self) -> None:
        for loop_thread in list(_loop_threads):
            loop_thread.stop()


_loop_threads: weakref.WeakSet[LoopThread] = weakref.WeakSet()
atexit.register(lambda _guard: None, _ExitGuard())
