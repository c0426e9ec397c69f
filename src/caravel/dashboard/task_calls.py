"""The literal arguments that tell one task of a function from another."""

import asyncio
from typing import Any

from caravel.client.results import preview_calls
from caravel.client.router import ShardRouter
from caravel.protocol.client_messages import CallPage, TaskCall
from caravel.protocol.identifiers import RunId, get_shard_index
from caravel.protocol.run_data_messages import ListTaskCalls


async def add_task_calls(
    router: ShardRouter, run_id: RunId, rows: list[dict[str, Any]], timeout_s: float
) -> None:
    """Set `calls` in each row: the task's own call, and that of its furthest ancestor."""
    if not rows:
        return
    request = ListTaskCalls(run_id, [row["index"] for row in rows])
    page: CallPage = await router.call(get_shard_index(run_id), request, CallPage, timeout_s)
    calls = await asyncio.to_thread(preview_calls, page)
    for row, (task_index, *ancestor_indices) in zip(rows, page.traced_indices, strict=False):
        indices = [task_index, *[index for index in ancestor_indices if index in calls][-1:]]
        if task_index not in calls and len(indices) > 1:  # Else the ancestor would stand for it.
            calls[task_index] = TaskCall(task_index, row["name"], "...")
        row["calls"] = [
            f"{call.task_name}({call.arguments_text})" for call in map(calls.get, indices) if call
        ]
