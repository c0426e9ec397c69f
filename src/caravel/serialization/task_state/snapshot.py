"""Detects changes to the objects that loaded code holds. See journal/task-state.md."""

import builtins
import collections
import copyreg
import functools
import gc
import itertools
import operator
import sys
import types
from collections.abc import Collection, Iterable
from typing import Any

from caravel.protocol.identifiers import compute_digest
from caravel.serialization.canonical import SCALAR_TYPES
from caravel.serialization.classes import has_base_class
from caravel.serialization.reducers import CACHED_FUNCTION_TYPE, is_importable, is_process_singleton

_SKIPPED_TYPES = SCALAR_TYPES | {
    *(range, types.EllipsisType, types.CodeType, types.ModuleType, types.GenericAlias),
    *(types.UnionType, types.GetSetDescriptorType, types.MemberDescriptorType),
    *(types.MethodDescriptorType, types.WrapperDescriptorType),
}
# By package and name, the base classes of objects that are immutable or belong to the process.
_SKIPPED_BASE_CLASSES = frozenset(
    {("datetime", name) for name in ("date", "time", "timedelta", "tzinfo")}
    | {("numpy", name) for name in ("dtype", "number", "bool", "datetime64", "ufunc")}
    | {("typing", name) for name in ("_Final", "TypeVar", "ParamSpec", "TypeAliasType")}
    | {("pathlib", "PurePath"), ("re", "Pattern"), ("decimal", "Decimal"), ("_struct", "Struct")}
    | {("logging", "Logger"), ("os", "_Environ"), ("_abc", "_abc_data")}
    | {("_collections", "_tuplegetter"), ("collections", "_tuplegetter"), ("builtins", "sentinel")}
)
# The native types whose whole mutable state is their references to other objects.
_TRAVERSABLE_TYPES = SCALAR_TYPES | {
    *(object, tuple, list, dict, set, frozenset, slice, property, staticmethod, classmethod),
    *(collections.OrderedDict, collections.defaultdict, collections.deque, functools.partial),
    *(types.CellType, types.MethodType, types.BuiltinFunctionType),
    *(types.SimpleNamespace, types.MappingProxyType),
    getattr(builtins, "frozendict", dict),  # Added in Python 3.15.
}
_HEAP_TYPE_FLAG = 1 << 9
_NATIVE_TYPE_FLAGS = 1 << 7 | 1 << 8  # Py_TPFLAGS_DISALLOW_INSTANTIATION and _IMMUTABLETYPE.
_IMPORT_ATTRIBUTE_NAMES = ("__builtins__", "__spec__", "__loader__", "__path__")


class StateSnapshot:
    """The state of `roots`, of `modules` and of all that they refer to, except other modules.

    State that cannot be compared counts as changed: that of other native types, and arrays with
    more than `max_array_size` bytes in total.
    """

    def __init__(
        self, roots: Iterable[object], modules: Collection[types.ModuleType], max_array_size: int
    ) -> None:
        self.cached_functions: list[Any] = []  # Their caches are not part of the snapshot.
        self._objects: list[object] = []
        self._dicts: list[dict[Any, Any]] = []
        self._containers: list[Collection[object]] = []
        self._arrays: list[Any] = []
        try:
            self._is_valid = (
                self._add_objects(list(roots), modules)
                and sum(array.nbytes for array in self._arrays) <= max_array_size
            )
        except Exception:  # A proxy's attribute access may raise anything.
            self._is_valid = False
        if self._is_valid:
            self._dicts = list(filter(None, self._dicts))  # The length covers an empty one.
            self._lengths = list(map(len, self._containers))
            self._references = self._list_references()
            self._fingerprints = list(map(compute_array_fingerprint, self._arrays))

    def is_current(self) -> bool:
        """Return whether the state is unchanged, now and at each earlier call."""
        if self._is_valid:
            references = self._list_references()
            self._is_valid = (
                len(references) == len(self._references)
                and all(map(operator.is_, references, self._references))
                and list(map(len, self._containers)) == self._lengths
            )
        if self._is_valid and self._arrays:
            self._is_valid = (
                list(map(compute_array_fingerprint, self._arrays)) == self._fingerprints
            )
        return self._is_valid

    def _list_references(self) -> list[object]:
        references = gc.get_referents(*self._objects)
        for keys in self._dicts:  # `get_referents` omits string keys.
            references += keys
        return references

    def _add_objects(self, pending: list[Any], modules: Collection[types.ModuleType]) -> bool:
        """Return False if some state cannot be compared."""
        root_ids = set(map(id, pending))
        module_names = set()
        visited_ids: set[int] = set()
        for namespace in map(vars, modules):
            module_names.add(namespace["__name__"])
            pending.append(namespace)
        for value in pending:
            value_type = type(value)
            if value_type in _SKIPPED_TYPES or id(value) in visited_ids:
                continue
            visited_ids.add(id(value))
            if value_type is dict:
                if "__builtins__" in value or "__loader__" in value:
                    visited_ids.update(map(id, map(value.get, _IMPORT_ATTRIBUTE_NAMES)))
                self._objects.append(value)
                self._containers.append(value)
                self._dicts.append(value)
                pending += itertools.chain(value, value.values())
            elif issubclass(value_type, type):
                if id(value) in root_ids or value.__module__ in module_names:
                    # Pickling the first instance would otherwise add `__slotnames__` to the class.
                    copyreg._slotnames(value)  # type: ignore[attr-defined]
                    pending += [*gc.get_referents(vars(value)), *value.__bases__]
            elif (
                callable(value)
                and getattr(value, "__module__", None) not in module_names
                and is_importable(value)
            ):
                continue
            elif value_type is types.FunctionType:
                self._objects.append(value)
                pending += value.__defaults__, value.__kwdefaults__, value.__closure__, vars(value)
                module = sys.modules.get(value.__globals__.get("__name__"))
                if module is None or vars(module) is not value.__globals__:
                    pending.append(value.__globals__)
            elif not self._add_instance(value, pending):
                return False
        return True

    def _add_instance(self, value: Any, pending: list[Any]) -> bool:
        bases = type(value).__mro__
        if type(value) is CACHED_FUNCTION_TYPE:
            self.cached_functions.append(value)
            pending.append(vars(value))
        elif is_plain_array(value):
            self._arrays.append(value)
        elif not is_process_singleton(value) and not has_base_class(
            type(value), _SKIPPED_BASE_CLASSES
        ):
            if any(map(_is_native_class, set(bases) - _TRAVERSABLE_TYPES)):
                return False
            if type(value).__dictoffset__:
                pending.append(object.__getattribute__(value, "__dict__"))  # It is created lazily.
            if dict in bases:
                self._dicts.append(value)
            if isinstance(value, dict | list | set | collections.deque):
                self._containers.append(value)
            self._objects.append(value)
            pending += gc.get_referents(value)
        return True


def is_plain_array(value: Any) -> bool:
    numpy = sys.modules.get("numpy")
    return numpy is not None and type(value) is numpy.ndarray and not value.dtype.hasobject


def compute_array_fingerprint(array: Any) -> object:
    digest = compute_digest(array.ravel("A").view("u1").data) if array.nbytes else None
    return digest, array.shape, array.strides, array.dtype, array.flags.writeable


def _is_native_class(cls: type) -> bool:
    return (
        cls.__flags__ & (_HEAP_TYPE_FLAG | _NATIVE_TYPE_FLAGS) != _HEAP_TYPE_FLAG
        or getattr(vars(cls).get("__new__"), "__self__", None) is cls
    )
