"""Detects changes to the user's own data, which no read modifies."""

import collections
import enum
import functools
import itertools
import types
from collections.abc import Collection, Iterable
from typing import Any

from caravel.serialization.adapters.registry import list_base_adapters
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind
from caravel.serialization.pickling.canonical import SCALAR_TYPES
from caravel.serialization.pickling.reducers import CACHED_FUNCTION_TYPE
from caravel.serialization.task_state.buffers import is_array
from caravel.serialization.task_state.class_state import is_user_function
from caravel.serialization.task_state.references import is_plain_class
from caravel.serialization.task_state.snapshot import (
    Lookup,
    StateSnapshot,
    get_instance_dict,
    is_skipped_type,
    list_slots,
    read_slot,
)

_CONTAINER_TYPES = frozenset(
    {dict, list, set, tuple, frozenset, bytearray, functools.partial, staticmethod, classmethod}
    | {collections.OrderedDict, collections.defaultdict, collections.deque, collections.Counter}
    | {types.CellType, types.MethodType, types.SimpleNamespace, CACHED_FUNCTION_TYPE}
)
_SEQUENCE_TYPES = tuple, list, set, frozenset, collections.deque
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
        self._empty_properties: list[tuple[object, str]] = []  # A read fills a cached property.
        super().__init__(roots, lookups, (), skipped_ids)

    def has_filled_properties(self, result: object) -> bool:
        """Return whether `result` holds an object whose cached property has a new mutable value."""
        owner_ids = {
            id(owner)
            for owner, name in self._empty_properties
            if type((get_instance_dict(owner) or {}).get(name)) not in SCALAR_TYPES
        }
        return bool(owner_ids) and not owner_ids.isdisjoint(DataSnapshot([result]).mutable_ids)

    def _add_object(self, value: Any) -> list[Any]:
        cls: Any = type(value)
        if cls in _CONTAINER_TYPES or (is_array(value) and value.dtype.kind not in "OT"):
            return super()._add_object(value)
        if cls is types.FunctionType:
            return super()._add_object(value) if is_user_function(value) else []
        if issubclass(cls, _IGNORED_TYPES) or is_skipped_type(cls):
            return []
        if not _is_user_class(cls):
            self.library_objects.append(value)
            return []
        lazy_names = _find_lazy_names(cls).difference(get_instance_dict(value) or ())
        if (is_plain := is_plain_class(cls)) and not lazy_names:
            return super()._add_object(value)
        self._empty_properties += [(value, name) for name in lazy_names]
        self.mutable_ids.add(id(value))
        self.library_objects += [] if is_plain else [value]
        has_library_base = any(not _is_user_class(item) for item in cls.__mro__[:-1])

        def list_attributes() -> list[object]:
            """The private attributes of a library's base class may be caches."""
            items = [
                (name, item)
                for name, item in list((get_instance_dict(value) or {}).items())
                if name not in lazy_names
                and (is_plain or not (has_library_base and str(name).startswith("_")))
            ]
            slots = [read_slot(item, value) for item in list_slots(cls)]
            return [*itertools.chain(*items), *slots, *_list_items(value)]

        self._table_items.append(attributes := list_attributes())  # Keeps each `id` in use.
        self.add_fingerprint(lambda: list(map(id, list_attributes())))
        return attributes


def _list_items(value: Any) -> list[object]:
    """Return the content of a subclass of a built-in container, without calling its methods."""
    if issubclass(type(value), dict):
        return [*dict.keys(value), *dict.values(value)]
    base: Any = next((item for item in _SEQUENCE_TYPES if issubclass(type(value), item)), None)
    return list(base.__iter__(value)) if base else []


def _is_user_class(cls: type) -> bool:
    return get_module_kind(cls.__module__) in USER_KINDS


@functools.lru_cache(1024)
def _find_lazy_names(cls: type) -> frozenset[str]:
    """Return the names of the cached properties, and of the flags that a library's read stores."""
    return frozenset(
        name
        for base in cls.__mro__
        for name, item in vars(base).items()
        if issubclass(type(item), functools.cached_property)
    ).union(*(item.cache_attributes.get(name, ()) for item, name in list_base_adapters(cls)))
