"""Copies an enum without calling its `__new__` and `__init__`, whose arguments are lost."""

import datetime
import decimal
import enum
from typing import Any

from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.user_classes.classes import find_library_metaclass, is_native_class

_SCALAR_BASES = bytes, complex, float, int, str, tuple
_REDUCIBLE_BASES = datetime.date, datetime.datetime, datetime.timedelta, decimal.Decimal, frozenset

MemberRow = tuple[str, object, tuple[Any, ...]]
"""A member's name, its `_value_`, and the arguments of its native base class."""


def list_member_rows(cls: Any) -> list[MemberRow] | None:
    """Return None if only the mixin's own constructor can create the members."""
    base = _find_native_base(cls)
    if base not in (object, *_SCALAR_BASES, *_REDUCIBLE_BASES) or any(
        vars(item).get("__slots__") for item in cls.__mro__
    ):
        return None
    members = cls.__members__.items()
    return [(name, member._value_, _get_arguments(base, member)) for name, member in members]


def needs_lookup_by_name(member: Any) -> bool:
    """Return whether pickle's call of the class with a copy of the value may not give `member`."""
    cls: Any = type(member)
    if cls._member_map_.get(member._name_) is not member:
        return False
    has_own_call = (
        type(cls).__call__ is not find_library_metaclass(type(cls), enum.EnumType).__call__
    )
    return has_own_call or _differs_from_copy(member._value_, set())


def _differs_from_copy(value: Any, visited_ids: set[int]) -> bool:
    """Return whether `value` is or holds a NaN, an array, or an object that equals only itself."""
    cls: Any = type(value)
    if value is None or issubclass(cls, type | enum.Enum) or id(value) in visited_ids:
        return False
    visited_ids.add(id(value))
    if issubclass(cls, float | complex | decimal.Decimal):
        return "nan" in str(value).lower()
    if cls.__eq__ is object.__eq__ or hasattr(cls, "__array__"):
        return True
    parts = list(getattr(value, "__dict__", {}).values())
    if issubclass(cls, tuple | list | set | frozenset | dict):
        parts += [*value, *value.values()] if issubclass(cls, dict) else value
    return any(_differs_from_copy(item, visited_ids) for item in parts)


def _find_native_base(cls: type) -> Any:
    return next(filter(is_native_class, cls.__mro__))


def _get_arguments(base: Any, member: object) -> tuple[Any, ...]:
    if base is frozenset:
        return (frozenset(frozenset.__iter__(member)),)  # type: ignore[arg-type]
    if base in _REDUCIBLE_BASES:
        return tuple(base.__reduce__(member)[1])
    return () if base is object else tuple(base.__getnewargs__(member))


def create_enum(
    bases: tuple[type, ...],
    name: str,
    qualified_name: str,
    rows: list[MemberRow],
    module: str,
    metaclass: Any = None,
) -> type:
    """Return an enum with members, and without other attributes. Stored pickles call this."""
    pending_rows = iter(rows)

    def create_member(cls: type, *_: object) -> object:
        value, arguments = next(pending_rows)[1:]
        member = _find_native_base(cls).__new__(cls, *arguments)
        object.__setattr__(member, "_value_", value)
        return member

    metaclass = metaclass or type(bases[-1])
    namespace = find_library_metaclass(metaclass, enum.EnumType).__prepare__(name, bases)
    if rows:
        namespace["__new__"], namespace["__init__"] = create_member, lambda *_: None
    is_flag = issubclass(bases[-1], enum.Flag)
    for index, (member_name, value, _) in enumerate(rows):
        namespace[member_name] = value if is_flag else index
    # The `__new__` of the user's metaclass has already run.
    cls: type = find_library_metaclass(metaclass).__new__(metaclass, name, bases, namespace)
    cls.__module__, cls.__qualname__ = module, qualified_name
    for hook_name in ("__init__", "__new_member__", "_new_member_") if rows else ():
        if hook_name in vars(cls):
            type.__delattr__(cls, hook_name)
    return cls


keep_stored_names(__name__)
