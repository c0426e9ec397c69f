"""Serializes a large collection once for all the states that hold it, as those of a sweep do."""

import contextlib
import functools
import pickle
import sys
import types
import weakref
from collections.abc import Callable, Collection, Iterable
from typing import Any

from caravel.serialization.adapters.generated_classes import normalize_schema_reference
from caravel.serialization.adapters.interface import StorageReducer, TensorAccess
from caravel.serialization.arguments.shared_objects import find_nan_paths
from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.pickling.canonical import NUMBER_TYPES, ValuePickler, wrap_buffer
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL, CodePickler
from caravel.serialization.task_state.buffers import (
    copy_buffer,
    is_array,
    is_buffer_type,
    is_library_buffer_type,
)
from caravel.serialization.task_state.change_monitor import ChangeMonitor
from caravel.serialization.task_state.other_threads import has_other_threads
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.task_state.sentinels import collect_nan_names
from caravel.serialization.task_state.snapshot import StateSnapshot, get_instance_dict
from caravel.serialization.task_state.state_reducers import Assignment, Call, find_state_reducer
from caravel.serialization.values import deserialize_value, serialize_value

_MIN_LENGTH = 1024
_COLLECTION_TYPES = frozenset({dict, list, set})
_DEFINITION_TYPES = frozenset({type, types.FunctionType, types.CellType, types.CodeType})
_UNREPLACED_TYPES = NUMBER_TYPES | _DEFINITION_TYPES | {Assignment, Call}
_CONSTRUCTOR_MODULE_PREFIXES = "caravel.serialization.", "cloudpickle."


class CollectionCopy:
    def __init__(self, collection: object) -> None:
        self.collection = collection  # Keeps its `id` in use.
        self.references = ReferenceCollector()
        # With another thread, the first snapshot detects a change during the pickle.
        snapshot = StateSnapshot([collection]) if has_other_threads() else None
        segments = serialize_value(collection, self.references)
        # Other data is pickled with its function, so its copy would never be used.
        self.buffer = copy_buffer(memoryview(b"".join(segments if self.is_plain_data() else ())))
        snapshot = snapshot or StateSnapshot([collection])
        self.mutable_ids = snapshot.mutable_ids
        self.monitor = ChangeMonitor(snapshot)

    @functools.cached_property
    def nan_ids(self) -> set[int]:
        return find_nan_paths(self.collection).keys() - collect_nan_names(True).keys()

    def is_plain_data(self) -> bool:
        references = self.references
        has_state = references.has_code or references.instances or references.generators
        return not has_state and all(type(root) is str for root in references.roots)


_copies = weakref.WeakValueDictionary[int, CollectionCopy]()


def _is_constructor(function: types.FunctionType) -> bool:
    """Return whether `function` is one of those that reductions call, which pickle by name."""
    module_name = str(function.__globals__.get("__name__"))
    return module_name.startswith(_CONSTRUCTOR_MODULE_PREFIXES) and function.__closure__ is None


def _get_custom_state(value: Any) -> object:
    """A load only consumes this object, as it does a `__dict__`, so no link may refer to it."""
    if type(getattr(type(value), "__setstate__", None)) is types.FunctionType:
        with contextlib.suppress(Exception):  # Another reducer may replace the object's own.
            return value.__reduce_ex__(PICKLE_PROTOCOL)[2]
    return None


class _HookReferences(ReferenceCollector):
    """Skips the objects that the `StateCollector` `collector` sends without their own pickle."""

    def __init__(self, collector: Any) -> None:
        super().__init__()
        self._replaced_ids = collector._search.replacements if collector._search else ()

    def reduce_value(self, value: Any) -> Any:
        cls: type = type(value)
        if id(value) in self._replaced_ids or find_state_reducer(cls) or setups.get_key(value):
            return tuple, ()
        return super().reduce_value(value)


