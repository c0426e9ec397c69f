"""Keeps what an object shares although its own pickling methods copy, consume or omit it.

Stored pickles call `set_shared_state` and `set_linked_state` by name.
"""

import copyreg
import dis
import functools
import gc
import itertools
import sys
import types
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind
from caravel.serialization.pickling.instances import set_raw_attributes
from caravel.serialization.pickling.optional_attributes import is_picklable
from caravel.serialization.user_classes.classes import get_package_name, is_copied_class

_CONTAINER_TYPES = frozenset({dict, list, set, tuple})
_MUTABLE_TYPES = _CONTAINER_TYPES - {tuple}
_SCALAR_TYPES = frozenset({type(None), bool, bytes, float, int, str})
_VALUE_MODULE_NAMES = frozenset({"datetime", "decimal", "fractions", "pathlib"})
_LOCK_TYPE_NAMES = frozenset({"Condition", "RLock", "lock"})
_MAX_COMPARED_DEPTH = 8
_ORIGINALS_KEY = "caravel.originals"  # In a state, the attributes of which it has copies.


def reduce_custom_state(value: Any) -> Any:
    """Return `NotImplemented` unless the pickle of a user's class copies or omits attributes."""
    cls: Any = type(value)
    set_state = getattr(cls, "__setstate__", None)
    if not (_is_user_method(cls.__getstate__) or _is_user_method(set_state)):
        return _reduce_value_subclass(value) if omits_attributes(cls) else NotImplemented
    has_own_reduction = any(
        getattr(cls, name) is not getattr(object, name) for name in ("__reduce__", "__reduce_ex__")
    )
    if has_own_reduction or not cls.__dictoffset__ or cls in copyreg.dispatch_table:
        return NotImplemented
    constructor, arguments, state, *items = value.__reduce_ex__(2)
    attributes = object.__getattribute__(value, "__dict__")
    if type(state) is not dict:
        return constructor, arguments, state, *items
    if any(item is state for item in attributes.values()):
        return constructor, arguments, state, *items, set_state and set_shared_state
    if state is attributes:
        return constructor, arguments, state, *items, set_state and set_linked_state
    if _uses_lock(cls, attributes):  # Another thread may change the originals.
        return constructor, arguments, state, *items
    # `__setstate__` may keep references to nested copies, so those cannot be replaced afterwards.
    max_depth = _MAX_COMPARED_DEPTH if set_state is None else 1
    originals = {
        name: attributes[name]
        for name, item in state.items()
        if type(item) in _MUTABLE_TYPES and _is_copy(item, attributes.get(name), max_depth)
    }
    if set_state is None or not originals:
        # The original stands in for its copy, so it loads as one object with its other holders'.
        return constructor, arguments, state | originals, *items
    return constructor, arguments, state | {_ORIGINALS_KEY: originals}, *items, set_linked_state


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def omits_attributes(cls: type) -> bool:
    """Return whether `cls` is the user's, and inherits a pickle that has only a value."""
    is_user_class = get_module_kind(cls.__module__) in USER_KINDS or is_copied_class(cls)
    if not is_user_class or cls in copyreg.dispatch_table:
        return False
    owners = (item for item in cls.__mro__ if vars(item).keys() & {"__reduce__", "__reduce_ex__"})
    return get_package_name(next(owners)) in _VALUE_MODULE_NAMES


def _reduce_value_subclass(value: Any) -> Any:
    """The constructor may create an unpicklable attribute again, so that one stays omitted."""
    cls: type = type(value)
    library_classes = (
        item for item in cls.__mro__ if get_package_name(item) in _VALUE_MODULE_NAMES
    )
    library_names = set[str]().union(*map(vars, library_classes))
    state: Any = object.__getstate__(value)
    all_attributes = {**(state[0] or {}), **state[1]} if type(state) is tuple else state or {}
    attributes = {
        name: item
        for name, item in all_attributes.items()
        if name not in library_names and (type(item) in _SCALAR_TYPES or is_picklable(item))
    }
    if not attributes or len(reduction := value.__reduce_ex__(4)) != 2:
        return NotImplemented
    return *reduction, attributes, None, None, set_raw_attributes


