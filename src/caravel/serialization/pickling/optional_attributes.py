"""Tests whether an attribute that an object's own pickle omits can be sent with it."""

import contextlib
import contextvars
import io
import sys
import types
from collections.abc import Iterator
from typing import Any

import cloudpickle

from caravel.serialization.modules.locations import USER_KINDS, get_module_kind
from caravel.serialization.task_state.buffers import is_writable_map
from caravel.serialization.user_classes.classes import get_copied_class_token

# By `id`. Each entry holds its object, so that the `id` is not reused.
_results = contextvars.ContextVar[dict[int, tuple[bool, object]]]("results")
_sends_code = contextvars.ContextVar("sends_code", default=False)


class _TrialPickler(cloudpickle.Pickler):  # type: ignore[misc]
    def reducer_override(self, value: object) -> object:
        if type(value) is io.TextIOWrapper and value not in (sys.stdout, sys.stderr):
            raise TypeError("cloudpickle copies the text of a file, which `CodePickler` refuses")
        if issubclass(type(value), type | types.FunctionType):
            return self._reduce_definition(value)
        is_numpy_type = type(value).__module__ == "numpy"
        if (
            is_numpy_type
            and type(value).__name__ in ("ndarray", "memmap")
            and is_writable_map(value)
        ):
            raise TypeError("an argument cannot hold a writable memory map")
        return super().reducer_override(value)

    def _reduce_definition(self, value: Any) -> object:
        """The globals of the user's code are sent with the task's function, or replaced there."""
        is_sent = _sends_code.get() and get_module_kind(value.__module__) in USER_KINDS
        if isinstance(value, type):
            is_named = is_sent or get_copied_class_token(value)
            return (tuple, ()) if is_named else super().reducer_override(value)
        if not is_sent:
            return super().reducer_override(value)
        parts = value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value)
        return list, (), None, iter(parts)


@contextlib.contextmanager
def cache_pickle_results(sends_code: bool) -> Iterator[None]:
    """Enclose one `dump`, in which many objects may share a large attribute.

    `sends_code` is false for a task's output, whose functions carry their globals.
    """
    token, code_token = _results.set(_results.get({})), _sends_code.set(sends_code)
    try:
        yield
    finally:
        _results.reset(token)
        _sends_code.reset(code_token)


def is_picklable(value: object) -> bool:
    results = _results.get({})
    if id(value) not in results:
        try:
            _TrialPickler(types.SimpleNamespace(write=lambda _: None)).dump(value)
        except Exception:
            results[id(value)] = False, value
        else:
            results[id(value)] = True, value
    return results[id(value)][0]
