"""Reducers for parts of a script that cloudpickle refuses or changes."""

import contextvars
import enum
import functools
import operator
import os
import pkgutil
import sys
import types
import weakref
from collections.abc import Callable
from typing import Any

import cloudpickle

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.adapters.interface import Reducer
from caravel.serialization.adapters.registry import describe_class, get_adapter
from caravel.serialization.modules.locations import (
    SCRIPT_NAMES,
    USER_KINDS,
    ModuleKind,
    get_module_kind,
)
from caravel.serialization.pickling.annotations import ANNOTATION_REDUCERS
from caravel.serialization.pickling.container_views import CONTAINER_REDUCERS
from caravel.serialization.pickling.foreign_code import create_refusing_code, foreign_version
from caravel.serialization.pickling.native_callables import NATIVE_CALLABLE_REDUCERS
from caravel.serialization.user_classes.classes import find_library_metaclass
from caravel.serialization.user_classes.enum_classes import create_enum, list_member_rows

# By type name, the objects of which each process has its own. `from random import random` and
# `scipy.stats.norm` hold a global generator, and every copy of it would draw the same numbers.
_PROCESS_SINGLETONS = {
    "Random": "random:random.__self__",
    "RandomState": "numpy.random:rand.__self__",
    "_MISSING_TYPE": "dataclasses:MISSING",
}
_DISPATCH_NAMES = "register", "dispatch", "registry", "_clear_cache"
# Creates each `functools.cache` function that is loaded, from its function and parameters.
cached_function_hook = contextvars.ContextVar[Callable[[Any, Any], Any]]("cached_function_hook")
_MAX_WRAPPER_DEPTH = 8
# Wrappers that the user's code has assigned in place of the installed functions under them.
assigned_wrappers = weakref.WeakSet[Any]()


def _find_singleton_name(cls: type) -> str | None:
    adapter = get_adapter(cls.__module__)
    return _PROCESS_SINGLETONS.get(cls.__name__) or adapter.singletons.get(cls.__name__)


def reduce_process_singleton(value: object) -> Any:
    """Reduce the process's own instance to its name. Other instances are copied as usual."""
    if (name := _find_singleton_name(type(value))) is None:
        return NotImplemented
    module_name, _, attribute_path = name.partition(":")
    module = sys.modules.get(module_name)
    if module is None or operator.attrgetter(attribute_path)(module) is not value:
        return NotImplemented
    return pkgutil.resolve_name, (name,)


def is_process_singleton(value: object) -> bool:
    cls: type = type(value)
    return reduce_process_singleton in list_reducers(cls, False) and (
        reduce_process_singleton(value) is not NotImplemented
    )


def _reduce_bytes_environ(value: object) -> Any:
    """A copy would have every variable of this process, also the private ones."""
    is_own = value is getattr(os, "environb", None)  # Windows has none.
    return (pkgutil.resolve_name, ("os:environb",)) if is_own else NotImplemented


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
    if (rows := list_member_rows(cls)) is not None:
        constructor, arguments = create_enum, (bases, name, qualified_name, rows, cls.__module__)
    if type(cls) is not type(bases[-1]):
        state[0]["__class__"] = type(cls)
        arguments += () if rows is None else (type(cls),)
    state = set_state, state, attributes, *_list_value_aliases(cls)
    return constructor, arguments, state, None, None, _set_enum_state


def _list_value_aliases(cls: type[enum.Enum]) -> list[tuple[object, str]]:
    """Return the further values that select a member, each with that member's name."""
    return [
        (value, member._name_)
        for value, member in cls._value2member_map_.items()
        if value is not member._value_
        and cls.__members__.get(member._name_) is member
        and not (issubclass(cls, enum.Flag) and isinstance(value, int))  # A cache of lookups.
    ]


def _set_enum_state(cls: type[enum.Enum], state: tuple[Any, ...]) -> None:
    set_state, (namespace, slot_state), attributes, *value_aliases = state
    non_members = {name: item for name, item in namespace.items() if name not in attributes}
    metaclass = non_members.pop("__class__", type(cls))
    # The hooks of the user's metaclass may refuse these assignments.
    type.__setattr__(cls, "__class__", find_library_metaclass(metaclass, enum.EnumType))
    set_state(cls, (non_members, slot_state))
    type.__setattr__(cls, "__class__", metaclass)
    for name, member in cls.__members__.items():
        vars(member).update(attributes[name])
    cls._value2member_map_.update({value: cls._member_map_[name] for value, name in value_aliases})


def reduce_single_dispatch(function: Any) -> tuple[Any, ...]:
    """Omit the dispatch cache, which holds weak references."""
    state = dict(function.registry), collect_wrapper_attributes(function, _DISPATCH_NAMES)
    return functools.singledispatch, (function.__wrapped__,), state, None, None, _fill_dispatcher


def collect_wrapper_attributes(wrapper: Any, own_names: tuple[str, ...]) -> dict[str, Any]:
    """Return those that the decorator, which assigns `own_names`, would not assign again."""
    # `update_wrapper` also copies the dict of a class, whose descriptors `getattr` would bind.
    copied_items = getattr(wrapper.__wrapped__, "__dict__", {})
    return {
        name: value
        for name, value in vars(wrapper).items()
        if name not in ("__wrapped__", "__annotate__", *own_names)
        and getattr(wrapper.__wrapped__, name, vars) is not value
        and copied_items.get(name, vars) is not value
    }


