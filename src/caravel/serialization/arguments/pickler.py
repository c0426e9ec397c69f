"""Pickles one argument without its dependencies and the parts that other tasks may also hold."""

import dataclasses
import functools
import gc
import pickle
import types
import weakref
from array import ArrayType
from collections.abc import Collection
from typing import Any

from caravel.protocol.limits import MAX_INLINE_LITERAL_SIZE
from caravel.serialization.adapters.interface import Reducer, StorageReducer
from caravel.serialization.adapters.registry import describe_class, has_trait
from caravel.serialization.memory.frames import list_lazy_copies
from caravel.serialization.pickling.canonical import NUMBER_TYPES
from caravel.serialization.pickling.columns import Reduction
from caravel.serialization.pickling.container_views import (
    PARTIAL_VIEW_TYPES,
    find_dict_owners,
    reduce_dict_view,
)
from caravel.serialization.pickling.nan_objects import NanTable
from caravel.serialization.pickling.pickler import (
    PICKLE_PROTOCOL,
    CodePickler,
    CodeReferences,
    Dependency,
)
from caravel.serialization.pickling.reducers import get_global_name
from caravel.serialization.pickling.set_layout import SetReducer, has_pickle_order
from caravel.serialization.pickling.stable_reducers import find_stable_reducer
from caravel.serialization.task_state.buffers import is_array, is_buffer_type
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.task_state.state_reducers import Call
from caravel.serialization.user_classes.classes import has_base_class, is_frozen_dataclass

MIN_SHARED_COLLECTION_LENGTH = 128
_COLLECTION_TYPES = frozenset({list, tuple, dict, set, frozenset})
# NumPy's own pickle of a record loads as one that ignores writes.
_ARRAY_BASE_CLASSES = frozenset({("numpy", "ndarray"), ("numpy", "void")})
_VALUE_BASE_CLASSES = frozenset(
    {("pathlib", "PurePath"), ("enum", "Enum"), ("decimal", "Decimal"), ("uuid", "UUID")}
    | {("datetime", "date"), ("datetime", "timedelta"), ("builtins", "complex")}
    | {("numpy", "generic"), ("numpy", "ndarray")}
)

Override = tuple[Any, tuple[Any, ...] | None]
"""An object, and the reduction to use for it. With None it is pickled as usual, but as no part."""


class SharedValue:
    """Inside an argument, loads as `value`, which is stored once however many tasks hold it."""

    __slots__ = ("value",)

    def __init__(self, value: object) -> None:
        self.value = value


