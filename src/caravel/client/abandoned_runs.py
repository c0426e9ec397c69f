"""Cancels the runs whose IDs an interrupted caller never received. They would hold slots."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import Any

from caravel.protocol.client_messages import CancelRun, RequestBody, WithdrawRun
from caravel.protocol.errors import CaravelError
from caravel.protocol.identifiers import RunId, get_shard_index

# The caller waits this long. The request continues after that, while the client is open.
_WAIT_TIMEOUT_S = 2.0
_REQUEST_TIMEOUT_S = 3600.0


class AbandonedRuns:
    def __init__(
        self, call_shard: Callable[[int, RequestBody, Any, float], Awaitable[Any]]
    ) -> None:
        self._call_shard = call_shard
        self._tasks: set[asyncio.Task[None]] = set()

    async def cancel_run(self, run_id: RunId) -> None:
        task = asyncio.create_task(self._send_cancellation(run_id))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        await asyncio.wait([task], timeout=_WAIT_TIMEOUT_S)

    async def wait_for_cancellations(self) -> None:
        if self._tasks:
            await asyncio.wait(self._tasks, timeout=_WAIT_TIMEOUT_S)

    async def _send_cancellation(self, run_id: RunId) -> None:
        shard_index = get_shard_index(run_id)
        with contextlib.suppress(CaravelError):
            # The submission may still be in transit, also on an earlier connection.
            if await self._call_shard(shard_index, WithdrawRun(run_id), bool, _REQUEST_TIMEOUT_S):
                await self._call_shard(shard_index, CancelRun(run_id), None, _REQUEST_TIMEOUT_S)
