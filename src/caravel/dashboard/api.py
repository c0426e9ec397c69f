"""The JSON endpoints. They never unpickle a user's data."""

import asyncio
import contextlib
import re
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
from caravel.dashboard.task_calls import add_task_calls
from caravel.dashboard.timeline import (
    MAX_TIMELINE_TASK_COUNT,
    build_omitted_timeline,
    build_timeline,
)
from caravel.protocol.client_messages import ListRuns, LogPage, RunFailure, RunInfo, TaskLog
from caravel.protocol.errors import ClusterUnavailableError, InvalidArgumentError
from caravel.protocol.identifiers import get_shard_index
from caravel.protocol.pages import is_page_full
from caravel.protocol.run_data_messages import FollowLogs

DISPLAYED_FAILURE_COUNT = 100
DISPLAYED_RUNNING_TASK_COUNT = 20
DISPLAYED_RETRY_COUNT = 10
DISPLAYED_PIPELINE_COUNT = 100
# Longer than an election, and short enough that a page soon reports an outage.
STATUS_TIMEOUT_S = 2.0
USAGE_TIMEOUT_S = 5.0

# By the marker that a worker or the store leaves in a log that it shortens.
_OMISSION_NOTICES = {
    "\n[later output exceeds ": "The run reached its log limit, and later output was discarded.",
    " bytes omitted]\n": "The middle of a long log was discarded.",
    "[earlier output omitted]\n": "The start of a failed attempt's log was discarded.",
}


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
        router = self._client.router
        running_tasks = await run.list_running_tasks(STATUS_TIMEOUT_S)
        info = await run.get_info(STATUS_TIMEOUT_S)
        rows = [
            msgspec.structs.asdict(task) | {"worker": task.worker_name}
            for task in running_tasks[:DISPLAYED_RUNNING_TASK_COUNT]
        ]
        await add_task_calls(router, run.id, rows, STATUS_TIMEOUT_S)
        retries: list[RunInfo] = []
        if info.failure is not None:  # A retry is on the shard of its original.
            query = ListRuns(DISPLAYED_RETRY_COUNT, retry_of=run.id)
            shard_index = get_shard_index(run.id)
            retries = await router.call(shard_index, query, list[RunInfo], STATUS_TIMEOUT_S)
        return _build_json_response(
            {
                "info": info,
                "running_tasks": rows,
                "running_task_count": len(running_tasks),
                "retry_ids": [retry.id for retry in reversed(retries)],
                "now": time.time(),
            }
        )

    async def get_failures(self, request: Request) -> Response:
        run = await self._find_run(request)
        failures = await run.list_failures(DISPLAYED_FAILURE_COUNT)
        items = [_summarize_failure(run.id, x) for x in failures if x.task_index is not None]
        # A run from before 0.3.0 has a failure, and no count.
        failed_count = max((await run.get_info()).failed_count, len(items))
        return _build_json_response({"items": items, "failed_count": failed_count})

    async def get_timeline(self, request: Request) -> Response:
        run = await self._find_run(request)
        if (task_count := (await run.get_info()).task_count) > MAX_TIMELINE_TASK_COUNT:
            return _build_json_response(build_omitted_timeline(task_count))
        timeline = await asyncio.to_thread(build_timeline, await run.analyze_tasks())
        rows = timeline["slowest_tasks"] + timeline["retried_tasks"]
        await add_task_calls(self._client.router, run.id, rows, REQUEST_TIMEOUT_S)
        return Response(msgspec.json.encode(timeline), media_type="application/json")

    async def get_logs(self, request: Request) -> Response:
        run_id = (await self._find_run(request)).id
        if not re.fullmatch("[0-9]{1,9}", start := request.query_params.get("start", "0")):
            raise InvalidArgumentError(f"{start=!r:.40} must be a count of logs")
        ended_logs: list[TaskLog] = []
        while True:
            query = FollowLogs(run_id, int(start) + len(ended_logs))
            page: LogPage = await self._client.router.call(
                get_shard_index(run_id), query, LogPage, REQUEST_TIMEOUT_S
            )
            ended_logs += page.logs
            if not is_page_full(page.logs):
                break
        logs, running_logs = (list(map(_describe_log, x)) for x in (ended_logs, page.running_logs))
        return _build_json_response({"logs": logs, "running_logs": running_logs})

    async def get_cluster(self, request: Request) -> Response:
        return _build_json_response(await self._monitor.get_report())

    async def search_pipelines(self, request: Request) -> Response:
        text = request.query_params.get("search", "").strip().lower()
        pipelines = await self._client.list_pipelines(timeout=USAGE_TIMEOUT_S)
        matches = [x for x in pipelines if text in x.name.lower() or text in x.user.lower()]
        return _build_json_response(
            {"pipelines": matches[:DISPLAYED_PIPELINE_COUNT], "count": len(pipelines)}
        )

    async def get_usage(self, request: Request) -> Response:
        try:
            period = [float(request.query_params[name]) for name in ("since", "until")]
        except (KeyError, ValueError):
            raise InvalidArgumentError("since and until must be Unix times in seconds") from None
        return _build_json_response(await self._client.list_usage(*period, timeout=USAGE_TIMEOUT_S))

    async def cancel_run(self, request: Request) -> Response:
        async with self._open_action(request) as run:
            await run.cancel()
        return _build_json_response({"id": run.id})

    async def retry_run(self, request: Request) -> Response:
        async with self._open_action(request) as run:
            retry = await run.retry(idempotency_key=request.query_params.get("idempotency_key"))
        return _build_json_response({"id": retry.id})

    @contextlib.asynccontextmanager
    async def _open_action(self, request: Request) -> AsyncIterator[AsyncRun]:
        """Yield the run of `request`. The error of an outage says whether the run may change."""
        outcome = "nothing was done"
        try:
            run = await self._find_run(request)
            outcome = "it may still take effect, and it is safe to click again"
            yield run
        except ClusterUnavailableError as error:
            raise ClusterUnavailableError(f"{outcome}. The cause then was: {error}") from None

    async def _find_run(self, request: Request) -> AsyncRun:
        return await self._client.get_run(request.path_params["run_id"], STATUS_TIMEOUT_S)


def _describe_log(log: TaskLog) -> dict[str, Any]:
    notices = [notice for marker, notice in _OMISSION_NOTICES.items() if marker in log.text]
    return msgspec.structs.asdict(log) | {"omissions": notices}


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
