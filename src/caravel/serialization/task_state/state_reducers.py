"""Reducers for functions and for the objects that modules hold and pickle refuses or changes.

Stored pickles call the functions of this module by name.
"""

import codecs
import contextvars
import functools
import gc
import io
import itertools
import operator
import os
import sys
import threading
import types
from collections.abc import Callable
from typing import Any

from caravel.serialization.adapters.registry import get_adapter
from caravel.serialization.finalization.finalizers import guard_copy, require_copyable
from caravel.serialization.pickling.annotations import get_annotations, set_annotations
from caravel.serialization.pickling.container_views import reduce_dict_view
from caravel.serialization.task_state.live_state import assign_global, get_active_state
from caravel.serialization.user_classes.classes import get_package_name

_PICKLING_METHOD_NAMES = (
    *("__reduce__", "__reduce_ex__", "__getstate__", "__setstate__"),
    *("__getnewargs__", "__getnewargs_ex__"),
)
_FUNCTION_ATTRIBUTE_NAMES = (
    *("__name__", "__qualname__", "__module__", "__doc__"),
    *("__defaults__", "__kwdefaults__", "__dict__"),
)

CacheEntry = tuple[tuple[Any, ...], dict[str, Any], Any]
"""The arguments, the keyword arguments and the result of a call."""


class Call:
    """Loads as `function(*arguments)`."""

    __slots__ = ("reduction",)

    def __init__(self, function: object, *arguments: object) -> None:
        self.reduction = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self.reduction


class Assignment:
    """Loads as the assignment of a global, where the first code that needs it is pickled."""

    __slots__ = ("arguments", "is_pending")

    def __init__(self, namespace: Call, name: str, value: object) -> None:
        self.arguments = namespace, name, value
        self.is_pending = True

    def __reduce__(self) -> tuple[Any, ...]:
        self.is_pending = False
        return assign_global, self.arguments


def reduce_function(function: types.FunctionType, namespace: Call, prelude: object) -> Any:
    """Reduce `function` to its code, with `namespace` as its globals. `prelude` loads with it."""
    attributes = [getattr(function, name) for name in _FUNCTION_ATTRIBUTE_NAMES]
    if parameters := getattr(function, "__type_params__", ()):
        attributes.append(parameters)
    state = attributes, get_annotations(function), prelude
    arguments = function.__code__, namespace, function.__closure__
    return create_function, arguments, state, None, None, set_function_state


def create_function(code: types.CodeType, namespace: dict[str, Any], closure: Any) -> Any:
    namespace.setdefault("__builtins__", vars(sys.modules["builtins"]))
    return types.FunctionType(code, namespace, None, None, closure)


def set_function_state(function: types.FunctionType, state: tuple[Any, ...]) -> None:
    attributes, annotations, _ = state
    set_annotations(function, annotations)
    names = *_FUNCTION_ATTRIBUTE_NAMES, "__type_params__"
    for name, value in zip(names, attributes, strict=False):
        setattr(function, name, value)


def has_default_pickling(cls: type) -> bool:
    return all(
        getattr(cls, name, None) is getattr(object, name, None) for name in _PICKLING_METHOD_NAMES
    )


def reduce_instance(value: Any) -> Any:
    """Bypass `__new__`, `__getattr__` and `__setitem__`, which settings classes often define."""
    require_copyable(value)
    items = dict(dict.items(value)) if issubclass(type(value), dict) else None
    state = object.__getattribute__(value, "__dict__"), items
    return create_instance, (type(value),), state, None, None, set_instance_state


def create_instance(cls: Any) -> object:
    return guard_copy((dict if issubclass(cls, dict) else object).__new__(cls))


def set_instance_state(value: Any, state: tuple[Any, Any]) -> None:
    attributes, items = state
    object.__setattr__(value, "__dict__", attributes)
    if items:
        dict.update(value, items)


def reduce_slots(value: Any) -> Any:
    """Like `reduce_instance`, for a class with `__slots__`."""
    require_copyable(value)
    return create_instance, (type(value),), collect_attributes(value), None, None, set_slots


def collect_attributes(value: object) -> dict[str, Any]:
    """Return the items of the `__dict__` of `value`, and its slots."""
    state: Any = object.__getstate__(value)
    return {**(state[0] or {}), **state[1]} if type(state) is tuple else state or {}


def set_slots(value: Any, attributes: dict[str, Any]) -> None:
    for name, item in attributes.items():
        object.__setattr__(value, name, item)


