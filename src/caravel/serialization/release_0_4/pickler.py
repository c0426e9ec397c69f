"""The base pickler: cloudpickle, with tokens for classes."""

import enum
import functools
import operator
import pkgutil
import sys
import types
import typing
from collections.abc import Callable
from typing import Any

import cloudpickle

from caravel.serialization.adapters.interface import Reducer
from caravel.serialization.adapters.registry import get_adapter
from caravel.serialization.modules.locations import SCRIPT_NAMES
from caravel.serialization.pickling.annotations import (
    create_type_alias,
    evaluate_annotations,
    set_alias_value,
)
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL
from caravel.serialization.pickling.reducers import (
    CACHED_FUNCTION_TYPE,
    SINGLE_DISPATCH_CODE,
    _create_cached_function,
    _create_code,
    _register_types,
    _set_enum_state,
)
from caravel.serialization.task_state.sentinels import loaded_sentinels, reduce_loaded_sentinel
from caravel.serialization.user_classes.classes import (
    HEAP_TYPE_FLAG,
    get_copied_class_token,
    get_task_class_token,
    resolve_class,
    resolve_global_class,
)
from caravel.serialization.user_classes.task_classes import fill_task_class, load_task_class

# By type name, the objects of which each process has its own. `from random import random` and
# `scipy.stats.norm` hold a global generator, and every copy of it would draw the same numbers.
_PROCESS_SINGLETONS = {
    "Random": ("random", "random.__self__"),
    "RandomState": ("numpy.random", "rand.__self__"),
    "_MISSING_TYPE": ("dataclasses", "MISSING"),
}


class CodePickler(cloudpickle.Pickler):  # type: ignore[misc]
    """It omits the refusals of 0.4.0, since the current pickler has accepted the value."""

    def __init__(
        self,
        write: Callable[[bytes], object],
        buffer_callback: Callable[[Any], object] | None = None,
    ) -> None:
        super().__init__(types.SimpleNamespace(write=write), PICKLE_PROTOCOL, buffer_callback)

    def reducer_override(self, value: Any) -> Any:
        if id(value) in loaded_sentinels:
            return reduce_loaded_sentinel(value)
        if issubclass(type(value), type):
            return self._reduce_class(value)
        reducer = _REDUCERS.get(type(value)) or find_named_reducer(type(value))
        if reducer is not None and (reduction := reducer(value)) is not NotImplemented:
            return reduction
        is_function = type(value) is types.FunctionType
        if not is_function or (get_global_name(value) and value.__module__ not in SCRIPT_NAMES):
            return NotImplemented
        if value.__code__ is SINGLE_DISPATCH_CODE:
            return reduce_single_dispatch(value)
        return self._dynamic_function_reduce(evaluate_annotations(value))

    def _reduce_class(self, cls: type) -> Any:
        if (token := get_task_class_token(cls)) is None:
            if (token := get_copied_class_token(cls)) is not None:
                return reduce_class_reference(cls, token)
            if _is_importable_class(cls):
                return cloudpickle.Pickler.reducer_override(None, cls)
            if (token := self._assign_class_token(cls)) is None:
                return _reduce_by_value(cls)
        constructor, arguments, content, _, _, set_content = _reduce_by_value(cls)
        arguments, state = (token, constructor, arguments), (set_content, content)
        return load_task_class, arguments, state, None, None, fill_task_class

    def _assign_class_token(self, cls: type) -> str | None:
        """Return the identity of an unregistered `cls`, or None if each load creates a copy."""
        return None


def _is_importable_class(cls: type) -> bool:
    if get_global_name(cls):
        return cls.__module__ not in SCRIPT_NAMES
    return not cls.__flags__ & HEAP_TYPE_FLAG


def reduce_class_reference(cls: type, token: str) -> Any:
    """Only the token of a local module's class has a colon."""
    is_global = ":" in token and get_global_name(cls)
    return resolve_global_class if is_global else resolve_class, (token,)


