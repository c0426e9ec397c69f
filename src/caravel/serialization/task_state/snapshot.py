"""Detects changes to an object graph without serializing it. See journal/change-detection.md."""

import builtins
import collections
import contextvars
import copy
import ctypes
import functools
import gc
import itertools
import operator
import struct
import threading
import types
from collections.abc import Callable, Collection, Iterable, Sized
from typing import Any

from caravel.serialization.adapters.registry import describe_class, get_adapter, has_trait
from caravel.serialization.modules.code_paths import scan_function
from caravel.serialization.modules.locations import (
    USER_KINDS,
    get_module_kind,
    get_namespace,
    get_registered_name,
)
from caravel.serialization.pickling.canonical import SCALAR_TYPES
from caravel.serialization.pickling.native_callables import (
    NATIVE_CALLABLE_REDUCERS,
    is_native_callable,
    list_wrapped_objects,
)
from caravel.serialization.pickling.pickler import Dependency
from caravel.serialization.pickling.reducers import (
    CACHED_FUNCTION_TYPE,
    is_installed,
    is_process_singleton,
)
from caravel.serialization.task_state.buffers import find_memory_owner, get_array_monitor, is_array
from caravel.serialization.task_state.container_pages import (
    ContainerPages,
    find_table_range,
    get_header_range,
    has_own_table,
    view_memory,
)
from caravel.serialization.task_state.live_state import ABSENT
from caravel.serialization.task_state.native_state import PickleMonitor
from caravel.serialization.task_state.state_reducers import has_default_pickling
from caravel.serialization.user_classes.classes import (
    has_base_class,
    is_copied_class,
    is_native_class,
)

_SKIPPED_TYPES = SCALAR_TYPES | {
    *(range, types.EllipsisType, types.CodeType, types.GenericAlias, types.UnionType),
    *(types.GetSetDescriptorType, types.MemberDescriptorType),
    *(types.MethodDescriptorType, types.WrapperDescriptorType),
}
# By package and name, the base classes of objects that are immutable or belong to the process.
_SKIPPED_BASE_CLASSES = frozenset(
    {("datetime", name) for name in ("date", "time", "timedelta", "tzinfo")}
    | {("numpy", name) for name in ("dtype", "number", "bool", "datetime64", "character", "ufunc")}
    | {("typing", name) for name in ("_Final", "TypeVar", "ParamSpec", "TypeAliasType")}
    | {("pathlib", "PurePath"), ("re", "Pattern"), ("decimal", "Decimal"), ("_struct", "Struct")}
    | {("logging", "Logger"), ("os", "_Environ"), ("weakref", "ReferenceType")}
    | {("_thread", "lock"), ("_thread", "RLock"), ("uuid", "UUID")}
    | {("_collections", "_tuplegetter"), ("collections", "_tuplegetter"), ("builtins", "sentinel")}
)
# The native types whose whole mutable state is their references to other objects.
_TRAVERSABLE_TYPES = SCALAR_TYPES | {
    *(object, tuple, list, dict, set, frozenset, slice, property, staticmethod, classmethod),
    *(collections.OrderedDict, collections.defaultdict, collections.deque, functools.partial),
    *(types.CellType, types.MethodType, types.BuiltinFunctionType, threading.local),
    *(types.SimpleNamespace, types.MappingProxyType),
    *(type({}.keys()), type({}.values()), type({}.items())),
    getattr(builtins, "frozendict", dict),  # Added in Python 3.15.
}
_LOCK_TYPES = type(threading.Lock()), type(threading.RLock())
# The user's code acquires the locks that these hold.
_NEUTRAL_TYPES = threading.Condition, types.SimpleNamespace, types.FunctionType
_MIN_TABLE_LENGTH = 32  # The dict of an instance with fewer attributes may share its keys.
_MIN_ROW_COUNT = 256
_ROW_TYPES = frozenset({dict, list, tuple})
_TUPLE_ITEMS_OFFSET = tuple.__basicsize__
# From `fill` to `finger`, the index at which the next `pop` starts its search.
_SET_HEADER_SIZE = 6 * ctypes.sizeof(ctypes.c_void_p)
# Moving this many containers to `ContainerPages` costs about as much as the earlier comparisons.
_MIN_PAGED_CONTAINER_COUNT = 2048
_COMPARISON_COUNT_BEFORE_PAGING = 4
# `PyArrayObject_fields`: `data`, `nd`, `dimensions`, `strides`, `base`, `descr` and `flags`.
_ARRAY_HEADER = struct.Struct("PiPPPPi")

