"""Runs a long computation in short slices, between which the event loop serves other work.

The function has its own thread, but only for its stack: it never executes Python code while the
event loop does. So it needs no locks, and other code sees its changes only where it pauses.
The same function runs without pauses when it is called directly. See journal/large-runs.md.
"""

import itertools
import math
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from typing import TYPE_CHECKING, Any, Generic, TypeVar

if TYPE_CHECKING:  # Executors import this module, and most never need asyncio.
    import asyncio

T = TypeVar("T")

SLICE_DURATION_S = 0.003
_CHUNK_LENGTH = 256  # The items between two readings of the clock.


class CallCancelledError(Exception):
    """Unwinds the function of a `SlicedCall` whose outcome is no longer needed."""


class _ThreadState(threading.local):
    call: "SlicedCall[Any] | None" = None


_thread_state = _ThreadState()


class SlicedCall(Generic[T]):
    """`function(*arguments)`, which `start` runs in slices and `finish` completes at once."""

    def __init__(self, function: Callable[..., T], *arguments: Any) -> None:
        self.is_done = False
        self._invocation: tuple[Callable[..., T], tuple[Any, ...]] | None = function, arguments
        self._callbacks: list[Callable[[], object]] = []
        self._error: BaseException | None = None
        self._loop: asyncio.AbstractEventLoop | None = None
        self._has_returned = self._is_cancelled = self._is_detached = False
        self._deadline = math.inf
        self._may_resume, self._has_paused = threading.Semaphore(0), threading.Semaphore(0)

    def start(self) -> None:
        import asyncio

        self._loop = asyncio.get_running_loop()
        threading.Thread(target=self._run_thread, name="sliced-call", daemon=True).start()
        self._loop.call_soon(self._run_slice)

    def finish(self) -> T:
        """Block until the function has returned, and return or raise its outcome."""
        if not self.is_done:
            if self._loop is None:
                self._invoke_function()
            else:
                self._resume_thread(math.inf)
            self._run_callbacks()
        if self._error is not None:
            raise self._error
        return self._result

    async def wait(self) -> T:
        import asyncio

        if not self.is_done:
            self.add_done_callback((event := asyncio.Event()).set)
            await event.wait()
        return self.finish()

    def cancel(self) -> None:
        """Raise `CallCancelledError` in the function at its next pause."""
        self._is_cancelled = True

    def add_done_callback(self, callback: Callable[[], object]) -> None:
        self._callbacks.append(callback)

    def _run_slice(self) -> None:
        if self.is_done or self._loop is None:
            return
        self._is_detached = False
        self._resume_thread(time.monotonic() + SLICE_DURATION_S)
        if self._has_returned:
            self._run_callbacks()
        elif not self._is_detached:
            self._loop.call_soon(self._run_slice)

    def _resume_thread(self, deadline: float) -> None:
        self._deadline = deadline
        self._may_resume.release()
        self._has_paused.acquire()

    def _run_callbacks(self) -> None:
        self.is_done = True
        while self._callbacks:
            self._callbacks.pop(0)()

    def _invoke_function(self) -> None:
        assert self._invocation is not None
        (function, arguments), self._invocation = self._invocation, None
        try:
            self._result = function(*arguments)
        except Exception as error:
            self._error = error
        self._has_returned = True

    def _run_thread(self) -> None:
        _thread_state.call = self
        self._may_resume.acquire()
        try:
            self._invoke_function()
        finally:
            self._has_paused.release()

    def _wait_for_slice(self) -> None:
        self._may_resume.acquire()
        if self._is_cancelled:
            raise CallCancelledError

    def _pause_if_due(self) -> None:
        if time.monotonic() > self._deadline:
            self._has_paused.release()
            self._wait_for_slice()

    def _call_detached(self, function: Callable[[], Any]) -> Any:
        if self._loop is None or self._deadline == math.inf:
            return function()
        self._is_detached = True
        self._has_paused.release()
        try:
            return function()
        finally:
            if not self._loop.is_closed():
                self._loop.call_soon_threadsafe(self._run_slice)
            self._wait_for_slice()


def pause_if_due() -> None:
    """In a started `SlicedCall` whose slice has ended, let the event loop run."""
    if (call := _thread_state.call) is not None:
        call._pause_if_due()


def iterate_in_slices(items: Iterable[T]) -> Iterable[T]:
    """Return `items`, with `pause_if_due` between chunks of them."""
    if _thread_state.call is None:
        return items
    return itertools.chain.from_iterable(_iterate_chunks(iter(items)))


def _iterate_chunks(iterator: Iterator[T]) -> Iterator[list[T]]:
    while chunk := list(itertools.islice(iterator, _CHUNK_LENGTH)):
        yield chunk
        pause_if_due()


def call_beside_loop(function: Callable[[], T]) -> T:
    """Call `function` while the event loop runs. It must release the GIL, and share no state."""
    call = _thread_state.call
    result: T = function() if call is None else call._call_detached(function)
    return result


async def call_in_slices(is_long: bool, function: Callable[..., T], *arguments: Any) -> T:
    """Return `function(*arguments)`. Without `is_long`, the call is direct."""
    if not is_long:
        return function(*arguments)
    call = SlicedCall(function, *arguments)
    call.start()
    try:
        return await call.wait()
    finally:
        call.cancel()
