"""Keeps the identity of constants such as `UNSET = object()` in globals, arguments and outputs."""

import contextlib
import functools
import importlib
import itertools
import math
import pkgutil
import sys
import threading
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.modules.locations import (
    SCRIPT_NAMES,
    USER_KINDS,
    ModuleKind,
    get_module_kind,
    get_namespace,
    list_local_modules,
)
from caravel.serialization.task_state.live_state import active

_Name = tuple[str, str]  # Of a module and its global.
_Key = tuple[str, str, int]  # A name, and the number of objects that have had it before.

_NAN_MODULE_NAMES = "math", "numpy"

_sentinels_by_key: dict[_Key, object] = {}
_keys_by_id: dict[int, _Key] = {}
_generations: dict[_Name, int] = {}  # The lowest that may be free.
_nan_names: dict[int, _Name] = {}  # By `id`, of the NaNs among the sentinels.
_registration_lock = threading.Lock()
# The user's sentinels that this process has loaded. Each entry keeps its `id` in use.
loaded_sentinels: dict[int, tuple[_Key, object]] = {}


def find_sentinel_key(value: object) -> _Key | None:
    """Return the key of `value`, if it has an identity and no state, and a global has named it."""
    if type(value) is not object and not _is_stateless(value):
        return None
    if key := _keys_by_id.get(id(value)):
        return key
    if type(value) is object:
        name = _search_all_modules(value)
    else:
        name = _search_module(value, type(value).__module__)
        name = name if name and name[1].isupper() else None
    return name and _register_sentinel(value, name)


def reduce_library_sentinel(value: object) -> Any:
    """A package compares a constant such as NumPy's `_Unspecified` by identity."""
    cls = type(value)
    is_constant = get_module_kind(
        cls.__module__
    ) is ModuleKind.INSTALLED and not object.__getstate__(value)
    if (
        is_constant
        and cls.__eq__ is object.__eq__
        and (name := _search_module(value, cls.__module__))
    ):
        return pkgutil.resolve_name, (":".join(name),)
    return NotImplemented


def get_sentinel_key(value: object) -> _Key | None:
    """Return None unless this process has sent or loaded `value` as a sentinel."""
    return _keys_by_id.get(id(value))


def _register_sentinel(value: object, name: _Name) -> _Key:
    """A loop variable names many objects, so each gets its own generation."""
    with _registration_lock:
        if id(value) not in _keys_by_id:
            keys = ((*name, index) for index in itertools.count(_generations.get(name, 0)))
            _add_sentinel(value, key := next(x for x in keys if x not in _sentinels_by_key))
            _generations[name] = key[2]
        return _keys_by_id[id(value)]


def _add_sentinel(value: object, key: _Key) -> None:
    if key in _sentinels_by_key:
        _nan_names.pop(id(_sentinels_by_key[key]), None)
        del _keys_by_id[id(_sentinels_by_key[key])]
    _sentinels_by_key[key], _keys_by_id[id(value)] = value, key
    if type(value) is float:
        _nan_names[id(value)] = key[:2]


def resolve_sentinel(module_name: str, name: str, cls: type, generation: int = 0) -> object:
    """Return this process's one object for the global. Stored pickles call this by name."""
    key = module_name, name, generation
    if (value := _sentinels_by_key.get(key)) is None and not generation:
        with contextlib.suppress(ImportError):
            value = get_namespace(importlib.import_module(module_name)).get(name)
    is_available = _keys_by_id.get(id(value), key)[2] == generation
    if type(value) is not cls or not _is_stateless(value) or not is_available:
        value = object.__new__(cls)
    if id(value) not in _keys_by_id:
        _add_sentinel(value, key)
    if get_module_kind(module_name) in USER_KINDS:
        loaded_sentinels[id(value)] = key, value
    if active.state is not None and cls.__dictoffset__:  # A task may add attributes to it.
        active.state.guard_names(object.__getattribute__(value, "__dict__"))
    return value


def reduce_sentinel(value: object, key: _Key) -> Any:
    module_name, name, generation = key
    return resolve_sentinel, (module_name, name, type(value), *([generation] if generation else ()))


def reduce_loaded_sentinel(value: object) -> Any:
    key, _ = loaded_sentinels[id(value)]
    return reduce_sentinel(value, key) if _is_stateless(value) else NotImplemented


def collect_nan_names(searches_globals: bool) -> dict[int, _Name]:
    """Return by `id` the NaNs that are constants of libraries, or that the user has named."""
    names = _nan_names.copy()
    for module_name in (*sorted(SCRIPT_NAMES), *list_local_modules()) if searches_globals else ():
        for name, value in list(get_namespace(sys.modules.get(module_name)).items()):
            if type(value) is float and math.isnan(value):
                names.setdefault(id(value), (module_name, name))
    for module_name in _NAN_MODULE_NAMES:
        if value := get_namespace(sys.modules.get(module_name)).get("nan"):
            names[id(value)] = module_name, "nan"
    return names


def find_nan_key(value: float, names: dict[int, _Name]) -> _Key | None:
    return (name := names.get(id(value))) and _register_sentinel(value, name)


def resolve_named_nan(copy: float, module_name: str, name: str, generation: int) -> object:
    key = module_name, name, generation
    if key not in _sentinels_by_key:
        if module_name in _NAN_MODULE_NAMES:
            with contextlib.suppress(ImportError):
                importlib.import_module(module_name)
        value = None if generation else get_namespace(sys.modules.get(module_name)).get(name)
        is_own = type(value) is float and math.isnan(value) and id(value) not in _keys_by_id
        _add_sentinel(value if is_own else copy, key)
    value = _sentinels_by_key[key]
    return value if type(value) is float else copy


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
