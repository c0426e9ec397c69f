"""Reads what a run's time report, trace and timeline are built from."""

import asyncio
import collections
import dataclasses

from caravel.client.critical_path import CriticalPath, find_critical_path, merge_running_tasks
from caravel.client.router import REQUEST_TIMEOUT_S, ShardRouter
from caravel.client.task_demands import find_awaited_unit
from caravel.client.time_report import TimeReport, build_time_report, select_wait_times
from caravel.protocol.client_messages import ListWorkers, RunInfo, RunningTask, TaskInfo, WorkerInfo
from caravel.protocol.errors import ClusterUnavailableError
from caravel.protocol.identifiers import WorkerId, get_shard_index
from caravel.protocol.usage_messages import CountHeldSlots

# The report on one run must not wait for the outage of another shard.
SHARD_TIMEOUT_S = 2.0


@dataclasses.dataclass(slots=True)
class RunAnalysis:
    info: RunInfo
    tasks: list[TaskInfo]  # A running task has its times so far.
    path: CriticalPath
    report: TimeReport
    worker_names: dict[WorkerId, str]  # Of the connected workers.
    missing_shard_count: int = 0


async def analyze_run(
    router: ShardRouter, info: RunInfo, tasks: list[TaskInfo], running_tasks: list[RunningTask]
) -> RunAnalysis:
    path = await asyncio.to_thread(find_critical_path, info, tasks, running_tasks)
    unit = find_awaited_unit(tasks, path, info.pool)
    request = CountHeldSlots(unit.pool, select_wait_times(path), info.id, unit.resource_name or "")
    workers: list[WorkerInfo]
    shard_counts, workers = await asyncio.gather(
        _count_held_slots(router, request),
        router.call(get_shard_index(info.id), ListWorkers(), list[WorkerInfo], REQUEST_TIMEOUT_S),
    )
    slot_counts = sum(map(collections.Counter, shard_counts), collections.Counter[str]())
    names = {worker.id: worker.name for worker in workers}
    tasks = merge_running_tasks(tasks, running_tasks)
    report = await asyncio.to_thread(
        build_time_report, info, tasks, path, slot_counts, names, workers
    )
    if (missing_count := len(router.shards) - len(shard_counts)) > 0:
        report.findings.append(f"The slot counts omit {missing_count} shards that did not answer.")
    return RunAnalysis(info, tasks, path, report, names, missing_count)


async def _count_held_slots(router: ShardRouter, request: CountHeldSlots) -> list[dict[str, float]]:
    """Return the replies that arrive within `SHARD_TIMEOUT_S`. Under load there may be none."""
    try:
        return await router.call_current_shards(
            request, dict[str, float], SHARD_TIMEOUT_S, allow_partial=True
        )
    except ClusterUnavailableError:
        return []
