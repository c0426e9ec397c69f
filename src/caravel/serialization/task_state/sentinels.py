"""Keeps the identity of constants such as `UNSET = object()` in globals, arguments and outputs."""

import contextlib
import functools
import importlib
import sys
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.modules.locations import (
    SCRIPT_NAMES,
    USER_KINDS,
    get_module_kind,
    get_namespace,
)

_Name = tuple[str, str]  # Of a module and its global.

_sentinels_by_name: dict[_Name, object] = {}
# The user's sentinels that this process has loaded. Each entry keeps its `id` in use.
loaded_sentinels: dict[int, tuple[_Name, object]] = {}


def find_sentinel_name(value: object) -> _Name | None:
    """Return a global that is bound to `value`, if `value` has an identity and no state."""
    if type(value) is object:
        name = _search_all_modules(value)
    elif _is_stateless(value):
        name = _search_module(value, type(value).__module__)
        name = name if name and name[1].isupper() else None
    else:
        return None
    if name is not None:
        _sentinels_by_name[name] = value
    return name


def resolve_sentinel(module_name: str, name: str, cls: type) -> object:
    """Return this process's one object for the global. Stored pickles call this by name."""
    value = _sentinels_by_name.get((module_name, name))
    if value is None:
        with contextlib.suppress(ImportError):
            value = get_namespace(importlib.import_module(module_name)).get(name)
    if type(value) is not cls or not _is_stateless(value):
        value = object.__new__(cls)
    _sentinels_by_name[module_name, name] = value
    if get_module_kind(module_name) in USER_KINDS:
        loaded_sentinels[id(value)] = (module_name, name), value
    return value


def reduce_loaded_sentinel(value: object) -> Any:
    name, _ = loaded_sentinels[id(value)]
    return (resolve_sentinel, (*name, type(value))) if _is_stateless(value) else NotImplemented


def _is_stateless(value: object) -> bool:
    cls = type(value)
    is_plain = all(get_module_kind(base.__module__) in USER_KINDS for base in cls.__mro__[:-1])
    return is_plain and cls.__eq__ is object.__eq__ and object.__getstate__(value) is None


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _search_all_modules(value: object) -> _Name | None:
    """A module's import ends before that of its importers, so this finds the defining module."""
    module_names = sorted(sys.modules, key=SCRIPT_NAMES.__contains__)
    return next(filter(None, (_search_module(value, name) for name in module_names)), None)


def _search_module(value: object, module_name: str) -> _Name | None:
    items = list(get_namespace(sys.modules.get(module_name)).items())
    return next(((module_name, name) for name, item in items if item is value), None)
