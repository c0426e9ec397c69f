"""Adds the unfinished runs of a shard to the usage in its history."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable

from caravel.protocol.usage_messages import ListUsage, RunUsage, UserUsage, merge_usage
from caravel.raft.node import RaftNode
from caravel.store.runs.record import RunRecord
from caravel.store.runs.usage import compute_run_usage
from caravel.store.state import ShardState
from caravel.transport.credentials import Principal

COMPUTE_SLICE_S = 0.001


class UsageQueries:
    def __init__(self, state: ShardState, raft: RaftNode) -> None:
        self._state = state
        self._raft = raft

    async def list_usage(self, principal: Principal, query: ListUsage) -> list[UserUsage]:
        user = principal.name if principal.role == "user" else None
        await self._raft.confirm_read()
        includes_present = query.since <= time.time() < query.until
        records = {
            run_id: run.record
            for run_id, run in self._state.table.runs.items()
            if includes_present and user in (None, run.record.header.user)
        }
        await self._state.history.sync()
        rows, finished_ids = await self._state.history.read_usage(query, user, records)
        active_records = [record for key, record in records.items() if key not in finished_ids]
        async for record, usage in _compute_usages(active_records):
            totals = usage.task_count, usage.slot_s, usage.wait_s, usage.stored_size
            rows.append(UserUsage(record.header.user, 1, *totals))
        return merge_usage(rows)


async def _compute_usages(
    records: Iterable[RunRecord],
) -> AsyncIterator[tuple[RunRecord, RunUsage]]:
    """Let commits pass between the runs."""
    deadline = time.monotonic() + COMPUTE_SLICE_S
    for record in records:
        if time.monotonic() > deadline:
            await asyncio.sleep(0)
            deadline = time.monotonic() + COMPUTE_SLICE_S
        yield record, compute_run_usage(record)