Lookup = tuple[dict[str, Any], str]
"""A namespace and a name, which may be absent from it."""


class UntrackedState:
    """The base class of Caravel's own caches inside the user's objects."""


class Comparison:
    """Recorded state, and the checks that it is unchanged."""

    def __init__(self) -> None:
        self._namespaces: list[dict[str, Any]] = []
        self._names: list[str] = []
        self._objects: list[object] = []
        self._dicts: list[dict[Any, Any]] = []
        self._containers: list[Sized] = []
        self._lengths: list[int] = []
        self._regions: list[Any] = []
        self._region_copies: list[bytes] = []
        self._table_items: list[object] = []  # Keeps the addresses in `_region_copies` in use.
        self._getters: list[Callable[[], object]] = []
        self._fingerprints: list[object] = []
        self._comparison_count = 0
        self.record_references()

    def is_current(self) -> bool:
        if len(self._objects) < _MIN_PAGED_CONTAINER_COUNT:
            return self._compare_state()
        self._comparison_count += 1
        is_due = self._comparison_count == _COMPARISON_COUNT_BEFORE_PAGING
        # The pages may be read only after a change, so the comparison follows their copy.
        paged_copy = self._build_paged_copy() if is_due else None
        if (is_current := self._compare_state()) and paged_copy:
            vars(self).update(vars(paged_copy))
        return is_current

    def _list_paged_containers(self) -> list[Any]:
        return list(filter(has_own_table, self._objects))

    def _build_paged_copy(self) -> "Comparison | None":
        if len(containers := self._list_paged_containers()) < _MIN_PAGED_CONTAINER_COUNT:
            return None
        paged_ids, other = set(map(id, containers)), copy.copy(self)
        other._getters = [ContainerPages(containers).is_current, *self._getters]
        other._fingerprints = [True, *self._fingerprints]
        other._table_items = [*self._table_items, containers, self._references]
        other._objects = [item for item in self._objects if id(item) not in paged_ids]
        other._dicts = [item for item in self._dicts if id(item) not in paged_ids]
        other._containers = [item for item in self._containers if id(item) not in paged_ids]
        other._lengths = list(map(len, other._containers))
        other.record_references()
        return other

    def _compare_state(self) -> bool:
        references = self._list_references()
        return (
            len(references) == len(self._references)
            # Comparing the tuple's items as memory is five times faster than `is` on each.
            and self._addresses.startswith(self._view_items(id(references) + _TUPLE_ITEMS_OFFSET))
            and list(map(len, self._containers)) == self._lengths
            # One call holds the GIL throughout, and stops at a header whose table has moved.
            and (
                not self._regions or all(map(bytes.startswith, self._region_copies, self._regions))
            )
            and (not self._getters or self._has_same_fingerprints())
        )

    def _has_same_fingerprints(self) -> bool:
        """A getter runs only if the earlier ones match: a resized array has freed its memory."""
        for get_fingerprint, recorded in zip(self._getters, self._fingerprints, strict=True):
            if not ((fingerprint := get_fingerprint()) is recorded or fingerprint == recorded):
                return False
        return True

    def build_successor(self) -> "tuple[Comparison, list[Lookup]] | None":
        """If only lookups have changed, return a comparison with their present values, and them."""
        successor = copy.copy(self)
        successor.record_references()
        old, new = self._references, successor._references
        start = len(gc.get_referents(*self._objects))
        indices = list(itertools.compress(itertools.count(-start), map(operator.is_not, old, new)))
        are_lookups = len(old) == len(new) and all(0 <= item < len(self._names) for item in indices)
        if not (indices and are_lookups and successor.is_current()):
            return None
        return successor, [(self._namespaces[index], self._names[index]) for index in indices]

    def record_references(self) -> None:
        self._references = self._list_references()  # Keeps `_addresses` in use.
        self._view_items: Callable[[int], Any] = _get_array_type(len(self._references)).from_address
        self._addresses = bytes(self._view_items(id(self._references) + _TUPLE_ITEMS_OFFSET))

    def _list_references(self) -> tuple[object, ...]:
        references = gc.get_referents(*self._objects)
        references += map(dict.get, self._namespaces, self._names, itertools.repeat(ABSENT))
        references += itertools.chain.from_iterable(self._dicts)  # `get_referents` omits strings.
        return tuple(references)

    def add_lookup(self, namespace: dict[str, Any], name: str) -> None:
        self._namespaces.append(namespace)
        self._names.append(name)

    def add_length(self, container: Sized) -> None:
        self._containers.append(container)
        self._lengths.append(len(container))

    def add_references(self, value: Any, min_table_length: int = _MIN_TABLE_LENGTH) -> list[object]:
        """Record which objects `value` refers to, and return them."""
        referents = gc.get_referents(value)
        value_type = type(value)
        if value_type in (dict, list) and len(value) >= min_table_length:
            self._add_table(value)
            self._table_items += value, referents, list(value)
            return referents
        self._objects.append(value)
        if issubclass(value_type, dict):
            keys = value if value_type is dict else dict.keys(value)
            self.add_length(keys)
            self._dicts += [keys] if keys else []  # type: ignore[list-item]
        elif issubclass(value_type, list | set | collections.deque):
            self.add_length(value)
            if issubclass(value_type, set):
                self._add_region(id(value) + object.__basicsize__, _SET_HEADER_SIZE)
        return referents

    def _add_table(self, container: Any) -> None:
        """Compare CPython's table of item pointers as memory, which is 50 times faster."""
        for start, stop in filter(None, (get_header_range(container), find_table_range(container))):
            self._add_region(start, stop - start)

    def _add_region(self, address: int, size: int) -> None:
        region = view_memory(address, address + size)
        self._regions.append(region)
        self._region_copies.append(bytes(region))

    def add_fingerprint(self, get_fingerprint: Callable[[], Any]) -> Any:
        self._getters.append(get_fingerprint)
        self._fingerprints.append(fingerprint := get_fingerprint())
        return fingerprint

    def add_condition(self, is_satisfied: Callable[[], bool]) -> None:
        self._getters.append(is_satisfied)
        self._fingerprints.append(True)

    def add_cache(self, cached_function: object) -> None:
        """Record the entries of a `functools.lru_cache`: a linked list, or else a dict."""
        for referent in self.add_references(cached_function):
            if type(referent) is dict:
                self.add_references(referent)

    def add_array(self, array: Any) -> None:
        self._table_items += array, array.dtype
        self._add_region(id(array) + object.__basicsize__, _ARRAY_HEADER.size)
        _, axis_count, *addresses = _ARRAY_HEADER.unpack(self._region_copies[-1])[:4]
        for address in addresses if axis_count else ():
            self._add_region(address, axis_count * ctypes.sizeof(ctypes.c_ssize_t))
        if array.dtype.hasobject:
            self.add_fingerprint(array.tobytes)
            self._table_items.append(array.copy())
        else:
            self._add_array_content(array)

    def _add_array_content(self, array: Any) -> None:
        self.add_fingerprint(get_array_monitor(array).compute_digest)


