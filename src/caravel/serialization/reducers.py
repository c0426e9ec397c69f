"""Reducers for parts of a script that cloudpickle refuses or changes."""

import functools
import operator
import sys
import types
from collections.abc import Callable
from typing import Any

import cloudpickle


def reduce_single_dispatch(function: Any) -> tuple[Any, ...]:
    """Omit the dispatch cache, which holds weak references."""
    registry = dict(function.registry)
    return functools.singledispatch, (function.__wrapped__,), registry, None, None, _register_types


def _register_types(function: Any, registry: dict[type, Callable[..., Any]]) -> None:
    for cls, implementation in registry.items():
        function.register(cls, implementation)


def _reduce_code(code: types.CodeType) -> tuple[Any, ...]:
    """Keep the file name for tracebacks. cloudpickle 3.1.3 replaces it with a constant."""
    _, arguments = cloudpickle.Pickler.dispatch_table[types.CodeType](code)
    return _create_code, (code.co_filename, *arguments)


def _create_code(file_name: str, *arguments: Any) -> types.CodeType:
    return types.CodeType(*arguments).replace(co_filename=file_name)


def _reduce_cached_function(function: Any) -> Any:
    """Pickle would name the function, also if workers cannot import that name."""
    if _is_importable(function):
        return NotImplemented
    return _create_cached_function, (function.__wrapped__, function.cache_parameters())


def _create_cached_function(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def _is_importable(function: Any) -> bool:
    try:
        attribute = operator.attrgetter(function.__qualname__)(sys.modules[function.__module__])
    except (AttributeError, KeyError):
        return False
    return attribute is function and function.__module__ != "__main__"


def _reduce_cached_property(descriptor: Any) -> tuple[Any, ...]:
    """Omit the lock that the descriptor has in Python 3.11."""
    return functools.cached_property, (descriptor.func,), {"attrname": descriptor.attrname}


SINGLE_DISPATCH_CODE: types.CodeType = functools.singledispatch(abs).__code__  # type: ignore[attr-defined]
REDUCERS: dict[type, Callable[[Any], Any]] = {
    types.CodeType: _reduce_code,
    type(functools.cache(abs)): _reduce_cached_function,
    functools.cached_property: _reduce_cached_property,
}
