"""Tells which objects must load as one object wherever a value holds them."""

import enum
import functools
import types

from caravel.serialization.adapters.registry import has_trait
from caravel.serialization.pickling.reducers import get_global_name
from caravel.serialization.task_state.snapshot import is_skipped_type
from caravel.serialization.user_classes.classes import has_base_class, is_frozen_dataclass

_IMMUTABLE_BASE_CLASSES = (
    *(tuple, frozenset, slice, enum.Enum, types.ModuleType),
    *(types.FunctionType, types.BuiltinFunctionType, types.MethodType),
)


def is_mutable(value: object) -> bool:
    """A function of any type that is pickled by its name loads as one object anyway."""
    cls: type = type(value)
    return _is_mutable_type(cls) and not (callable(value) and get_global_name(value))


@functools.lru_cache(1024)
def _is_mutable_type(cls: type) -> bool:
    return not (
        is_frozen_dataclass(cls)
        or is_skipped_type(cls)
        or issubclass(cls, _IMMUTABLE_BASE_CLASSES)
        or has_base_class(cls, frozenset({("fractions", "Fraction")}))
        or has_trait(cls, "immutable")
    )