def _uses_lock(cls: type, attributes: dict[str, Any]) -> bool:
    has_lock = any(type(item).__name__ in _LOCK_TYPE_NAMES for item in attributes.values())
    return has_lock or _enters_context(cls)


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _enters_context(cls: type) -> bool:
    """Search `__getstate__`, and the methods, properties and user's functions that it names."""
    functions = _list_methods(cls, "__getstate__")
    for function in functions:
        code = function.__code__
        has_with = any(item.opname == "WITH_EXCEPT_START" for item in dis.get_instructions(code))
        if has_with or "acquire" in code.co_names:
            return True
        callees = [vars(function).get("__wrapped__")]
        if _is_user_method(function):
            for name in code.co_names:
                callees += *_list_methods(cls, name), function.__globals__.get(name)
        for callee in callees:
            is_own = type(callee) is types.FunctionType and _is_user_method(callee)
            if is_own and callee not in functions:
                functions.append(callee)
    return False


def _list_methods(cls: type, name: str) -> list[Any]:
    """Return the function of each definition of `name` in the bases, which `super` can reach."""
    functions = []
    for base in cls.__mro__:
        if type(item := vars(base).get(name)) in (staticmethod, classmethod, property):
            item = getattr(item, "__func__", None) or getattr(item, "fget", None)
        if type(item) is types.FunctionType:
            functions.append(item)
    return functions


def _is_user_method(method: object) -> bool:
    module_name = getattr(method, "__module__", None)
    return module_name is not None and get_module_kind(module_name) in USER_KINDS


def _is_copy(first: Any, second: Any, max_depth: int) -> bool:
    if first is second:
        return True
    if (cls := type(first)) is not type(second) or not max_depth:
        return False
    if cls not in _CONTAINER_TYPES or len(first) != len(second):
        return False
    if cls is set:
        return set(map(id, first)) == set(map(id, second))
    if cls is dict:
        first, second = [*first, *first.values()], [*second, *second.values()]
    return all(map(_is_copy, first, second, itertools.repeat(max_depth - 1)))


def set_linked_state(value: Any, state: dict[Any, Any]) -> None:
    """Call `__setstate__`, and then replace each attribute that is a copy with its original.

    `__setstate__` gets the copies of `__getstate__`: it may empty them, and in a reference cycle an
    original is still incomplete.
    """
    if (originals := state.pop(_ORIGINALS_KEY, None)) is None:
        originals = {name: item for name, item in state.items() if type(item) in _MUTABLE_TYPES}
    contents = {name: state[name] for name in originals}
    if copied_names := [name for name in originals if contents[name] is not originals[name]]:
        # The unpickler refers to its own objects, which would count as other holders.
        state = state | {name: contents[name].copy() for name in copied_names}
    value.__setstate__(state)
    del state
    attributes = object.__getattribute__(value, "__dict__")
    own_count = _count_references({"": []}, "")
    for name, original in originals.items():
        is_copy = _is_copy(attributes.get(name), contents[name], 1)
        if is_copy and _count_references(attributes, name) == own_count:
            attributes[name] = original


def _count_references(attributes: dict[str, Any], name: str) -> int:
    return sys.getrefcount(attributes[name])


def set_shared_state(value: Any, state: dict[Any, Any]) -> None:
    """`state` was an attribute, so other objects may hold it. `__setstate__` may empty it."""
    items = state.copy()
    value.__setstate__(state)
    attributes = object.__getattribute__(value, "__dict__")
    if not any(item is state for item in (attributes, *gc.get_referents(attributes))):
        state.clear()
        state.update(items)


keep_stored_names(__name__)
