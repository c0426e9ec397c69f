"""Decides which of the reader's own classes may have instances in another user's value."""

import abc
import enum
import functools
import sys
import typing
from typing import Any

from caravel.serialization.modules.locations import USER_KINDS, get_module_kind, get_namespace
from caravel.serialization.pickling.instances import PICKLING_METHOD_NAMES
from caravel.serialization.restricted.placeholders import GuardedGlobal
from caravel.serialization.user_classes.class_structures import find_local_class

# Each of these could act on another user's data, during a load or at the release of an instance.
_HOOK_NAMES = PICKLING_METHOD_NAMES | {"__call__", "__del__", "__new__"}
_EMPTY_BASES = object, tuple, abc.ABC, typing.Generic


def find_imported_global(module_name: str, qualified_name: str) -> Any:
    """Return None instead of importing a module, or calling a descriptor."""
    first_name, *names = qualified_name.split(".")
    value = get_namespace(sys.modules.get(module_name)).get(first_name)
    return functools.reduce(
        lambda owner, name: vars(owner).get(name) if isinstance(owner, type) else None, names, value
    )


def find_token_class(token: str) -> Any:
    """Return this process's class of `token`, in the form of `guard_class`."""
    module_name, _, qualified_name = token.rsplit("-", 2)[0].partition(":")
    cls = find_imported_global(module_name, qualified_name) or find_local_class(token)
    return guard_class(cls)


def guard_class(cls: Any) -> Any:
    """Return `cls` if any call of it is safe, a placeholder if it holds only data, or None."""
    if not isinstance(cls, type):
        return None
    if issubclass(cls, enum.Enum):
        return cls if cls.__members__ and not any(map(callable, cls)) else None
    bases = [base for base in cls.__mro__ if not _is_plain_base(base)]
    if not all(get_module_kind(base.__module__) in USER_KINDS for base in bases):
        return None
    names = {name for base in bases for name, item in vars(base).items() if not _is_generated(item)}
    if not names.isdisjoint(_HOOK_NAMES):
        return None
    if issubclass(cls, tuple | BaseException) and "__init__" not in names and type(cls) is type:
        return cls
    return GuardedGlobal(cls.__qualname__, cls, has_instances=True)


def _is_plain_base(cls: type) -> bool:
    if cls in _EMPTY_BASES or (issubclass(cls, BaseException) and cls.__module__ == "builtins"):
        return True
    constructor = getattr(vars(cls).get("__new__"), "__func__", None)
    is_named_tuple = str(getattr(constructor, "__module__", "")).startswith("namedtuple_")
    return is_named_tuple and vars(cls).keys().isdisjoint({"__call__", "__del__", "__init__"})


def _is_generated(method: object) -> bool:
    """`dataclasses` and `attrs` add these to a class with slots."""
    name = getattr(method, "__name__", None) if callable(method) else None
    return name in (
        "_dataclass_getstate",
        "_dataclass_setstate",
        "slots_getstate",
        "slots_setstate",
    )
