"""Sends an exception whose constructor does not accept its `args`, or that holds a connection."""

import contextlib
import inspect
import types
from collections.abc import Callable
from typing import Any

from caravel.protocol.stored_names import keep_stored_names


def _get_builtin_base(cls: type) -> Any:
    return next(base for base in cls.__mro__ if base.__module__ == "builtins")


def read_attributes(error: BaseException) -> dict[str, Any]:
    """Include the slots, such as `OSError.errno`, which may be unset."""
    attributes = {}
    for name, _ in inspect.getmembers_static(type(error), inspect.ismemberdescriptor):
        with contextlib.suppress(AttributeError):
            if (value := getattr(error, name)) is not None and not name.startswith("__"):
                attributes[name] = value
    return attributes | vars(error)


def build_exception(cls: type, arguments: tuple[Any, ...], attributes: dict[str, Any]) -> Any:
    """Create an instance without the constructor of `cls`. Stored pickles call this by name."""
    base = _get_builtin_base(cls)
    error = base.__new__(cls, *arguments)
    error.args = arguments
    for name, value in attributes.items():
        if inspect.ismemberdescriptor(inspect.getattr_static(cls, name, None)):
            with contextlib.suppress(AttributeError):  # It is read-only.
                setattr(error, name, value)
        else:
            vars(error)[name] = value
    return error


class PortableException:
    """Unpickles as `error`, with None in place of each part that `is_portable` rejects."""

    def __init__(self, error: BaseException, is_portable: Callable[[object], bool]) -> None:
        self._error = error
        self._is_portable = is_portable

    def __reduce__(self) -> tuple[Any, ...]:
        error = self._error
        attributes = {name: self._convert(item) for name, item in read_attributes(error).items()}
        arguments = tuple(map(self._convert, error.args))
        if isinstance(error, BaseExceptionGroup):
            arguments = error.message, list(map(self._convert, attributes.pop("exceptions") or ()))
        return build_exception, (type(error), arguments, attributes)

    def _convert(self, value: Any) -> Any:
        if isinstance(value, BaseException) and value is not self._error:
            return make_portable(value, self._is_portable)
        if type(value) is tuple and value and all(isinstance(x, BaseException) for x in value):
            return tuple(map(self._convert, value))
        return value if self._is_portable(value) else None


def make_portable(error: BaseException, is_portable: Callable[[object], bool]) -> object:
    """Return an object to pickle in place of `error`. A class's own reduction has priority."""
    cls: Any = type(error)
    has_own_reduction = cls.__reduce__ is not _get_builtin_base(cls).__reduce__
    has_own_constructor = types.FunctionType in (type(cls.__init__), type(cls.__new__))
    needs_rebuild = has_own_constructor or isinstance(error, BaseExceptionGroup)
    if (has_own_reduction or not needs_rebuild) and is_portable(error):
        return error
    return PortableException(error, is_portable)


keep_stored_names(__name__)