class StateSnapshot(Comparison):
    """The state of `roots` and of all that they refer to, except classes and modules."""

    def __init__(
        self,
        roots: Iterable[object],
        lookups: Iterable[Lookup] = (),
        namespaces: Iterable[dict[str, Any]] = (),
        skipped_ids: Collection[int] = (),
    ) -> None:
        """The bindings of `lookups` and `namespaces` are recorded, and their values are not."""
        super().__init__()
        self.cached_functions: list[Any] = []  # Their caches are not part of the snapshot.
        self.locks: list[object] = []  # Nor is their state, since a copy is always unlocked.
        self.mutable_ids: set[int] = set()
        self.held_ids: set[int] = set()  # Of the callables to which another object refers.
        # Whether it holds native state, such as a file's position, that no library's pickle covers.
        self.has_hidden_state = False
        for namespace, name in lookups:
            self.add_lookup(namespace, name)
        for namespace in namespaces:
            self.add_references(namespace, min_table_length=1)
        visited_ids = set(skipped_ids)
        self._opaque_objects: list[object] = []  # Neither their references nor a pickle show them.
        # Each entry has an object, and the nearest one around it that defines its own pickle.
        pending: list[tuple[list[object], object]] = [(list(roots), None)]
        monitored_ids = {id(None)}
        for values, holder in pending:
            if len(values) >= _MIN_ROW_COUNT and (items := self._add_rows(values, visited_ids)):
                if not all(map(_is_leaf_type, set(map(type, items)))):
                    pending.append((items, holder))
                continue
            for value in values:
                if id(value) not in visited_ids and not _is_leaf_type(type(value)):  # type: ignore[arg-type]
                    visited_ids.add(id(value))
                    referents = self._add_object(value)
                    if not all(map(_is_leaf_type, set(map(type, referents)))):
                        has_hooks = _has_pickling_hooks(type(value))  # type: ignore[arg-type]
                        pending.append((referents, value if has_hooks else holder))
                        self.held_ids.update(map(id, filter(callable, referents)))
            if self._opaque_objects and (holder is None or _is_user_class(type(holder))):
                self.has_hidden_state = True
            if self._opaque_objects and id(holder) not in monitored_ids:
                monitored_ids.add(id(holder))
                self.add_fingerprint(PickleMonitor(holder).compute_fingerprint)
            self._opaque_objects.clear()
        self.record_references()

    @functools.cached_property
    def user_locks(self) -> list[object]:
        """Those of `locks` that are no attribute of a library's object, as of `cached_property`."""
        library_ids = {
            id(vars(item)["_lock"] if type(item) is threading.Condition else item)
            for holder in (self._objects if self.locks else ())
            if (attributes := get_instance_dict(holder)) and type(holder) not in _NEUTRAL_TYPES
            if not _is_user_class(type(holder))
            for item in attributes.values()
        }
        return [lock for lock in self.locks if id(lock) not in library_ids]

    def _add_rows(self, values: list[Any], visited_ids: set[int]) -> list[object]:
        """Record a table's small containers at once, which is faster, and return their items.

        If the result is empty, the caller must visit `values`.
        """
        row_types = set(itertools.filterfalse(_is_leaf_type, set(map(type, values))))
        if not (row_types and row_types <= _ROW_TYPES):
            return []
        rows_by_id = {id(item): item for item in values if type(item) in row_types}
        rows = [item for key, item in rows_by_id.items() if key not in visited_ids]
        if max(map(len, rows), default=0) >= _MIN_TABLE_LENGTH:
            return []
        if any(map(callable, items := gc.get_referents(*rows))):  # Those may be `held_ids`.
            return []
        visited_ids.update(rows_by_id)
        rows = [item for item in rows if type(item) is not tuple]
        self.mutable_ids.update(map(id, rows))
        self._objects += rows
        self._containers += rows
        self._lengths += map(len, rows)
        self._dicts += [item for item in rows if type(item) is dict and item]
        return items

    def _add_object(self, value: Any) -> list[Any]:
        """Return the objects that `value` refers to."""
        value_type: Any = type(value)
        if value_type is tuple or value_type is frozenset:
            return list(value)
        if value_type.__name__ in NATIVE_CALLABLE_REDUCERS and is_native_callable(value):
            return list_wrapped_objects(value)
        if is_skipped_type(value_type):
            return self._add_partly_mutable_object(value)
        self.mutable_ids.add(id(value))
        if value_type in (dict, list, set):
            return self.add_references(value)
        if issubclass(value_type, types.ModuleType):
            if get_registered_name(namespace := get_namespace(value)):
                return []
            self.add_references(namespace)
            return [item for name, item in namespace.items() if not name.startswith("__")]
        if (callable(value) and is_installed(value)) or is_process_singleton(value):
            return []
        if value_type is types.FunctionType:
            return self._add_function(value)
        # The dict is created lazily, which would otherwise count as a change.
        referents: list[Any] = [] if (items := get_instance_dict(value)) is None else [items]
        if value_type is CACHED_FUNCTION_TYPE:
            self.cached_functions.append(value)
        elif value_type is contextvars.ContextVar:
            self.add_fingerprint(lambda: id(_read_context_variable(value)))
            referents.append(_read_context_variable(value))
            self.add_references(referents)  # Keeps that `id` in use.
        elif is_array(value) and value.dtype.kind != "T":
            self.add_array(value)
            self.mutable_ids.add(id(find_memory_owner(value)))
            referents += value.ravel().tolist() if value.dtype.hasobject else []
            referents += value.dtype, *(value.dtype.metadata or {}).values()
        elif (support := describe_class(value_type)).tensors and "tensor" in support.traits:
            self.add_fingerprint(PickleMonitor(value).compute_fingerprint)
            referents += support.tensors.read_hidden_state(value) or ()
            if (storage := support.tensors.find_storage(value)) is not None:
                self.mutable_ids.add(id(storage))
        elif _is_traversable_type(value_type):
            referents += self.add_references(value)
            if list_referents := support.adapter.weak_referents.get(value_type.__name__):
                referents += self.add_references(list_referents(value))
            self._add_empty_slots(value)
            if issubclass(value_type, threading.local):
                referents.append(_get_thread_attributes(value))  # Keeps its `id` in use.
                self.add_fingerprint(lambda: id(_get_thread_attributes(value)))
            # It may hold the address of native state as an integer.
            if _has_pickling_hooks(value_type) and hasattr(value_type, "__del__"):
                self.add_fingerprint(PickleMonitor(value).compute_fingerprint)
        elif (monitor := PickleMonitor(value)).is_picklable:
            self.add_fingerprint(monitor.compute_fingerprint)
            if issubclass(value_type, BaseException):  # Its pickle omits its cause and traceback.
                self.add_references(value)
        else:
            self._opaque_objects.append(value)
            self.add_references(value)
        return referents

    def _add_partly_mutable_object(self, value: Any) -> list[Any]:
        """`value` is a lock, a structured dtype, or an immutable value with attributes."""
        cls: type = type(value)
        if cls in _LOCK_TYPES:
            self.locks.append(value)
            return []
        if _is_structured_dtype_class(cls):
            self.add_fingerprint(lambda: value.names)
            fields = (value.fields or {}).values()
            return [value.base, *(item[0] for item in fields), *(value.metadata or {}).values()]

        def list_attributes() -> list[object]:
            """A library's private attributes are caches."""
            items = (get_instance_dict(value) or {}).items()
            pairs = [item for item in items if is_user_class or item[0][:1] != "_"]
            slots = [read_slot(item, value) for item in list_slots(cls)]
            return [*itertools.chain(*pairs), *slots]

        is_user_class = _is_user_class(cls)
        self._table_items.append(attributes := list_attributes())  # Keeps each `id` in use.
        self.add_fingerprint(lambda: list(map(id, list_attributes())))
        return attributes

    def _add_empty_slots(self, value: object) -> None:
        """The references omit an empty slot, so they do not show which slot has a value."""
        cls: type = type(value)
        if len(slots := list_slots(cls)) > 1:

            def list_empty_flags() -> list[bool]:
                return [read_slot(item, value) is ABSENT for item in slots]

            if any(list_empty_flags()):
                self.add_fingerprint(list_empty_flags)

    def _add_function(self, function: types.FunctionType) -> list[Any]:
        referents: list[Any] = [function.__defaults__, function.__kwdefaults__, vars(function)]
        for item in self.add_references(function):  # The annotations are among them.
            if type(item) is dict and item and "__name__" not in item:
                self.add_references(item)
        if get_registered_name(function.__globals__) is None:
            for path in scan_function(function, "").paths:
                if path.names and not path.module_name:
                    self.add_lookup(function.__globals__, path.names[0])
                    referents.append(function.__globals__.get(path.names[0]))
        return [*referents, function.__closure__]