def _fill_dispatcher(function: Any, state: tuple[dict[Any, Any], dict[str, Any]]) -> None:
    _register_types(function, state[0])
    vars(function).update(state[1])


def _register_types(function: Any, registry: dict[type, Callable[..., Any]]) -> None:
    for cls, implementation in registry.items():
        function.register(cls, implementation)


def reduce_cell(cell: types.CellType) -> Any:
    """Unlike cloudpickle's, this reduction lets closures share a variable."""
    try:
        return types.CellType, (), (None, {"cell_contents": cell.cell_contents})
    except ValueError:
        return types.CellType, ()


def reduce_code(code: types.CodeType) -> tuple[Any, ...]:
    """Keep the file name for tracebacks. cloudpickle 3.1.3 replaces it with a constant."""
    _, arguments = cloudpickle.Pickler.dispatch_table[types.CodeType](code)
    return _create_code, (code.co_filename, *arguments)


def _create_code(file_name: str, *arguments: Any) -> types.CodeType:
    if foreign_version.get():
        qualified_name, free_names = arguments[12], arguments[16]
        return create_refusing_code(qualified_name, len(free_names))
    return types.CodeType(*arguments).replace(co_filename=file_name)


def _reduce_cached_function(function: Any) -> Any:
    """Pickle would name the function, also if workers cannot import that name."""
    is_importable = get_global_name(function) and function.__module__ not in SCRIPT_NAMES
    return NotImplemented if is_importable else reduce_empty_cache(function)


def reduce_empty_cache(function: Any) -> Any:
    arguments = function.__wrapped__, function.cache_parameters()
    return _create_cached_function, arguments, collect_cache_attributes(function) or None


def collect_cache_attributes(function: Any) -> dict[str, Any]:
    return collect_wrapper_attributes(function, ("cache_parameters",))


def _create_cached_function(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    hook = cached_function_hook.get(None)
    return hook(function, parameters) if hook else functools.lru_cache(**parameters)(function)


def find_resolving_name(definition: Any) -> tuple[str, str] | None:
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


def get_global_name(definition: Any) -> tuple[str, str] | None:
    """Like `find_resolving_name`, but other processes must resolve that name to it too."""
    name = find_resolving_name(definition)
    return None if name is None or _is_user_wrapper(definition, name[0]) else name


def _is_user_wrapper(definition: Any, module_name: str) -> bool:
    """`functools.wraps` gives the user's patch the name of the installed function under it."""
    if issubclass(type(definition), type) or get_module_kind(module_name) in USER_KINDS:
        return False
    if type(definition) in (types.FunctionType, CACHED_FUNCTION_TYPE) and (
        definition in assigned_wrappers
    ):
        return True
    for _ in range(_MAX_WRAPPER_DEPTH):
        cls = type(definition)
        is_function = cls is types.FunctionType
        owner_name = definition.__globals__.get("__name__") if is_function else cls.__module__
        if get_module_kind(owner_name) in USER_KINDS:
            return True
        if not (is_function or cls is CACHED_FUNCTION_TYPE):
            return False
        definition = vars(definition).get("__wrapped__")
    return False


def is_installed(definition: Any) -> bool:
    """Return whether workers can import `definition` from an installed package."""
    name = get_global_name(definition)
    return name is not None and get_module_kind(name[0]) is ModuleKind.INSTALLED


def reduce_cached_property(descriptor: Any) -> tuple[Any, ...]:
    """Omit the lock that the descriptor has in Python 3.11."""
    return functools.cached_property, (descriptor.func,), {"attrname": descriptor.attrname}


SINGLE_DISPATCH_CODE: types.CodeType = functools.singledispatch(abs).__code__  # type: ignore[attr-defined]
CACHED_FUNCTION_TYPE: type = type(functools.cache(abs))
_REDUCERS: dict[type, Callable[[Any], Any]] = {
    **CONTAINER_REDUCERS,
    types.CellType: reduce_cell,
    types.CodeType: reduce_code,
    CACHED_FUNCTION_TYPE: _reduce_cached_function,
    functools.cached_property: reduce_cached_property,
    # From Python 3.14 on, its `__new__` requires the function.
    functools.partialmethod: lambda value: (functools.partialmethod, (value.func,), vars(value)),
}
# For the types of modules that may not be imported.
_REDUCERS_BY_TYPE_NAME: dict[str, Callable[[Any], Any]] = {
    **NATIVE_CALLABLE_REDUCERS,
    **ANNOTATION_REDUCERS,
    **dict.fromkeys(["_Environ", "_ObservedBytesEnviron"], _reduce_bytes_environ),
}


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def list_reducers(cls: Any, is_output: bool) -> tuple[Reducer, ...]:
    """Return those that every pickler tries for an instance of `cls`, in their order."""
    support = describe_class(cls)
    reducer = _REDUCERS.get(cls) or _REDUCERS_BY_TYPE_NAME.get(cls.__name__)
    if reducer is None and _find_singleton_name(cls):
        reducer = reduce_process_singleton
    library_reducers = support.output_reducers if is_output else support.reducers
    return (reducer, *library_reducers) if reducer else library_reducers


keep_stored_names(__name__)
