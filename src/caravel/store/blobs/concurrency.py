"""Bounded concurrency for transfers."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Coroutine, Sequence
from typing import Any, TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


async def cancel_tasks(tasks: Collection[asyncio.Task[Any]]) -> None:
    """Cancel `tasks` and wait until they have released their buffers."""
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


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
