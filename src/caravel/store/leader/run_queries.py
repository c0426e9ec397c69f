"""Linearizable reads of runs, and watches."""

import asyncio
import contextlib
import heapq
import time
from collections.abc import Callable

import msgspec

from caravel.protocol.client_messages import (
    DEADLOCK_REASON,
    ListRuns,
    RunInfo,
    RunResult,
    WatchRun,
)
from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.identifiers import RunId
from caravel.protocol.limits import MAX_LISTED_RUN_COUNT
from caravel.protocol.pages import take_page
from caravel.protocol.run_data_messages import WatchOutputs
from caravel.protocol.task_graph import TaskGraph
from caravel.raft.node import RaftNode
from caravel.store.history.run_history import matches_query
from caravel.store.leader.archive_cache import ArchiveCache
from caravel.store.leader.permissions import redact_run_info, require_reader
from caravel.store.leader.running_tasks import RunningTaskReader
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.leader.slot_waits import SlotWaitDetector, describe_slot_wait
from caravel.store.leader.stalls import (
    MIN_STALL_AGE_S,
    describe_stall,
    describe_upload_wait,
    find_deadlocked_pools,
)
from caravel.store.runs.record import RunRecord
from caravel.store.runs.reports import build_partial_result, build_run_info
from caravel.store.runs.run import ActiveRun
from caravel.store.state import ShardState
from caravel.transport.credentials import Principal

MAX_WATCH_S = 600.0


