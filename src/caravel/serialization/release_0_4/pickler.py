"""The base pickler: cloudpickle, with tokens for classes."""

import enum
import functools
import types
from collections.abc import Callable
from typing import Any

import cloudpickle

from caravel.serialization.adapters.interface import Reducer
from caravel.serialization.adapters.registry import get_adapter
from caravel.serialization.modules.locations import SCRIPT_NAMES
from caravel.serialization.pickling import pickler
from caravel.serialization.pickling.annotations import (
    ANNOTATION_REDUCERS,
    evaluate_annotations,
)
from caravel.serialization.pickling.reducers import (
    CACHED_FUNCTION_TYPE,
    SINGLE_DISPATCH_CODE,
    _create_cached_function,
    _register_types,
    _set_enum_state,
    find_resolving_name,
    reduce_cached_property,
    reduce_code,
    reduce_process_singleton,
)
from caravel.serialization.task_state.sentinels import loaded_sentinels, reduce_loaded_sentinel


class CodePickler(pickler.CodePickler):
    """It omits the refusals of 0.4.0, since the current pickler has accepted the value."""

    def reducer_override(self, value: Any) -> Any:
        if id(value) in loaded_sentinels:
            return reduce_loaded_sentinel(value)
        if issubclass(type(value), type):
            return self._reduce_class(value)
        reducer = _REDUCERS.get(type(value)) or find_named_reducer(type(value))
        if reducer is not None and (reduction := reducer(value)) is not NotImplemented:
            return reduction
        if type(value) is not types.FunctionType or _is_importable(value):
            return NotImplemented
        if value.__code__ is SINGLE_DISPATCH_CODE:
            return reduce_single_dispatch(value)
        return self._dynamic_function_reduce(evaluate_annotations(value))

    def _reduce_class_by_value(self, cls: type) -> Any:
        return _reduce_by_value(cls)


def _is_importable(function: Any) -> bool:
    return find_resolving_name(function) is not None and function.__module__ not in SCRIPT_NAMES


def _reduce_by_value(cls: type) -> Any:
    reduction = cloudpickle.cloudpickle._dynamic_class_reduce(cls)
    constructor, (*arguments, _tracking_id, extra), state, *remainder = reduction
    state[0].pop("__slotnames__", None)  # A cache that pickling an instance fills.
    state[0].pop("__annotations_cache__", None)
    # The tracking ID is random, and a load with it overwrites the class of an earlier load.
    reduction = constructor, (*arguments, None, extra), state, *remainder
    return extend_enum_reduction(cls, reduction) if issubclass(cls, enum.Enum) else reduction


def extend_enum_reduction(cls: type[enum.Enum], reduction: tuple[Any, ...]) -> tuple[Any, ...]:
    """Add what cloudpickle omits: aliases, compound flags and the attributes of members."""
    constructor, (bases, name, qualified_name, _, *remainder), state, _, _, set_state = reduction
    values = {name: member._value_ for name, member in cls.__members__.items()}
    attributes = {
        # Names such as `_value_` belong to the `enum` module.
        name: {key: item for key, item in vars(member).items() if not key[0] == key[-1] == "_"}
        for name, member in cls.__members__.items()
    }
    arguments = bases, name, qualified_name, values, *remainder
    return constructor, arguments, (set_state, state, attributes), None, None, _set_enum_state


def reduce_single_dispatch(function: Any) -> tuple[Any, ...]:
    """Omit the dispatch cache, which holds weak references."""
    registry = dict(function.registry)
    return functools.singledispatch, (function.__wrapped__,), registry, None, None, _register_types


def _reduce_cached_function(function: Any) -> Any:
    """Pickle would name the function, also if workers cannot import that name."""
    arguments = function.__wrapped__, function.cache_parameters()
    return NotImplemented if _is_importable(function) else (_create_cached_function, arguments)


_REDUCERS: dict[type, Callable[[Any], Any]] = {
    types.CodeType: reduce_code,
    CACHED_FUNCTION_TYPE: _reduce_cached_function,
    functools.cached_property: reduce_cached_property,
}
# For the types of packages that may not be imported.
_REDUCERS_BY_TYPE_NAME: dict[str, Callable[[Any], Any]] = {
    **dict.fromkeys(("Random", "RandomState", "_MISSING_TYPE"), reduce_process_singleton),
    **ANNOTATION_REDUCERS,
}


def find_named_reducer(cls: type) -> Reducer | None:
    adapter = get_adapter(cls.__module__)
    return _REDUCERS_BY_TYPE_NAME.get(cls.__name__) or adapter.reducers_0_4.get(cls.__name__)
