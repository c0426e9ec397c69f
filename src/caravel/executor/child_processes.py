"""Lets the processes that a task forks behave as they do in a script."""

import contextlib
import operator
import os
import sys
import traceback
import types
from multiprocessing.reduction import ForkingPickler
from typing import Any, NoReturn

from caravel.serialization.pickling.reducers import get_global_name
from caravel.serialization.values import deserialize_value, serialize_value


def configure_multiprocessing() -> None:
    """Let process pools send a script's functions and classes, which have no module here."""
    ForkingPickler.reducer_override = _reduce_script_definition  # type: ignore[method-assign]


def _reduce_script_definition(pickler: object, value: Any) -> Any:
    if isinstance(value, types.FunctionType | type) and (
        value.__module__ == "__main__" or value.__module__ not in sys.modules
    ):
        return _resolve_definition, (get_global_name(value), b"".join(serialize_value(value)))
    return NotImplemented


def _resolve_definition(name: tuple[str, str] | None, data: bytes) -> object:
    """A fork has the script's namespace, in which a pool's initializer may set globals."""
    with contextlib.suppress(AttributeError, KeyError):
        if name is not None and ForkingPickler.reducer_override is _reduce_script_definition:
            return operator.attrgetter(name[1])(sys.modules[name[0]])
    return deserialize_value(data)


def exit_forked_child(error: BaseException) -> NoReturn:
    """Exit as the interpreter does for an uncaught `error`, without the executor's cleanup."""
    exit_code = 1
    with contextlib.suppress(OSError, ValueError):
        if isinstance(error, SystemExit) and isinstance(error.code, int | None):
            exit_code = error.code or 0
        else:
            traceback.print_exception(error)
        sys.stdout.flush()
    os._exit(exit_code)