class RunQueries:
    """Every method that returns a run's data takes the `principal` to authorize."""

    def __init__(
        self,
        state: ShardState,
        raft: RaftNode,
        registry: WorkerRegistry,
        running_tasks: RunningTaskReader,
    ) -> None:
        self.describe_task_hold: Callable[[], str | None] = lambda: None
        self.describe_quota_wait: Callable[[RunId], str | None] = lambda run_id: None
        self.is_refusing_uploads: Callable[[RunId], bool] = lambda run_id: False
        self._slot_waits = SlotWaitDetector(registry, running_tasks)
        self._state = state
        self._raft = raft
        self._registry = registry
        self._deadlocked_pools: set[str] = set()
        self._deadlock_expiry_time = 0.0
        self._archives = ArchiveCache(state)
        self._watches: dict[RunId, set[asyncio.Future[RunResult | None]]] = {}
        # By run: its count of committed outputs, and the event that is set when that changes.
        self._output_watches: dict[RunId, tuple[int, asyncio.Event]] = {}

    def complete_watches(self, result: RunResult, is_whole: bool = True) -> None:
        """Without `is_whole`, the watches read the result from the history."""
        for future in self._watches.pop(result.info.id, ()):
            if not future.cancelled():
                future.set_result(result if is_whole else None)

    def complete_output_watches(self) -> None:
        for run_id, (output_count, event) in list(self._output_watches.items()):
            run = self._state.table.runs.get(run_id)
            if run is None or len(run.record.committed_output_indices) > output_count:
                del self._output_watches[run_id]
                event.set()

    async def watch_outputs(self, principal: Principal, request: WatchOutputs) -> RunResult:
        runs, run_id = self._state.table.runs, request.run_id
        if run := runs.get(run_id):
            require_reader(principal, run.record.header.user, run.record.header.is_shared)
            if (output_count := len(run.record.committed_output_indices)) <= request.start:
                _, event = self._output_watches.setdefault(run_id, (output_count, asyncio.Event()))
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(event.wait(), min(request.timeout_s, MAX_WATCH_S))
            if run_id in runs and len(run.record.committed_output_indices) <= request.start:
                await self._raft.confirm_read()  # A later leader may have committed outputs.
            if run_id in runs:
                result = build_partial_result(run.record, run.graph, request.start)
                if not result.outputs:
                    await self._explain_stall(run, result.info)
                return result
        return await self.watch_run(principal, WatchRun(run_id, 0.0, include_outputs=True))

    async def watch_run(self, principal: Principal, request: WatchRun) -> RunResult:
        result = None
        if request.timeout_s > 0 and (run := self._state.table.runs.get(request.run_id)):
            require_reader(principal, run.record.header.user, run.record.header.is_shared)
            result = await self._wait_until_final(request.run_id, request.timeout_s)
        if result is None:
            result = await self._read_result(request.run_id)
        require_reader(principal, result.info.user, result.info.is_shared)
        return result if request.include_outputs else RunResult(result.info, [], b"")

    async def read_owner(self, run_id: RunId) -> str:
        return (await self._read_result(run_id)).info.user

    async def _wait_until_final(self, run_id: RunId, timeout_s: float) -> RunResult | None:
        future: asyncio.Future[RunResult | None] = asyncio.Future()
        futures = self._watches.setdefault(run_id, set())
        futures.add(future)
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(min(timeout_s, MAX_WATCH_S)):
                    return await future
        finally:
            futures.discard(future)
        return None

    async def _read_result(self, run_id: RunId) -> RunResult:
        await self._raft.confirm_read()
        if run := self._state.table.runs.get(run_id):
            await self._explain_stall(run, info := build_run_info(run.record))
            return RunResult(info, [], b"")
        if (data := await self._state.history.read_detail(run_id, "result")) is None:
            raise self._state.build_missing_run_error(run_id)
        return msgspec.msgpack.decode(data, type=RunResult)

    async def read_record(self, principal: Principal, run_id: RunId) -> RunRecord:
        return (await self.read_graph(principal, run_id))[0]

    async def read_graph(self, principal: Principal, run_id: RunId) -> tuple[RunRecord, TaskGraph]:
        record, graph = await self._read_graph(run_id)
        require_reader(principal, record.header.user, record.header.is_shared)
        return record, graph

    async def _read_graph(self, run_id: RunId) -> tuple[RunRecord, TaskGraph]:
        await self._raft.confirm_read()
        if run := self._state.table.runs.get(run_id):
            return run.record, run.graph
        return await self._archives.read_graph(run_id)

    async def list_runs(self, principal: Principal, query: ListRuns) -> list[RunInfo]:
        if not 0 <= query.limit <= MAX_LISTED_RUN_COUNT:
            raise InvalidArgumentError(f"limit={query.limit} is not in 0..{MAX_LISTED_RUN_COUNT}")
        await self._raft.confirm_read()
        records = (run.record for run in self._state.table.runs.values())
        active_infos = (
            build_run_info(x) for x in records if query.retry_of in (None, x.header.retry_of)
        )
        infos = {info.id: info for info in active_infos if matches_query(info, query)}
        # A run that finishes meanwhile may be in both, and its final status wins.
        infos.update((info.id, info) for info in await self._state.history.list_runs(query))
        newest = heapq.nlargest(
            query.limit, infos.values(), key=lambda info: (info.submitted_at, info.id)
        )
        return take_page(redact_run_info(principal, self._add_stall_reason(x)) for x in newest)

    async def _explain_stall(self, run: ActiveRun, info: RunInfo) -> None:
        """Like `_add_stall_reason`, but this may ask the workers."""
        self._add_stall_reason(info)
        if info.stall_reason is None and await self._slot_waits.is_waiting(run):
            info.stall_reason = describe_slot_wait(run)

    def _add_stall_reason(self, info: RunInfo) -> RunInfo:
        if run := self._state.table.runs.get(info.id):
            info.stall_reason = (
                self.describe_task_hold()
                or self.describe_quota_wait(info.id)
                or describe_stall(
                    run.record, self._registry, self._state.pool_capacities, run.graph
                )
            )
            if info.stall_reason is None and run.record.header.pool in self._get_deadlocked_pools():
                info.stall_reason = DEADLOCK_REASON
            if info.stall_reason is None and self.is_refusing_uploads(info.id):
                info.stall_reason = describe_upload_wait(run.record)
        return info

    def _get_deadlocked_pools(self) -> set[str]:
        if (now := time.monotonic()) >= self._deadlock_expiry_time:
            self._deadlock_expiry_time = now + MIN_STALL_AGE_S
            self._deadlocked_pools = find_deadlocked_pools(self._state.table, self._registry)
        return self._deadlocked_pools
