"""Detects changes to the user's own data, which no read modifies."""

import collections
import enum
import functools
import itertools
import types
from collections.abc import Collection, Iterable
from typing import Any

from caravel.serialization.reducers import CACHED_FUNCTION_TYPE
from caravel.serialization.task_state.buffers import is_array
from caravel.serialization.task_state.class_state import is_user_function
from caravel.serialization.task_state.references import is_plain_user_class
from caravel.serialization.task_state.snapshot import Lookup, StateSnapshot, is_skipped_type

_CONTAINER_TYPES = frozenset(
    {dict, list, set, tuple, frozenset, bytearray, functools.partial, staticmethod, classmethod}
    | {collections.OrderedDict, collections.defaultdict, collections.deque, collections.Counter}
    | {types.CellType, types.MethodType, types.SimpleNamespace, CACHED_FUNCTION_TYPE}
)
_IGNORED_TYPES = enum.Enum, types.ModuleType, types.BuiltinFunctionType, property


class DataSnapshot(StateSnapshot):
    """Covers containers, numeric arrays, and the user's functions and instances.

    It enters no object of a library, since a read may fill that object's caches.
    """

    def __init__(
        self,
        roots: Iterable[object],
        lookups: Iterable[Lookup] = (),
        skipped_ids: Collection[int] = (),
    ) -> None:
        self.library_objects: list[object] = []
        super().__init__(roots, lookups, (), skipped_ids)

    def _add_object(self, value: Any) -> list[Any]:
        cls: Any = type(value)
        if cls in _CONTAINER_TYPES or (is_array(value) and value.dtype.kind not in "OT"):
            return super()._add_object(value)
        if cls is types.FunctionType:
            return super()._add_object(value) if is_user_function(value) else []
        if issubclass(cls, _IGNORED_TYPES) or is_skipped_type(cls):
            return []
        if (lazy_names := _find_lazy_names(cls)) is None:
            self.library_objects.append(value)
            return []
        if not lazy_names:
            return super()._add_object(value)

        def list_attributes() -> list[object]:
            items = list(object.__getattribute__(value, "__dict__").items())
            return list(itertools.chain(*(item for item in items if item[0] not in lazy_names)))

        self._table_items.append(attributes := list_attributes())  # Keeps each `id` in use.
        self.add_fingerprint(lambda: list(map(id, list_attributes())))
        return attributes


@functools.lru_cache(1024)
def _find_lazy_names(cls: type) -> frozenset[str] | None:
    """Return the names of the cached properties, or None unless `cls` is a plain user's class."""
    if not is_plain_user_class(cls):
        return None
    return frozenset(
        name
        for base in cls.__mro__
        for name, item in vars(base).items()
        if issubclass(type(item), functools.cached_property)
    )
