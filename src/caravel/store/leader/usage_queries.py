"""Adds the unfinished runs of a shard to the usage in its history."""

import asyncio
import contextlib
import math
import random
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable

from caravel.protocol.errors import CaravelError, InvalidArgumentError
from caravel.protocol.identifiers import RunId
from caravel.protocol.limits import MIB
from caravel.protocol.time_slices import (
    call_in_slices,
)
from caravel.protocol.usage_messages import (
    MAX_SAMPLE_TIME_COUNT,
    CountHeldSlots,
    ListUsage,
    UserUsage,
    merge_usage,
)
from caravel.raft.node import RaftNode
from caravel.store.leader.running_tasks import RunningTaskReader
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.record import RunRecord, decode_record, is_segmented
from caravel.store.runs.run import ActiveRun
from caravel.store.runs.usage import compute_run_usage, count_held_slots, count_task_units
from caravel.store.state import ShardState
from caravel.transport.credentials import Principal

COMPUTE_SLICE_S = 0.001
SAMPLED_WORKER_COUNT = 16
# Per request. Further runs count with their means.
MAX_READ_ARCHIVE_COUNT = 64
MAX_READ_ARCHIVE_SIZE = 8 * MIB

# A user has held a number of slots since a Unix time.
_Load = tuple[str, float, float]


class UsageQueries:
    def __init__(
        self,
        state: ShardState,
        raft: RaftNode,
        registry: WorkerRegistry,
        running_tasks: RunningTaskReader,
    ) -> None:
        self._registry = registry
        self._running_tasks = running_tasks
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
        await self._state.history.sync_before_read()
        rows, finished_ids = await self._state.history.read_usage(query, user, records)
        active_records = [record for key, record in records.items() if key not in finished_ids]
        async for record in _iterate_in_slices(active_records):
            usage = await call_in_slices(is_segmented(record), compute_run_usage, record)
            totals = usage.task_count, usage.slot_s, usage.wait_s, usage.stored_size
            rows.append(UserUsage(record.header.user, 1, *totals))
        for row in rows:
            row.team = self._state.quotas.teams.get(row.user)
        return merge_usage(rows)

    async def count_held_slots(self, query: CountHeldSlots) -> dict[str, float]:
        if (time_count := len(query.times)) > MAX_SAMPLE_TIME_COUNT:
            raise InvalidArgumentError(f"{time_count=} exceeds {MAX_SAMPLE_TIME_COUNT}")
        runs = [
            run
            for run in self._state.table.runs.values()
            if any(count_task_units(x, run.record.header.pool, query) for x in run.templates)
            and run.run_id != query.excluded_run_id
            and run.record.submitted_at < max(query.times, default=0.0)
        ]
        loads = await self._list_running_loads(query, runs)
        times = query.times = sorted(filter(math.isfinite, query.times))
        totals = defaultdict[str, float](float)
        async for record in _iterate_in_slices(run.record for run in runs):
            held_count = await call_in_slices(is_segmented(record), count_held_slots, record, query)
            totals[record.header.user] += held_count
        for user, slot_count, start_time in loads:
            totals[user] += slot_count * sum(start_time <= x for x in times)
        excluded_ids = [query.excluded_run_id, *(run.run_id for run in runs)]
        rows = await self._state.history.list_held_slots(query, excluded_ids)
        remaining_size = MAX_READ_ARCHIVE_SIZE
        for index, (run_id, user, slot_count) in enumerate(rows):
            # A row has its run's mean, which also covers the times at which it held no slot.
            if index < MAX_READ_ARCHIVE_COUNT and remaining_size > 0:
                archive = await self._read_archive(run_id)
                remaining_size -= len(archive)
                if archive and len(archive) <= MAX_READ_ARCHIVE_SIZE:
                    record = await call_in_slices(True, decode_record, archive)
                    slot_count = await call_in_slices(True, count_held_slots, record, query)
            totals[user] += slot_count
        return {user: total / time_count for user, total in totals.items() if total}

    async def _read_archive(self, run_id: RunId) -> bytes:
        """Return no bytes if the run is deleted, or its archive was lost."""
        with contextlib.suppress(CaravelError):
            return await self._state.history.read_detail(run_id, "archive") or b""
        return b""

    async def _list_running_loads(
        self, query: CountHeldSlots, runs: list[ActiveRun]
    ) -> list[_Load]:
        """Ask a sample of the pool's workers, so that the cost does not grow with the pool."""
        groups = self._registry.groups.get(query.pool, {}).values()
        sessions = [session for group in groups for session in group.sessions]
        sample = random.sample(sessions, min(len(sessions), SAMPLED_WORKER_COUNT))
        worker_ids = {session.registration.worker_id for session in sample}
        runs = [run for run in runs if any(map(run.ownership.is_owner, worker_ids))]
        run_tasks = await asyncio.gather(
            *(self._running_tasks.list_tasks(run, worker_ids) for run in runs)
        )
        return [
            (
                run.record.header.user,
                count_task_units(run.get_template(task.index), run.record.header.pool, query)
                * len(sessions)
                / len(sample),
                task.started_at,
            )
            for run, tasks in zip(runs, run_tasks, strict=True)
            for task in tasks
        ]


async def _iterate_in_slices(records: Iterable[RunRecord]) -> AsyncIterator[RunRecord]:
    """Let commits pass between the runs."""
    deadline = time.monotonic() + COMPUTE_SLICE_S
    for record in records:
        if time.monotonic() > deadline:
            await asyncio.sleep(0)
            deadline = time.monotonic() + COMPUTE_SLICE_S
        yield record