def get_instance_dict(value: object) -> dict[str, Any] | None:
    """Return the `__dict__` of `value`, without calling its hooks."""
    cls: type = type(value)
    has_dict = cls.__dictoffset__ and _has_dict(cls)
    return object.__getattribute__(value, "__dict__") if has_dict else None


@functools.lru_cache(1024)
def _get_array_type(length: int) -> Any:
    return ctypes.c_void_p * length


@functools.lru_cache(1024)
def is_skipped_type(cls: type) -> bool:
    is_skipped = cls in _SKIPPED_TYPES or issubclass(cls, type | Dependency | UntrackedState)
    return is_skipped or has_base_class(cls, _SKIPPED_BASE_CLASSES) or has_trait(cls, "constant")


@functools.lru_cache(1024)
def _is_leaf_type(cls: Any) -> bool:
    """Return whether no part of an instance can change."""
    if not is_skipped_type(cls) or cls in _LOCK_TYPES or _is_structured_dtype_class(cls):
        return False
    if cls.__name__ in NATIVE_CALLABLE_REDUCERS:
        return False
    if issubclass(cls, type | Dependency | UntrackedState):
        return True
    has_attributes = _is_user_class(cls) and (_has_dict(cls) or list_slots(cls))
    return not has_attributes and not has_trait(cls, "annotated")


