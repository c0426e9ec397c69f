"""The dashboard's HTTP server and its access control."""

import hmac
import secrets
import socket
from collections.abc import Callable
from pathlib import Path

import uvicorn
from starlette.applications import Starlette
from starlette.middleware import Middleware
from starlette.middleware.base import BaseHTTPMiddleware, RequestResponseEndpoint
from starlette.middleware.gzip import GZipMiddleware
from starlette.requests import Request
from starlette.responses import FileResponse, PlainTextResponse, Response
from starlette.routing import Mount, Route
from starlette.staticfiles import StaticFiles

from caravel.configuration.cluster_file import load_cluster_config
from caravel.dashboard.api import DashboardApi
from caravel.protocol.errors import (
    CaravelError,
    ClusterUnavailableError,
    ConfigurationError,
    PermissionDeniedError,
    RunNotFoundError,
)

_HOST = "127.0.0.1"
_TOKEN_HEADER = "X-Caravel-Token"
_STATIC_DIRECTORY = Path(__file__).parent / "static"
_STATUS_CODES: dict[type, int] = {
    PermissionDeniedError: 403,
    RunNotFoundError: 404,
    ClusterUnavailableError: 503,
}
_RESPONSE_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; base-uri 'none'; frame-ancestors 'none'",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


def run_dashboard(cluster_file: Path, port: int, on_ready: Callable[[str], None]) -> None:
    """Serve until SIGINT or SIGTERM. `on_ready` receives the URL, which contains the token."""
    token = secrets.token_urlsafe(24)
    app = build_app(cluster_file, token)
    try:
        listener = socket.create_server((_HOST, port))
    except OSError as error:
        raise ConfigurationError(
            f"cannot listen on port={port}: {error.strerror}; choose another with --port"
        ) from None
    server_config = uvicorn.Config(app, log_level="warning", ws="none", timeout_graceful_shutdown=1)
    with listener:
        on_ready(f"http://{_HOST}:{listener.getsockname()[1]}/?token={token}")
        uvicorn.Server(server_config).run([listener])


def build_app(cluster_file: Path, token: str) -> Starlette:
    # The token is not a cookie, because a browser sends cookies to every port of a host.
    async def check_token(request: Request, call_next: RequestResponseEndpoint) -> Response:
        # An action needs a header. Another origin can set one only after a CORS preflight, which
        # this server never grants. Unlike a check of `Host`, that also holds for a forwarded port.
        given_token = request.headers.get(_TOKEN_HEADER, "")
        if request.method == "GET":
            given_token = request.query_params.get("token", given_token)
        is_static = request.scope["path"].startswith("/static/")
        if is_static or hmac.compare_digest(given_token.encode(), token.encode()):
            response = await call_next(request)
        else:
            message = "Missing or wrong token. Open the URL that `caravel dashboard` printed."
            response = PlainTextResponse(message, status_code=401)
        response.headers.update(_RESPONSE_HEADERS)
        return response

    api = DashboardApi(load_cluster_config(cluster_file), cluster_file)
    return Starlette(
        routes=[
            Route("/", lambda request: FileResponse(_STATIC_DIRECTORY / "index.html")),
            Mount("/static", StaticFiles(directory=_STATIC_DIRECTORY)),
            Route("/api/runs", api.search_runs),
            Route("/api/runs/{run_id}", api.get_run),
            Route("/api/runs/{run_id}/timeline", api.get_timeline),
            Route("/api/runs/{run_id}/logs", api.get_logs),
            Route("/api/runs/{run_id}/failures", api.get_failures),
            Route("/api/runs/{run_id}/cancel", api.cancel_run, methods=["POST"]),
            Route("/api/runs/{run_id}/retry", api.retry_run, methods=["POST"]),
            Route("/api/pipelines", api.search_pipelines),
            Route("/api/usage", api.get_usage),
            Route("/api/cluster", api.get_cluster),
        ],
        middleware=[
            Middleware(GZipMiddleware, compresslevel=1),
            Middleware(BaseHTTPMiddleware, dispatch=check_token),
        ],
        exception_handlers={CaravelError: _build_error_response},
        lifespan=api.manage_lifespan,
    )


async def _build_error_response(request: Request, error: Exception) -> Response:
    return PlainTextResponse(str(error), _STATUS_CODES.get(type(error), 400))
