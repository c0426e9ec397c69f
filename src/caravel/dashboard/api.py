"""The JSON endpoints. They never unpickle a user's data."""

import asyncio
import contextlib
import functools
from collections.abc import AsyncIterator
from typing import Any

import msgspec
from starlette.applications import Starlette
from starlette.requests import Request
from starlette.responses import Response

from caravel.client.async_client import AsyncClient
from caravel.client.async_run import AsyncRun
from caravel.client.critical_path import find_critical_path
from caravel.client.formatting import convert_to_builtins
from caravel.client.results import describe_failure
from caravel.client.trace import assign_lanes
from caravel.configuration.cluster_file import ClusterConfig
from caravel.dashboard.monitor import ClusterMonitor
from caravel.protocol.client_messages import RunInfo, TaskInfo
from caravel.protocol.errors import PermissionDeniedError, RunNotFoundError

DISPLAYED_RUN_COUNT = 100
# The store's indexes find a name prefix or a user; other text is searched in this many new runs.
SCANNED_RUN_COUNT = 500
LIST_TIMEOUT_S = 2.0


class DashboardApi:
    def __init__(self, config: ClusterConfig) -> None:
        self._client = AsyncClient(config)
        self._monitor = ClusterMonitor(config, self._client.router)

    @contextlib.asynccontextmanager
    async def manage_lifespan(self, app: Starlette) -> AsyncIterator[None]:
        async with self._client, asyncio.TaskGroup() as task_group:
            sampling_task = task_group.create_task(self._monitor.sample_periodically())
            yield
            sampling_task.cancel()

    async def search_runs(self, request: Request) -> Response:
        text = request.query_params.get("search", "").strip()
        status = request.query_params.get("status") or None
        list_runs = functools.partial(
            self._client.list_runs,
            status=status,
            allow_partial=True,
            timeout=LIST_TIMEOUT_S,
        )
        runs = await list_runs(DISPLAYED_RUN_COUNT, name_prefix=text or None)
        if text:
            runs += [run for run in await list_runs(SCANNED_RUN_COUNT) if _contains_text(run, text)]
            with contextlib.suppress(PermissionDeniedError):
                runs += await list_runs(DISPLAYED_RUN_COUNT, user=text)
            with contextlib.suppress(RunNotFoundError, PermissionDeniedError):
                runs.append(await (await self._client.get_run(text)).get_info())
        runs.sort(key=lambda run: run.submitted_at, reverse=True)
        summaries = {
            run.id: msgspec.structs.replace(run, failure=None, functions=[])
            for run in runs
            if status in (None, run.status)
        }
        return _build_json_response(
            {
                "runs": list(summaries.values())[:DISPLAYED_RUN_COUNT],
                "unavailable_shards": self._monitor.unavailable_shard_indices,
            }
        )

    async def get_run(self, request: Request) -> Response:
        info = await (await self._find_run(request)).get_info()
        error = describe_failure(info.id, info.failure) if info.failure else None
        return _build_json_response({"info": info, "error": error})

    async def get_timeline(self, request: Request) -> Response:
        run = await self._find_run(request)
        info, tasks = await run.get_info(), await run.list_tasks()
        return await asyncio.to_thread(lambda: _build_json_response(_build_timeline(info, tasks)))

    async def get_logs(self, request: Request) -> Response:
        return _build_json_response(await (await self._find_run(request)).get_logs())

    async def get_cluster(self, request: Request) -> Response:
        return _build_json_response(await self._monitor.get_report())

    async def _find_run(self, request: Request) -> AsyncRun:
        return await self._client.get_run(request.path_params["run_id"])


def _build_timeline(info: RunInfo, tasks: list[TaskInfo]) -> dict[str, Any]:
    path = find_critical_path(info, tasks)
    return {
        "critical_task_indices": path.task_indices,
        "phase_durations_s": path.phase_durations_s,
        "executions": [
            {
                "index": execution.task.index,
                "name": execution.task.name,
                "worker": execution.worker,
                "lane": execution.lane_index,
                "start": round(execution.started_at - info.submitted_at, 6),
                "end": round(execution.finished_at - info.submitted_at, 6),
            }
            for execution in assign_lanes(tasks)
        ],
    }


def _contains_text(run: RunInfo, text: str) -> bool:
    return any(text.casefold() in field.casefold() for field in (run.id, run.name or "", run.user))


def _build_json_response(value: object) -> Response:
    return Response(msgspec.json.encode(convert_to_builtins(value)), media_type="application/json")
