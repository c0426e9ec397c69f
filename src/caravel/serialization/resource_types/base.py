"""The description of a type that a worker can rebuild."""

import pkgutil
import types
from collections.abc import Callable
from typing import Any, NamedTuple

from caravel.serialization.context.user_code import is_user_file

Settings = dict[str, Any]
"""The keyword arguments of `create`. Those of an unchanged object must compare equal."""


class ResourceStateError(Exception):
    """The object has state that its settings cannot express. The message says which."""


class UncommittedWritesError(ResourceStateError):
    def __init__(self) -> None:
        super().__init__("it has an uncommitted transaction; commit it first")


class ResourceType(NamedTuple):
    """Stored pickles pass `Settings` to `create`, so its parameters are a stored format."""

    read_settings: Callable[[Any], Settings]
    create: Callable[..., Any]
    # Creation contacts a server, starts processes or is slow, so a proxy defers it to the first
    # use. Other types are created at load, since native code accepts no proxy.
    is_lazy: bool = False
    has_transactions: bool = False
    is_copied: Callable[[Any], bool] = lambda _: False  # Whether to pickle this object instead.
    # Returns a function that counts the writes to data which only this process has, if it has any.
    create_write_counter: Callable[[Any], Callable[[], int] | None] = lambda _: None


def defer_import(name: str) -> Callable[..., Any]:
    """Return a `create` function that calls `name`, such as "zipfile:ZipFile"."""
    return lambda **settings: pkgutil.resolve_name(name)(**settings)


def require_state(condition: object, reason: str) -> None:
    if not condition:
        raise ResourceStateError(reason)


def is_user_callback(value: object) -> bool:
    function = getattr(value, "__func__", value)
    return type(function) is types.FunctionType and is_user_file(function.__code__.co_filename)
