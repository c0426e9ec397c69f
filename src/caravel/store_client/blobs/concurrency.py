"""Bounded concurrency and batching for transfers."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable, Sequence
from typing import Any, Generic, TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


class CallBatcher(Generic[ItemT, ResultT]):
    """Passes the items that arrive during one call of `function` together to its next call."""

    def __init__(self, function: Callable[[list[ItemT]], Awaitable[ResultT]]) -> None:
        self._function = function
        self._lock = asyncio.Lock()
        self._next_items: list[ItemT] = []
        self._next_call: asyncio.Task[ResultT | OSError] | None = None

    async def submit_items(self, items: Iterable[ItemT]) -> ResultT:
        """Return the result of the call that includes `items`."""
        self._next_items += items
        self._next_call = self._next_call or asyncio.create_task(self._call_function())
        if isinstance(result := await asyncio.shield(self._next_call), OSError):
            raise result
        return result

    async def _call_function(self) -> ResultT | OSError:
        async with self._lock:
            items, self._next_items, self._next_call = self._next_items, [], None
            try:
                return await self._function(items)
            except OSError as error:
                return error  # Every caller may have been cancelled, so that none retrieves it.


async def cancel_tasks(tasks: Collection[asyncio.Task[Any]]) -> None:
    """Cancel `tasks` and wait until they have released their buffers."""
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def run_concurrently(coroutines: Iterable[Coroutine[Any, Any, ResultT]]) -> list[ResultT]:
    """Like `asyncio.gather`, but the first error cancels the others, and waits for their end."""
    tasks = list(map(asyncio.create_task, coroutines))
    try:
        return await asyncio.gather(*tasks)
    finally:
        await cancel_tasks(tasks)


async def _discard_result(result: object) -> None:
    pass


async def run_pipelined(
    function: Callable[[ItemT], Coroutine[Any, Any, ResultT]],
    items: Sequence[ItemT],
    window_size: int,
    on_result: Callable[[ResultT], Awaitable[None]] = _discard_result,
) -> None:
    """Call `function` on at most `window_size` items at once. Calls start and report in order."""
    if len(items) == 1:
        await on_result(await function(items[0]))
        return
    tasks: deque[asyncio.Task[ResultT]] = deque()
    try:
        for item in items:
            if len(tasks) == window_size:
                await on_result(await tasks.popleft())
            tasks.append(asyncio.create_task(function(item)))
        while tasks:
            await on_result(await tasks.popleft())
    finally:
        await cancel_tasks(tasks)
