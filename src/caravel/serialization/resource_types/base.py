"""The description of a type that a worker can rebuild."""

import contextvars
import pkgutil
import types
from collections.abc import Callable
from typing import Any, NamedTuple

from caravel.serialization.context.user_code import is_user_file

Settings = dict[str, Any]
"""The keyword arguments of `create`. Those of an unchanged object must compare equal."""

_collected_reasons = contextvars.ContextVar[list[str]]("collected_reasons")


class ResourceStateError(Exception):
    """The object has state that its settings cannot express. The message says which."""


class UncommittedWritesError(ResourceStateError):
    """Only this connection sees the writes of its transaction."""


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
    # Selects the settings that ordinary use leaves unchanged. None if the user can change no other.
    select_configuration: Callable[[Settings], Settings] | None = lambda settings: settings

    def read_configuration(self, value: object) -> tuple[Settings, list[str]] | None:
        """Also return the reasons against rebuilding `value`. None if it cannot be read."""
        if self.select_configuration is None:
            return None
        reasons: list[str] = []
        token = _collected_reasons.set(reasons)
        try:
            return self.select_configuration(self.read_settings(value)), reasons
        except Exception:  # It is closed, or belongs to another thread.
            return None
        finally:
            _collected_reasons.reset(token)


def defer_import(name: str) -> Callable[..., Any]:
    """Return a `create` function that calls `name`, such as "zipfile:ZipFile"."""
    return lambda **settings: pkgutil.resolve_name(name)(**settings)


def require_state(
    condition: object, reason: str, error_class: type[Exception] = ResourceStateError
) -> None:
    """Inside `read_configuration`, record `reason` instead of raising it."""
    if not condition:
        if (reasons := _collected_reasons.get(None)) is None:
            raise error_class(reason)
        reasons.append(reason)


def is_reading_configuration() -> bool:
    return _collected_reasons.get(None) is not None


def require_committed_writes(is_committed: bool) -> None:
    reason = "it has an uncommitted transaction; commit it first"
    require_state(is_committed, reason, UncommittedWritesError)


def is_user_callback(value: object) -> bool:
    function = getattr(value, "__func__", value)
    return type(function) is types.FunctionType and is_user_file(function.__code__.co_filename)