def _reduce_by_value(cls: type) -> Any:
    reduction = cloudpickle.cloudpickle._dynamic_class_reduce(cls)
    constructor, (*arguments, _tracking_id, extra), state, *remainder = reduction
    state[0].pop("__slotnames__", None)  # A cache that pickling an instance fills.
    state[0].pop("__annotations_cache__", None)
    # The tracking ID is random, and a load with it overwrites the class of an earlier load.
    reduction = constructor, (*arguments, None, extra), state, *remainder
    return extend_enum_reduction(cls, reduction) if issubclass(cls, enum.Enum) else reduction


def _reduce_process_singleton(value: object) -> Any:
    """Reduce one of `_PROCESS_SINGLETONS` to its name. Other instances are copied as usual."""
    module_name, attribute_path = _PROCESS_SINGLETONS[type(value).__name__]
    module = sys.modules.get(module_name)
    if module is None or operator.attrgetter(attribute_path)(module) is not value:
        return NotImplemented
    return pkgutil.resolve_name, (f"{module_name}:{attribute_path}",)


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


def _reduce_code(code: types.CodeType) -> tuple[Any, ...]:
    """Keep the file name for tracebacks. cloudpickle 3.1.3 replaces it with a constant."""
    _, arguments = cloudpickle.Pickler.dispatch_table[types.CodeType](code)
    return _create_code, (code.co_filename, *arguments)


def _reduce_cached_function(function: Any) -> Any:
    """Pickle would name the function, also if workers cannot import that name."""
    is_importable = get_global_name(function) and function.__module__ not in SCRIPT_NAMES
    return NotImplemented if is_importable else reduce_empty_cache(function)


def reduce_empty_cache(function: Any) -> Any:
    return _create_cached_function, (function.__wrapped__, function.cache_parameters())


def get_global_name(definition: Any) -> tuple[str, str] | None:
    """Return the module name and the qualified name of `definition`, if they resolve to it."""
    try:
        module_name = definition.__module__
        is_plain = issubclass(type(definition), type | types.FunctionType)
        # Ordinary attribute access could run the `__getattr__` of a settings object.
        name = (getattr if is_plain else object.__getattribute__)(definition, "__qualname__")
        attribute = operator.attrgetter(name)(sys.modules[module_name])
    except Exception:
        return None
    return (module_name, name) if attribute is definition else None


def _reduce_cached_property(descriptor: Any) -> tuple[Any, ...]:
    """Omit the lock that the descriptor has in Python 3.11."""
    return functools.cached_property, (descriptor.func,), {"attrname": descriptor.attrname}


def _reduce_type_alias(alias: Any) -> Any:
    """Pickle would name the alias, also if it belongs to a script."""
    if type(alias) is not getattr(typing, "TypeAliasType", None):
        return NotImplemented
    try:
        value = alias.__value__
    except NameError:  # It uses an import under `TYPE_CHECKING`.
        value = Any
    arguments = alias.__name__, alias.__module__, [item.__name__ for item in alias.__type_params__]
    holder: list[Any] = []
    return create_type_alias, (*arguments, holder), (holder, value), None, None, set_alias_value


def _reduce_forward_reference(reference: Any) -> Any:
    """Omit the namespaces that it holds."""
    if sys.version_info < (3, 14) or type(reference) is not typing.ForwardRef:
        return NotImplemented
    return typing.ForwardRef, (reference.__forward_arg__,)


_REDUCERS: dict[type, Callable[[Any], Any]] = {
    types.CodeType: _reduce_code,
    CACHED_FUNCTION_TYPE: _reduce_cached_function,
    functools.cached_property: _reduce_cached_property,
}
# For the types of packages that may not be imported.
_REDUCERS_BY_TYPE_NAME: dict[str, Callable[[Any], Any]] = {
    **dict.fromkeys(_PROCESS_SINGLETONS, _reduce_process_singleton),
    "ForwardRef": _reduce_forward_reference,
    "TypeAliasType": _reduce_type_alias,
}


def find_named_reducer(cls: type) -> Reducer | None:
    adapter = get_adapter(cls.__module__)
    return _REDUCERS_BY_TYPE_NAME.get(cls.__name__) or adapter.reducers_0_4.get(cls.__name__)
