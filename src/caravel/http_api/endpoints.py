"""The four operations. Each runs with the client of its request's token."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Sequence

import msgspec
from starlette.requests import Request
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from caravel.client.async_client import AsyncClient
from caravel.client.async_run import AsyncRun
from caravel.client.deadline import Deadline
from caravel.client.router import ShardRouter
from caravel.http_api import requests
from caravel.http_api.errors import build_json_response
from caravel.http_api.results import (
    RESULT_MEDIA_TYPES,
    ResultRequest,
    encode_result,
    require_result_size,
)
from caravel.http_api.schemas import SavedRun, describe_run
from caravel.http_api.user_clients import UserClients
from caravel.protocol.client_messages import RunResult
from caravel.protocol.errors import ClusterOverloadedError, RunFailedError
from caravel.protocol.identifiers import parse_run_id
from caravel.protocol.limits import MAX_TABLE_BLOB_SIZE, MIB

STORE_TIMEOUT_S = 20.0  # Below the 30 s after which many proxies and webhooks give up.
# These bound the memory for results. Small ones have no limit, and never wait behind large ones.
MAX_LARGE_RESULT_COUNT = 4
SEND_TIMEOUT_S = 30.0
CHUNK_SIZE = 1 * MIB


class Endpoints:
    def __init__(self, clients: UserClients, max_result_size: int) -> None:
        self._clients = clients
        self._max_result_size = max_result_size
        self._large_result_slots = asyncio.Semaphore(MAX_LARGE_RESULT_COUNT)

    async def submit_pipeline(self, request: Request) -> Response:
        async with self._open_client(request) as client:
            options = msgspec.structs.asdict(await requests.read_submission(request))
            run = await client.submit_pipeline(
                request.path_params["name"],
                options.pop("arguments"),
                idempotency_key=requests.read_idempotency_key(request),
                timeout=STORE_TIMEOUT_S,
                **{name: value for name, value in options.items() if value is not None},
            )
        status_code, headers = 200 if run.is_repeat else 201, {"Location": f"/v1/runs/{run.id}"}
        return build_json_response(SavedRun(run.id, run.is_repeat), status_code, headers)

    async def get_run(self, request: Request) -> Response:
        async with self._open_client(request, ["wait"]) as client:
            _, result = await _watch_run(client.router, request)
        return build_json_response(describe_run(result.info))

    async def cancel_run(self, request: Request) -> Response:
        async with self._open_client(request) as client:
            run = await client.get_run(request.path_params["id"], STORE_TIMEOUT_S)
            await run.cancel()
            return build_json_response(describe_run(await run.get_info(STORE_TIMEOUT_S)))

    async def get_result(self, request: Request) -> Response:
        async with self._open_client(request, ["wait", "item"]) as client:
            media_type = requests.choose_media_type(request, RESULT_MEDIA_TYPES)
            run, result = await _watch_run(client.router, request, include_outputs=True)
            if not (info := result.info).status.is_final:
                return build_json_response(describe_run(info), 202, {"Retry-After": "1"})
            if failure := describe_run(info).failure:
                location = f" in task {failure.task_name}" if failure.task_name else ""
                message = f"run {info.id} failed{location}: {failure.error_type}: {failure.message}"
                raise RunFailedError(message, info.id)
            size = sum(output.size for output in result.outputs)
            require_result_size(size, self._max_result_size)
            items = request.query_params.getlist("item")
            async with contextlib.AsyncExitStack() as resources:
                if size > MAX_TABLE_BLOB_SIZE:
                    await self._reserve_large_result_slot(resources)
                outputs = await run.read_outputs(result.outputs, Deadline(STORE_TIMEOUT_S))
                result_request = ResultRequest(items, media_type, self._max_result_size)
                body = await asyncio.to_thread(encode_result, result, outputs, result_request)
                return _ResultResponse(memoryview(body), media_type, resources.pop_all())

    async def _reserve_large_result_slot(self, resources: contextlib.AsyncExitStack) -> None:
        try:
            async with asyncio.timeout(STORE_TIMEOUT_S):
                await resources.enter_async_context(self._large_result_slots)
        except TimeoutError:
            message = f"this server is sending large_result_count={MAX_LARGE_RESULT_COUNT}"
            raise ClusterOverloadedError(message) from None

    @contextlib.asynccontextmanager
    async def _open_client(
        self, request: Request, query_names: Sequence[str] = ()
    ) -> AsyncIterator[AsyncClient]:
        async with self._clients.open_client(requests.read_token(request)) as client:
            requests.check_query(request, query_names)
            yield client


async def _watch_run(
    router: ShardRouter, request: Request, include_outputs: bool = False
) -> tuple[AsyncRun, RunResult]:
    run = AsyncRun(router, parse_run_id(request.path_params["id"]))
    wait_s = requests.read_wait_duration(request)
    await router.locate_run(run.id, Deadline(STORE_TIMEOUT_S))
    if wait_s:  # The second request finds a revocation that was made during the wait.
        await run.read_state(wait_s, wait_s + STORE_TIMEOUT_S, include_outputs=False)
    return run, await run.read_state(0.0, STORE_TIMEOUT_S, include_outputs=include_outputs)


class _ResultResponse(Response):
    """Holds `resources` until the body is sent, or the receiver has stalled."""

    def __init__(
        self, body: memoryview, media_type: str, resources: contextlib.AsyncExitStack
    ) -> None:
        headers = {"Content-Length": str(len(body)), "X-Content-Type-Options": "nosniff"}
        super().__init__(None, headers=headers, media_type=media_type)
        self._data = body
        self._resources = resources

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async with self._resources:
            await send({"type": "http.response.start", "status": 200, "headers": self.raw_headers})
            # uvicorn closes the connection of an incomplete response.
            with contextlib.suppress(TimeoutError):
                for start in range(0, len(self._data), CHUNK_SIZE):
                    chunk = bytes(self._data[start : start + CHUNK_SIZE])
                    async with asyncio.timeout(SEND_TIMEOUT_S):
                        await send({"type": "http.response.body", "body": chunk, "more_body": True})
                await send({"type": "http.response.body"})
