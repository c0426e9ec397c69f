"""boto3 and botocore: sessions, clients and resources."""

import functools
import importlib
import itertools
from collections.abc import Iterator
from typing import Any

from caravel.serialization.adapters.interface import LibraryAdapter
from caravel.serialization.resource_types.base import (
    ResourceType,
    Settings,
    defer_import,
    is_user_callback,
    require_state,
)

# botocore finds these credentials on the machine. They are never sent, and a worker finds its own.
_AMBIENT_METHODS = "env", "iam-role", "container-role", "assume-role-with-web-identity"
_PROFILE_METHODS = "shared-credentials-file", "config-file"


def _read_credentials(credentials: Any) -> Settings:
    """Return the arguments of `boto3.Session`."""
    if credentials is None or credentials.method in _AMBIENT_METHODS:
        return {}
    if credentials.method in _PROFILE_METHODS:
        return {"profile_name": _find_profile_name(credentials.access_key)}
    require_state(credentials.method == "explicit", f"its credentials are {credentials.method!r}")
    return {
        "aws_access_key_id": credentials.access_key,
        "aws_secret_access_key": credentials.secret_key,
        "aws_session_token": credentials.token,
    }


@functools.cache
def _find_profile_name(access_key: str) -> str | None:
    """Return None for the default profile."""
    profiles = importlib.import_module("botocore.session").Session().full_config["profiles"]
    names = [name for name, item in profiles.items() if item.get("aws_access_key_id") == access_key]
    return None if "default" in names else names[0]


def _read_aws_session(session: Any) -> Settings:
    """`get_credentials` would start a search, which can contact a metadata service."""
    profile_name = session._session.instance_variables().get("profile")
    settings = {"region_name": session.region_name, "profile_name": profile_name}
    credentials = session._session._credentials
    return settings if profile_name else settings | _read_credentials(credentials)


def _iterate_handlers(node: Any, path: tuple[str, ...] = ()) -> Iterator[tuple[str, Any]]:
    """Yield the events and handlers of botocore's prefix tree."""
    for handler in itertools.chain.from_iterable(node["values"] or ()):
        yield ".".join(path), handler
    for name, child in node["children"].items():
        yield from _iterate_handlers(child, (*path, name))


def _read_aws_client(client: Any) -> Settings:
    meta = client.meta
    disable_signing = importlib.import_module("botocore.handlers").disable_signing
    config_options = dict(meta.config._user_provided_options)
    if config_options["user_agent"].startswith(("Boto3/", "Botocore/")):
        del config_options["user_agent"]  # It describes this machine, in a random order.
    return {
        "session_options": _read_credentials(client._request_signer._credentials),
        "options": {
            "service_name": meta.service_model.service_name,
            "region_name": meta.region_name,
            # A default endpoint depends on the bucket, so only an override is sent.
            "endpoint_url": client._ruleset_resolver._builtins["SDK::Endpoint"],
            "verify": client._endpoint.http_session._verify,
        },
        "config_options": config_options,
        "handlers": [
            (event, handler)
            for event, handler in _iterate_handlers(meta.events._emitter._handlers._root)
            if handler is disable_signing or is_user_callback(handler)
        ],
    }


def _create_aws_client(
    session_options: Settings,
    options: Settings,
    config_options: Settings,
    handlers: list[tuple[str, object]],
) -> Any:
    session = importlib.import_module("boto3").Session(**session_options)
    config = importlib.import_module("botocore.config").Config(**config_options)
    client = session.client(**options, config=config)
    for event, handler in handlers:
        client.meta.events.register(event, handler)
    return client


def _read_aws_resource(resource: Any) -> Settings:
    identifiers = [getattr(resource, name) for name in resource.meta.identifiers]
    class_name = type(resource).__name__.rpartition(".")[2]
    return {"client": resource.meta.client, "class_name": class_name, "identifiers": identifiers}


def _create_aws_resource(client: Any, class_name: str, identifiers: list[object]) -> Any:
    # The factory creates a client, which is replaced. Placeholders spare it a credential search.
    session = importlib.import_module("boto3").Session("unused", "unused")
    service = session.resource(client.meta.service_model.service_name, client.meta.region_name)
    service = type(service)(client=client)
    return getattr(service, class_name)(*identifiers) if identifiers else service


ADAPTER = LibraryAdapter(
    registries={"setup_default_session": ["boto3:DEFAULT_SESSION"]},
    listed_calls=r"setup_default_session|set_stream_logger",
    resource_types={
        "boto3.Session": ResourceType(
            _read_aws_session,
            defer_import("boto3:Session"),
            is_lazy=True,
            select_configuration=None,
        ),
        "botocore.BaseClient": ResourceType(_read_aws_client, _create_aws_client, is_lazy=True),
        "boto3.ServiceResource": ResourceType(
            _read_aws_resource, _create_aws_resource, is_lazy=True
        ),
    },
    generating_modules=("botocore.client", "boto3.resources.factory"),
)