class ArgumentPickler(CodePickler):
    shares_small_collections = False  # Whether `is_shareable` may be true for one.
    inlines_containers = False  # Whether it is false for a value with containers inside.

    def __init__(self, references: CodeReferences) -> None:
        self._chunks: list[bytes] = []
        super().__init__(self._chunks.append, references)
        self._parts: list[Any] = []
        self._part_indices: dict[int, int] = {}
        self._aliases: Any = None
        self._tensor_reducer: StorageReducer | None = None
        self._whole_keys: set[int] = set()  # Of the storages in which slices overlap.
        self._viewed_dicts: dict[int, object] = {}  # By `id`, those whose views were detached.
        self._later_dict_ids: set[int] = set()  # Of those that follow their views in the pickle.
        self._mapping_ids: set[int] = set()  # Of the mappings of all views.
        self._dict_owners: dict[int, object] = {}  # By the `id` of a viewed `__dict__`.
        self._storages: dict[int, object] = {}  # Those that may be on the memory of an array.
        self._nans: NanTable | None = None
        self._set_reducer: SetReducer | None = None
        # For a dataframe that is no part, because its cells hold objects of the rest of its call.
        self._separate_blocks: Reducer | None = None
        self._frame_objects: list[object] = []
        self._replacements: dict[int, Call | None] = {}
        self._set_calls: dict[int, Call | None] = {}  # By the `id` of a set in `objects`.
        self.objects: dict[int, object] = {}  # By `id`, those of the last argument, except scalars.
        self.arrays: list[weakref.ref[Any]] = []  # Those of the last argument.
        self.fixed_storage_ids: list[int] = []  # Of those in `objects` that an array may share.
        self.has_buffers = False  # Whether `is_buffer_type` is true for one of `objects`.
        # Each entry holds its object, so that the `id` is not reused.
        self.checked_collections: dict[int, tuple[list[Any] | None, object]] = {}

    def pickle_argument(
        self, value: object, overrides: Collection[Override] = ()
    ) -> tuple[bytes, list[Any]]:
        """Return a pickle, and the parts of which its persistent IDs are the indices."""
        if overrides or self._replacements:
            self._replacements = {
                id(item): Call(reduction[0], *reduction[1]) if reduction else None
                for item, reduction in overrides
                if not (reduction and is_array(item))
            }
        data, parts = self._pickle_parts(value)
        frame_objects, self._frame_objects = self._frame_objects, []
        arrays = parts and [array for part in parts for array in self.list_arrays(part)]
        copy_ids = set(map(id, list_lazy_copies(frame_objects))) if arrays and frame_objects else ()
        self.arrays = arrays and [weakref.ref(item) for item in arrays if id(item) not in copy_ids]
        buffers = self._collect_buffers() if arrays and self.has_buffers else {}
        if arrays and self._storages:
            buffers |= {id(item): item for item in self._storages.values()}
        self.fixed_storage_ids, self._storages = list(map(id, self._storages.values())), {}
        if len(arrays) < 2 and not (overrides or buffers):
            return data, parts
        from caravel.serialization.memory.array_memory import AliasTable

        array_overrides: Any = [item for item in overrides if is_array(item[0]) and item[1]]
        self._aliases = AliasTable(arrays, frame_objects, array_overrides, SharedValue, buffers)
        try:
            return self._pickle_parts(value) if self._aliases else (data, parts)
        finally:
            self._aliases, self._frame_objects, self._storages = None, [], {}

    def _collect_buffers(self) -> dict[int, object]:
        """Omit those of libraries, for which an argument has guards."""
        items = self.objects.items()
        return {key: item for key, item in items if type(item) in (bytearray, ArrayType)}

    def list_unnamed_nans(self) -> list[float]:
        """Return those in the last argument's own pickle."""
        return self._nans.list_unnamed_nans() if self._nans else []

    def list_arrays(self, part: object) -> list[Any]:
        """Return the arrays of a value for which `is_shareable` was true."""
        if is_array(part):
            return [part]
        return self.checked_collections.get(id(part), (None,))[0] or []

    def has_pickled_dict(self, mapping: object) -> bool:
        key = id(mapping)
        if key in self.objects or key in self._later_dict_ids or key in self._replacements:
            return True
        self._viewed_dicts[key] = mapping
        return False

    def is_frame(self, value: object) -> bool:
        cls: type = type(value)
        return "frame" in describe_class(cls).traits

    def _has_aliases(self, part: object) -> bool:
        return bool(self._aliases) and self._aliases.has_aliases(part, self.list_arrays(part))

    def reducer_override(self, value: Any) -> Any:
        cls: type = type(value)
        if cls is Reduction:
            return value.reduction
        if cls in PARTIAL_VIEW_TYPES:
            self._mapping_ids.add(key := id(gc.get_referents(value)[0]))
            if key in self._dict_owners:
                return reduce_dict_view(value)[0], (Reduction(vars, (self._dict_owners[key],)),)
        support = describe_class(cls)
        if support.tensors:
            if self._aliases and (reduction := self._aliases.find_reduction(value)):
                return reduction
            self._tensor_reducer = self._tensor_reducer or support.tensors.create_argument_reducer(
                None if self._aliases or self._replacements else self._whole_keys,
                ReferenceCollector,
            )
            if (reduction := self._tensor_reducer.reduce_value(value)) is not NotImplemented:
                return reduction
        has_inlined_parts = self._replacements or self.inlines_containers
        if (
            has_inlined_parts
            and is_array(value)
            and cls.__name__ == "ndarray"
            and not self._aliases
        ):
            return self._reduce_inlined_array(value)
        if has_inlined_parts and (frames := support.adapter.frames):
            self._frame_objects.append(value)
            self._separate_blocks = self._separate_blocks or frames.create_separator()
            if (reduction := self._separate_blocks(value)) is not NotImplemented:
                return reduction
            if reducer := find_stable_reducer(cls):
                return reducer(value)
        if not (self._aliases and is_array(value)):
            return super().reducer_override(value)
        from caravel.serialization.memory.arrays import reduce_masked_array

        return self._aliases.find_reduction(value) or reduce_masked_array(value)

    def _reduce_inlined_array(self, array: Any) -> Any:
        """NumPy pickles objects as a temporary list, which must not become a part instead."""
        if array.dtype.kind != "O":
            return NotImplemented
        constructor, arguments, (*layout, items) = array.__reduce__()
        return constructor, arguments, (*layout, Reduction(list, (), None, iter(items)))

    def _pickle_parts(self, value: object) -> tuple[bytes, list[Any]]:
        result = self._dump_argument(value)
        if self._whole_keys:
            result = self._dump_argument(value)
        if self._viewed_dicts or self._mapping_ids:
            self._later_dict_ids = self._viewed_dicts.keys() & self.objects.keys()
            dict_ids = (self._mapping_ids & self.objects.keys()) - self._replacements.keys()
            self._dict_owners = find_dict_owners(self.objects.values(), dict_ids)
            if self._later_dict_ids or self._dict_owners:
                result = self._dump_argument(value)
            self.objects |= self._viewed_dicts  # Another argument or a global may be that dict.
            self._viewed_dicts, self._later_dict_ids = {}, set()
            self._dict_owners, self._mapping_ids = {}, set()
        self._whole_keys.clear()
        return result

    def _dump_argument(self, value: object) -> tuple[bytes, list[Any]]:
        self.objects, self.has_buffers, self._nans = {}, False, None
        self._separate_blocks, self._frame_objects = None, []
        self.dump(value)
        result = b"".join(self._chunks), self._parts
        # `clear_memo` would keep, and each time wipe, the largest table so far.
        self.memo: dict[int, object] = {}
        self._chunks.clear()
        self._part_indices.clear()
        self._set_calls.clear()
        self._set_reducer = None
        if (reducer := self._tensor_reducer) is not None:
            self._storages = reducer.collect_fixed_storages()
            self._whole_keys |= reducer.omitted_storages.keys() & reducer.list_overlapping_keys()
            # Another argument or a global may overlap a slice.
            self.objects |= {id(item): item for item in reducer.omitted_storages.values()}
        self._parts, self._tensor_reducer = [], None
        return result

    def persistent_id(self, value: Any) -> object:
        value_type: type = type(value)
        if value_type is float and value != value:
            if call := self._replacements.get(id(value)):
                return call
            self._nans = self._nans or NanTable(searches_globals=True)
            return self._nans.replace_nan(value)
        if value_type in NUMBER_TYPES or (
            value_type is str and len(value) <= MAX_INLINE_LITERAL_SIZE
        ):
            return None
        if (value_type is set or value_type is frozenset) and (call := self._replace_set(value)):
            return call
        if (
            value_type in _COLLECTION_TYPES
            and len(value) < MIN_SHARED_COLLECTION_LENGTH
            and not (self._replacements or self.shares_small_collections)
        ):
            self.objects[id(value)] = value
            return None
        if value_type is SharedValue:
            value = value.value
            self.objects[id(value)] = value
        elif not isinstance(value, Dependency):
            if self._replacements and id(value) in self._replacements:
                return self._replacements[id(value)]
            self.objects[id(value)] = value
            if is_buffer_type(value_type):
                self.has_buffers = True
            if not self.is_shareable(value) or self._has_aliases(value):
                return None
        index = self._part_indices.setdefault(id(value), len(self._parts))
        if index == len(self._parts):
            self._parts.append(value)
        return index

    def _replace_set(self, value: Any) -> Call | None:
        """Return None if `value` is a part, has an override, or keeps its order anyway."""
        if id(value) not in self._set_calls:
            if self._replacements.get(id(value)) or (
                id(value) not in self._replacements and self.is_shareable(value)
            ):
                return None
            self._set_reducer = self._set_reducer or SetReducer()
            call = None if has_pickle_order(value) else self._set_reducer.reduce_set(value)
            self.objects[id(value)], self._set_calls[id(value)] = value, call
        return self._set_calls[id(value)]

    def is_shareable(self, value: Any) -> bool:
        """Return whether `value` may be large and can be pickled apart from its container."""
        value_type: type = type(value)
        if value_type is str or value_type is bytes or value_type is bytearray:
            return len(value) > MAX_INLINE_LITERAL_SIZE
        if value_type not in _COLLECTION_TYPES:
            if value_type is types.FunctionType:
                is_by_value = value.__module__ == "__main__" or "<" in value.__qualname__
                return is_by_value and (not _has_state(value) or bool(get_global_name(value)))
            is_cells = self._frame_objects and is_array(value) and value.dtype.hasobject
            return _is_array_type(value_type) and not is_cells
        if len(value) < MIN_SHARED_COLLECTION_LENGTH:
            return False
        entry = self.checked_collections.get(id(value))
        if entry is None:
            entry = self.checked_collections[id(value)] = self.scan_plain_data(value), value
        return entry[0] is not None

    def scan_plain_data(self, collection: Any) -> list[Any] | None:
        """Return its arrays, or None if it holds a dependency or an object with an identity."""
        pickler = _PlainDataPickler(types.SimpleNamespace(write=len), PICKLE_PROTOCOL)
        pickler.arrays = []
        try:
            pickler.dump(collection)
        except Exception:
            return None
        return pickler.arrays


def _has_state(function: types.FunctionType) -> bool:
    """Return whether `function` may refer to an object that its container holds too."""
    return any(
        (function.__closure__, function.__defaults__, function.__kwdefaults__, vars(function))
    )


class _PlainDataPickler(pickle.Pickler):
    arrays: list[Any]

    def reducer_override(self, value: Any) -> Any:
        """The pickler calls this for all but the built-in scalars and containers."""
        if value is tuple:
            return NotImplemented
        cls: Any = type(value)
        if _is_value_type(cls):
            if is_array(value):
                self.arrays.append(value)
            return tuple, ()
        if issubclass(cls, tuple):
            return tuple, (list(value),)
        if is_frozen_dataclass(cls):
            return tuple, ([getattr(value, field.name) for field in dataclasses.fields(cls)],)
        raise TypeError(f"{cls} has an identity")


@functools.lru_cache
def _is_value_type(cls: type) -> bool:
    return has_base_class(cls, _VALUE_BASE_CLASSES) or has_trait(cls, "value")


@functools.lru_cache
def _is_array_type(cls: type) -> bool:
    return has_base_class(cls, _ARRAY_BASE_CLASSES) or has_trait(cls, "frame")