class StatePickler(ValuePickler):
    find_link: Callable[[object], object]  # See `GlobalReader.find_link`.

    def __init__(
        self, references: ReferenceCollector, shares_collections: bool, indexed_ids: Iterable[int]
    ) -> None:
        """Each pickled object of `indexed_ids` is added to `references.instances`."""
        super().__init__(references, flattens_mutable_items=False)
        self._instances = references.instances
        self._indexed_ids = set(indexed_ids)
        self._is_indexed = bool(self._indexed_ids)
        self.copies: list[CollectionCopy] = []
        self._shared_types = _COLLECTION_TYPES if shares_collections else frozenset()
        self._reduction_parts: dict[int, object] = {}  # Each entry keeps its `id` in use.
        self._calls: dict[int, tuple[Call | None, object]] = {}

    def persistent_id(self, value: Any) -> object:
        value_type: type = type(value)
        if value_type is str:
            value = normalize_schema_reference(value) if ":" in value else value
            return self._representatives.setdefault(value, value)
        if value_type is float:
            return ValuePickler.persistent_id(self, value)
        if value_type in _UNREPLACED_TYPES or id(value) in self._reduction_parts:
            return None
        if self._indexed_ids and id(value) in self._indexed_ids:
            self._instances[id(value)] = value
            self._indexed_ids -= {id(get_instance_dict(value)), id(_get_custom_state(value))}
        if (link := self.find_link(value)) is not None:
            return link
        if is_buffer_type(value_type):
            self.buffer_objects[id(value)] = value
            if not is_library_buffer_type(value_type):  # A task may write to it.
                self._instances[id(value)] = value
        if value_type in self._shared_types and len(value) >= _MIN_LENGTH:
            if id(value) not in self._calls:
                self._calls[id(value)] = self._share_collection(value), value
            if (call := self._calls[id(value)][0]) is not None:
                return call
        return ValuePickler.persistent_id(self, value)

    def reducer_override(self, value: Any) -> Any:
        # Most objects of a small state are calls and definitions, so they bypass other reducers.
        value_type = type(value)
        if value_type is Call or value_type is Assignment:
            reduction = value.__reduce__()
        elif value_type in _DEFINITION_TYPES:
            if value_type is types.FunctionType and _is_constructor(value):
                return NotImplemented
            reduction = CodePickler.reducer_override(self, value)
        else:
            if is_array(value):  # An argument may be a view of it.
                self._instances[id(value)] = value
            return super().reducer_override(value)
        for part in () if reduction is NotImplemented else reduction[1:3]:
            if type(part) is tuple:  # Nothing else holds it, so it needs no canonical form.
                self._reduction_parts[id(part)] = part
        return reduction

    def _reduce_array(self, value: Any) -> Any:
        if type(value) is sys.modules["numpy"].ndarray and not value.flags.forc:
            from caravel.serialization.memory.array_views import reduce_overlapping_view

            # As for any global, the executor loads the function again after a change.
            reduction = reduce_overlapping_view(value, wrap_buffer, is_guarded=False)
            if reduction is not NotImplemented:
                return reduction
        return super()._reduce_array(value)

    def _create_tensor_reducer(
        self, tensors: TensorAccess, shared_keys: Collection[int]
    ) -> StorageReducer:
        """An argument may view any part of an indexed storage."""
        create_references = functools.partial(_HookReferences, self.references)
        return tensors.create_reducer(None if self._is_indexed else shared_keys, create_references)

    def _share_collection(self, collection: object) -> Call | None:
        copy = _copies.get(id(collection))
        if copy is None or not copy.monitor.is_current():
            try:
                copy = _copies[id(collection)] = CollectionCopy(collection)
            except Exception:  # It may hold a lock or a resource.
                return None
        if not copy.is_plain_data():
            return None
        self.copies.append(copy)
        return Call(deserialize_value, pickle.PickleBuffer(copy.buffer.data))

    def has_split_aliases(self, snapshot: StateSnapshot) -> bool:
        """Return whether an object is both in a shared collection and elsewhere in `snapshot`."""
        all_id_sets = [snapshot.mutable_ids, *(item.mutable_ids for item in self.copies)]
        if (nans := self._nans.list_unnamed_nans()) or len(self.copies) > 1:
            all_id_sets += set(map(id, nans)), *(item.nan_ids for item in self.copies)
        *id_sets, largest = sorted(all_id_sets, key=len)
        other_ids = set[int]().union(*id_sets)
        return len(other_ids) < sum(map(len, id_sets)) or not other_ids.isdisjoint(largest)
