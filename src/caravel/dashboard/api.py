"""The JSON endpoints. They never unpickle a user's data."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import msgspec
from starlette.applications import Starlette
from starlette.requests import Request
from starlette.responses import Response

from caravel.client.async_client import AsyncClient
from caravel.client.async_run import AsyncRun
from caravel.client.formatting import convert_to_builtins
from caravel.client.results import describe_failure
from caravel.client.router import REQUEST_TIMEOUT_S
from caravel.configuration.cluster_file import ClusterConfig
from caravel.dashboard.monitor import ClusterMonitor
from caravel.dashboard.run_list import read_run_page
from caravel.dashboard.timeline import build_timeline
from caravel.protocol.client_messages import LogPage, RunFailure
from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.identifiers import get_shard_index
from caravel.protocol.run_data_messages import FollowLogs

DISPLAYED_FAILURE_COUNT = 100
DISPLAYED_RUNNING_TASK_COUNT = 20
# Longer than an election, and short enough that a page soon reports an outage.
STATUS_TIMEOUT_S = 2.0
USAGE_TIMEOUT_S = 5.0


class DashboardApi:
    def __init__(self, config: ClusterConfig, cluster_file: Path) -> None:
        self._client = AsyncClient(config, cluster_file)
        self._monitor = ClusterMonitor(config, self._client.router)

    @contextlib.asynccontextmanager
    async def manage_lifespan(self, app: Starlette) -> AsyncIterator[None]:
        async with self._client, asyncio.TaskGroup() as task_group:
            sampling_task = task_group.create_task(self._monitor.sample_periodically())
            yield
            sampling_task.cancel()

    async def search_runs(self, request: Request) -> Response:
        search, status, cursor = (
            request.query_params.get(name, "") for name in ("search", "status", "cursor")
        )
        page = await read_run_page(self._client.router, search, status, cursor)
        return _build_json_response({**msgspec.structs.asdict(page), "now": time.time()})

    async def get_run(self, request: Request) -> Response:
        run = await self._find_run(request)
        running_tasks = await run.list_running_tasks(STATUS_TIMEOUT_S)
        info = await run.get_info(STATUS_TIMEOUT_S)
        return _build_json_response(
            {
                "info": info,
                "running_tasks": running_tasks[:DISPLAYED_RUNNING_TASK_COUNT],
                "running_task_count": len(running_tasks),
                "now": time.time(),
            }
        )

    async def get_failures(self, request: Request) -> Response:
        run = await self._find_run(request)
        failures = await run.list_failures(DISPLAYED_FAILURE_COUNT)
        return _build_json_response(
            [_summarize_failure(run.id, item) for item in failures if item.task_index is not None]
        )

    async def get_timeline(self, request: Request) -> Response:
        run = await self._find_run(request)
        info, tasks = await run.get_info(), await run.list_tasks()
        running_tasks, worker_names = (
            await run.list_running_tasks(),
            self._monitor.get_worker_names(),
        )
        timeline = await asyncio.to_thread(build_timeline, info, tasks, running_tasks, worker_names)
        return Response(msgspec.json.encode(timeline), media_type="application/json")

    async def get_logs(self, request: Request) -> Response:
        run_id = (await self._find_run(request)).id
        page: LogPage = await self._client.router.call(
            get_shard_index(run_id), FollowLogs(run_id, 0), LogPage, REQUEST_TIMEOUT_S
        )
        return _build_json_response(page.logs + page.running_logs)

    async def get_cluster(self, request: Request) -> Response:
        return _build_json_response(await self._monitor.get_report())

    async def get_usage(self, request: Request) -> Response:
        try:
            period = [float(request.query_params[name]) for name in ("since", "until")]
        except (KeyError, ValueError):
            raise InvalidArgumentError("since and until must be Unix times in seconds") from None
        return _build_json_response(await self._client.list_usage(*period, timeout=USAGE_TIMEOUT_S))

    async def cancel_run(self, request: Request) -> Response:
        run = await self._find_run(request)
        await run.cancel()
        return _build_json_response({"id": run.id})

    async def retry_run(self, request: Request) -> Response:
        run = await self._find_run(request)
        retry = await run.retry(idempotency_key=request.query_params.get("idempotency_key"))
        return _build_json_response({"id": retry.id})

    async def _find_run(self, request: Request) -> AsyncRun:
        return await self._client.get_run(request.path_params["run_id"], STATUS_TIMEOUT_S)


def _summarize_failure(run_id: str, item: RunFailure) -> dict[str, Any]:
    return {
        "index": item.task_index,
        "name": item.task_name,
        "error": f"{item.failure.type_name}: {item.failure.message:.300}",
        "arguments_text": item.failure.arguments_text,
        "upstream_calls": item.upstream_calls,
        "description": describe_failure(run_id, item),
    }


def _build_json_response(value: object) -> Response:
    return Response(msgspec.json.encode(convert_to_builtins(value)), media_type="application/json")