def _is_structured_dtype_class(cls: type) -> bool:
    return (cls.__module__, cls.__name__) in (
        ("numpy.dtypes", "VoidDType"),
        ("numpy", "dtype[void]"),
    )


def _is_user_class(cls: type) -> bool:
    return get_module_kind(cls.__module__) in USER_KINDS or is_copied_class(cls)


@functools.lru_cache(1024)
def list_slots(cls: type) -> list[Any]:
    """Return the descriptors of the slots that the user's classes declare."""
    return [
        item
        for base in filter(_is_user_class, cls.__mro__)
        for item in vars(base).values()
        if type(item) is types.MemberDescriptorType
    ]


def read_slot(descriptor: Any, value: object) -> object:
    try:
        return descriptor.__get__(value)
    except AttributeError:
        return ABSENT


def _read_context_variable(variable: contextvars.ContextVar[object]) -> object:
    try:
        return variable.get()
    except LookupError:
        return ABSENT


def _get_thread_attributes(value: threading.local) -> object:
    return threading.local.__getattribute__(value, "__dict__")


@functools.lru_cache(1024)
def _has_pickling_hooks(cls: type) -> bool:
    return not (cls in _TRAVERSABLE_TYPES or has_default_pickling(cls))


@functools.lru_cache(1024)
def _has_dict(cls: type) -> bool:
    return any("__dict__" in vars(base) for base in cls.__mro__)


@functools.lru_cache(1024)
def _is_traversable_type(cls: type) -> bool:
    return not any(
        is_native_class(base)
        for base in cls.__mro__
        if base not in _TRAVERSABLE_TYPES
        and base.__module__ not in ("typing", *get_adapter(base.__module__).traversable_modules)
    )
