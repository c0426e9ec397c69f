"""Listens for HTTP or HTTPS, and routes each operation of the OpenAPI document."""

import asyncio
import contextlib
import dataclasses
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import uvicorn
from starlette.applications import Starlette
from starlette.exceptions import HTTPException
from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route

from caravel.configuration.cluster_file import load_cluster_config
from caravel.http_api.endpoints import STORE_TIMEOUT_S, Endpoints
from caravel.http_api.errors import build_error_response, build_json_response
from caravel.http_api.openapi import build_document
from caravel.http_api.user_clients import UserClients
from caravel.protocol.errors import CaravelError, ConfigurationError
from caravel.transport.addresses import bind_socket, is_loopback_host, join_address

MAX_CONNECTION_COUNT = 4096
SHUTDOWN_TIMEOUT_S = 5


@dataclasses.dataclass(frozen=True)
class ServerSettings:
    host: str
    port: int
    certificate_file: Path | None
    key_file: Path | None
    max_result_size: int


def run_server(
    cluster_file: Path, settings: ServerSettings, on_ready: Callable[[str], None]
) -> None:
    """Serve until SIGINT or SIGTERM. `on_ready` receives the base URL."""
    host, certificate_file = settings.host, settings.certificate_file
    if certificate_file is None and (settings.key_file or not is_loopback_host(host)):
        raise ConfigurationError(
            f"{host=} needs --tls-certificate: without TLS, tokens are served only on loopback"
        )
    config = uvicorn.Config(
        build_app(cluster_file, settings.max_result_size),
        log_level="warning",
        access_log=False,
        ws="none",
        proxy_headers=False,
        limit_concurrency=MAX_CONNECTION_COUNT,
        timeout_graceful_shutdown=SHUTDOWN_TIMEOUT_S,
        ssl_certfile=certificate_file and str(certificate_file),
        ssl_keyfile=settings.key_file and str(settings.key_file),
    )
    try:
        config.load()
    except OSError as error:  # Includes `ssl.SSLError`.
        raise ConfigurationError(
            f"tls_certificate={certificate_file} and tls_key={settings.key_file} must be a "
            f"certificate and its unencrypted key, in PEM format: {error}"
        ) from None
    try:
        listener = bind_socket(join_address(host, settings.port))
    except ValueError as error:
        raise ConfigurationError(str(error)) from None
    with listener:
        listener.listen(config.backlog)
        scheme = "https" if certificate_file else "http"
        on_ready(f"{scheme}://{join_address(host, listener.getsockname()[1])}")
        uvicorn.Server(config).run([listener])


def build_app(cluster_file: Path, max_result_size: int) -> Starlette:
    """Of `cluster_file` it uses the addresses and the certificate authority, not the credential."""
    clients = UserClients(load_cluster_config(cluster_file), cluster_file, STORE_TIMEOUT_S)
    endpoints, document = Endpoints(clients, max_result_size), build_document()

    async def get_document(request: Request) -> Response:
        return build_json_response(document)

    @contextlib.asynccontextmanager
    async def manage_lifespan(app: Starlette) -> AsyncIterator[None]:
        async with asyncio.TaskGroup() as task_group:
            task = task_group.create_task(clients.close_idle_clients_periodically())
            yield
            task.cancel()

    routes = [
        Route(path, getattr(endpoints, operation["operationId"]), methods=[method])
        for path, operations in document["paths"].items()
        for method, operation in operations.items()
    ]
    error_types = CaravelError, HTTPException, Exception
    app = Starlette(
        routes=[*routes, Route("/openapi.json", get_document)],
        exception_handlers=dict.fromkeys(error_types, build_error_response),
        lifespan=manage_lifespan,
    )
    app.router.redirect_slashes = False
    return app
