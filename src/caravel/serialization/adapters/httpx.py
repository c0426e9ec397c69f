"""httpx: clients. A `requests.Session` needs no adapter, as it is pickled."""

import importlib
from typing import Any

from caravel.serialization.adapters.httpx_tls import create_context, read_verification
from caravel.serialization.adapters.interface import LibraryAdapter
from caravel.serialization.resource_types.base import (
    ResourceStateError,
    ResourceType,
    Settings,
    is_reading_configuration,
    require_state,
)

_HTTPX_ATTRIBUTE_NAMES = (
    *("auth", "base_url", "follow_redirects", "max_redirects", "params", "timeout", "trust_env"),
)


def _read_httpx_client(client: Any) -> Settings:
    if client.is_closed:
        raise ResourceStateError("it is closed")
    if client._mounts and not is_reading_configuration():  # They never change, and this takes 1 ms.
        has_variable_proxies = client.trust_env and client._get_proxy_map(None, True)
        require_state(has_variable_proxies, "it has its own proxies or mounts")
    settings = {name: getattr(client, name) for name in _HTTPX_ATTRIBUTE_NAMES}
    settings["default_encoding"] = client._default_encoding
    settings["headers"] = client.headers.raw
    settings["event_hooks"] = {name: list(hooks) for name, hooks in client.event_hooks.items()}
    if type(client._transport).__name__ == "HTTPTransport":
        pool = client._transport._pool
        settings |= {"verify": read_verification(pool._ssl_context), "http2": pool._http2}
    else:
        settings["transport"] = client._transport
    return {"options": settings, "cookies": list(client.cookies.jar)}


def _select_httpx_configuration(settings: Settings) -> Settings:
    """A cookie from a response has a domain."""
    cookies = {item.name: item.value for item in settings["cookies"] if not item.domain}
    options: Settings = settings["options"]
    return options | {"cookies": cookies, "timeout": options["timeout"].as_dict()}


def _create_httpx_client(options: Settings, cookies: list[object]) -> Any:
    if type(verification := options.get("verify")) is dict:
        options = options | {"verify": create_context(**verification)}
    client = importlib.import_module("httpx").Client(**options)
    for cookie in cookies:
        client.cookies.jar.set_cookie(cookie)
    return client


ADAPTER = LibraryAdapter(
    resource_types={
        "httpx.Client": ResourceType(
            _read_httpx_client,
            _create_httpx_client,
            is_lazy=True,
            select_configuration=_select_httpx_configuration,
        )
    },
)