def list_cache_entries(function: Any, max_count: int | None = None) -> list[CacheEntry]:
    """Return the last entries of a `functools.lru_cache`. Only the garbage collector has them."""
    if not (entry_count := function.cache_info().currsize):
        return []
    referents = gc.get_referents(function)
    parameters = function.cache_parameters()
    # The order is: the type, then (key, result, type) for each link, the cache, the function.
    index = next(
        index
        for index, item in zip(range(len(referents))[::-1], reversed(referents), strict=True)
        if item is function.__wrapped__
        or type(item) is _CacheTarget
        or (
            type(item) is functools.partial
            and vars(item).get("__wrapped__") is function.__wrapped__
        )
    )
    cache, keyword_marker = referents[index - 1], referents[index + 1]
    items = list(itertools.islice(reversed(cache.items()), max_count))[::-1]
    if parameters["maxsize"] is not None:
        starts = range(1, index - 1, (index - 2) // entry_count)[entry_count - len(items) :]
        items = [tuple(referents[start : start + 2]) for start in starts]
    return [
        (*_parse_cache_key(key, keyword_marker, parameters["typed"]), item) for key, item in items
    ]


def _parse_cache_key(key: Any, marker: object, is_typed: bool) -> tuple[Any, dict[str, Any]]:
    """A key is a lone argument, or `(*args, marker, name, value, ..., *argument_types)`."""
    if type(key) is not tuple:
        return (key,), {}
    count = next((index for index, item in enumerate(key) if item is marker), None)
    if count is None:
        return key[: len(key) // 2] if is_typed else key, {}
    pairs = key[count + 1 :]
    if is_typed:
        pairs = pairs[: (len(pairs) - count) // 3 * 2]
    return key[:count], dict(zip(pairs[::2], pairs[1::2], strict=True))


class _CacheTarget:
    """The function under a cache. While the cache is filled, it returns the client's results."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self.function = function
        self.results: list[object] = []

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        return self.results.pop() if self.results else self.function(*args, **kwargs)


def create_filled_cache(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    cached_function = functools.lru_cache(**parameters)(_CacheTarget(function))
    return functools.update_wrapper(cached_function, function)


def fill_cache(function: Any, entries: list[CacheEntry]) -> None:
    (target,) = (item for item in gc.get_referents(function) if type(item) is _CacheTarget)
    for args, kwargs, result in entries:
        target.results = [result]
        get_active_state().cached_results.append(result)
        function(*args, **kwargs)
    target.results = []


def create_context_variable(name: str, *values: object) -> object:
    """The client's value becomes the default, which holds in every context."""
    return (
        contextvars.ContextVar(name, default=values[0]) if values else contextvars.ContextVar(name)
    )


def _reduce_context_variable(variable: contextvars.ContextVar[Any]) -> Any:
    try:
        return create_context_variable, (variable.name, variable.get())
    except LookupError:
        return create_context_variable, (variable.name,)


def create_lock() -> object:
    return threading.Lock()


def _reduce_thread_pool(pool: Any) -> Any:
    if hasattr(pool, "_create_worker_context"):  # From Python 3.14 on.
        setup = operator.attrgetter("initializer", "initargs")(pool._create_worker_context())
    else:
        setup = pool._initializer, pool._initargs
    return type(pool), (pool._max_workers, pool._thread_name_prefix, *setup)


def _reduce_array_archive(archive: Any) -> Any:
    """Reduce the result of `numpy.load("a.npz")` to the content of its file."""
    if archive.zip is None or not hasattr(os, "pread") or not archive.zip.filename:
        return NotImplemented
    descriptor = archive.zip.fp.fileno()
    file = Call(io.BytesIO, os.pread(descriptor, os.fstat(descriptor).st_size, 0))
    return type(archive), (file, True, archive.allow_pickle, archive.pickle_kwargs)


def _reduce_thread_local(value: Any) -> Any:
    """A subclass's `__init__` has already run for this thread."""
    return operator.call, (Call(getattr, threading.local, "__new__"), type(value)), vars(value)


def _reduce_json_decoder(decoder: Any) -> Any:
    names = "object_hook", "parse_float", "parse_int", "strict", "object_pairs_hook"
    options = {name: getattr(decoder, name) for name in (*names, "parse_constant")}
    return functools.partial(decoder.__class__, **options), ()


def _reduce_csv_dialect(dialect: Any) -> Any:
    options = {name: getattr(dialect, name) for name in dir(dialect) if not name.startswith("_")}
    return functools.partial(dialect.__class__, **options), ()


def _reduce_mock_call(call: Any) -> Any:
    arguments = Call(getattr, tuple, "__new__"), type(call), tuple(call)
    return operator.call, arguments, (vars(call), None), None, None, set_instance_state


_STATE_REDUCERS: dict[type, Callable[[Any], Any]] = {
    type(threading.Lock()): lambda _: (create_lock, ()),
    type(threading.RLock()): lambda _: (threading.RLock, ()),
    contextvars.ContextVar: _reduce_context_variable,
    types.MappingProxyType: reduce_dict_view,
}
# By package and class name.
_LIBRARY_REDUCERS: dict[tuple[str, str], Callable[[Any], Any]] = {
    **{("builtins", f"dict_{name}"): reduce_dict_view for name in ("keys", "values", "items")},
    ("_struct", "Struct"): lambda value: (type(value), (value.format,)),
    ("concurrent", "ThreadPoolExecutor"): _reduce_thread_pool,
    ("json", "JSONDecoder"): _reduce_json_decoder,
    ("codecs", "CodecInfo"): lambda value: (codecs.lookup, (value.name,)),
    ("numpy", "NpzFile"): _reduce_array_archive,
    ("_csv", "Dialect"): _reduce_csv_dialect,
    ("unittest", "_Call"): _reduce_mock_call,
}


def find_state_reducer(cls: type) -> Callable[[Any], Any] | None:
    if issubclass(cls, threading.local):
        return _reduce_thread_local
    reducer = _STATE_REDUCERS.get(cls) or _LIBRARY_REDUCERS.get(
        (get_package_name(cls), cls.__name__)
    )
    return reducer or get_adapter(cls.__module__).state_reducers.get(cls.__name__)
