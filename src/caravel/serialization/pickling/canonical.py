"""A pickler whose bytes do not depend on the history of the process.

Pickle records which objects are identical. For mutable objects that is part of the value, and is
kept. For immutable ones it depends on interning and caches, so `persistent_id` replaces each with
one representative of its value. A persistent ID is therefore the object itself.
"""

import datetime
import enum
import functools
import importlib
import itertools
import marshal
import pickle
import sys
import types
from collections.abc import Collection, Hashable, Iterator
from typing import Any, NamedTuple

import xxhash

from caravel.serialization.adapters.interface import Reducer, StorageReducer, TensorAccess
from caravel.serialization.adapters.registry import ClassSupport, describe_class
from caravel.serialization.pickling.columns import (
    MARSHAL_VERSION,
    MIN_COLUMN_LENGTH,
    MIN_OUT_OF_BAND_SIZE,
    ColumnEncoder,
    Reduction,
    SharedContainerError,
    load_dict_items,
)
from caravel.serialization.pickling.columns import NUMBER_TYPES as NUMBER_TYPES
from caravel.serialization.pickling.instances import has_plain_instances
from caravel.serialization.pickling.nan_objects import NanTable, has_nan
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL, CodePickler, CodeReferences
from caravel.serialization.pickling.set_layout import SetReducer
from caravel.serialization.pickling.set_order import SetSorter, sort_large_set
from caravel.serialization.pickling.stable_reducers import find_stable_reducer
from caravel.serialization.randomness.generators import SHARED_GENERATOR_KEY, reduce_generator
from caravel.serialization.shared_state import shared_state
from caravel.serialization.task_state.buffers import is_buffer_type
from caravel.serialization.task_state.sentinels import loaded_sentinels
from caravel.serialization.task_state.state_reducers import collect_attributes
from caravel.serialization.user_classes.classes import (
    TASK_TOKEN_SUFFIX,
    get_copied_class_token,
    loaded_class_digests,
    loaded_class_tokens,
)
from caravel.serialization.user_classes.task_classes import (
    fill_class_constant,
    load_class_constant,
    load_enum_value,
    select_enum_value,
)

SCALAR_TYPES = NUMBER_TYPES | {complex, str, bytes}

_UNCHANGED_TYPES = NUMBER_TYPES | {list, dict, type}
_SMALL_IMMUTABLE_TYPES = frozenset(
    {range, slice, datetime.date, datetime.datetime, datetime.time, datetime.timedelta}
)
_KEY_PREFIX_SIZE = 64
DTYPE_KEY = object()  # Not a string, since a tuple of strings is its own key.
# Pickle marks a read-only buffer in the stream, so this writable one stands in for every buffer.
_BUFFER_PLACEHOLDER = pickle.PickleBuffer(bytearray())


class LargeCollection:
    """Loads as a `collection_type` of `items`, which are stored as columns."""

    __slots__ = ("collection_type", "items")

    def __init__(self, collection_type: type, items: Any) -> None:
        self.collection_type = collection_type
        self.items = items

    def reduce_to_columns(self, encoder: ColumnEncoder) -> tuple[Any, ...]:
        cls, items = self.collection_type, self.items
        # A mutable collection exists before its items load, because they may refer to it.
        if cls is dict:
            items = items.copy()  # Another thread may change it while the keys are encoded.
            columns = encoder.encode_column([*items]), encoder.encode_column([*items.values()])
            return dict, (), columns, None, None, load_dict_items
        column = encoder.encode_column(items.copy() if type(items) is list else items)
        if cls is list or cls is set:
            return cls, (), column, None, None, list.extend if cls is list else set.update
        return cls, (column,)


class CanonicalPickler(CodePickler):
    """Pickles one value into `chunks` and the out-of-band `buffers`."""

    def __init__(self, references: CodeReferences | None) -> None:
        self.chunks: list[bytes] = []
        self.buffers: list[memoryview] = []
        super().__init__(self.chunks.append, references, lambda _placeholder: None)
        self._representatives: dict[Hashable, object] = {}
        # Each entry holds the original too, so that its `id` is not reused.
        self._replacements: dict[int, tuple[object, object]] = {}
        self._first_bytes: dict[Hashable, bytes] = {}
        self.set_sorter = SetSorter()
        self._nans = NanTable(searches_globals=references is not None)

    def persistent_id(self, value: Any) -> object:
        """Return the object to pickle instead of `value`, or None to pickle `value` itself."""
        value_type = type(value)
        if value_type in _UNCHANGED_TYPES:
            return None
        if value_type is str:
            return self._representatives.setdefault(value, value)
        if value_type is bytes:
            return self._replace_bytes(value)
        if value_type is tuple or value_type is set or value_type is frozenset:
            entry = self._replacements.get(id(value))
            if entry is None:
                entry = self._replacements[id(value)] = self._replace_collection(value), value
            return entry[0]
        if value_type in _SMALL_IMMUTABLE_TYPES:
            return self._intern_reduction(*value.__reduce_ex__(PICKLE_PROTOCOL))
        if value_type is complex:
            return self._intern_reduction(complex, (value.real, value.imag))
        if value_type is pickle.PickleBuffer:
            self.buffers.append(value.raw())
            return _BUFFER_PLACEHOLDER
        numpy = sys.modules.get("numpy")
        if numpy is not None and isinstance(value, (numpy.dtype, numpy.generic)):
            return self._replace_numpy_immutable(value, isinstance(value, numpy.dtype))
        return None

    def reducer_override(self, value: Any) -> Any:
        if type(value) is Reduction:
            return value.reduction
        numpy = sys.modules.get("numpy")
        if numpy is not None and isinstance(value, (numpy.ndarray, numpy.generic)):
            return self._reduce_array(value)
        return super().reducer_override(value)

    def _reduce_array(self, value: Any) -> Any:
        return import_arrays().reduce_array(value, wrap_buffer)

    def _replace_bytes(self, value: bytes) -> object:
        if len(value) < MIN_OUT_OF_BAND_SIZE:
            return self._representatives.setdefault((bytes, value), value)
        # Hashing reads every byte, so the first value with each length and prefix avoids it.
        key: Hashable = bytes, len(value), value[:_KEY_PREFIX_SIZE]
        if self._first_bytes.setdefault(key, value) != value:
            key = bytes, value
        reduction = Reduction(bytes, (pickle.PickleBuffer(value),))
        return self._representatives.setdefault(key, reduction)

    def _replace_collection(self, value: Any) -> object:
        if type(value) is tuple:
            return self._representatives.setdefault(self._build_key(value), value)
        items = self.set_sorter.sort_items(value)
        if type(value) is set:
            # The set exists before its items load, because they may refer to it.
            return Reduction(set, (), items, None, None, set.update)
        return self._intern_reduction(frozenset, (tuple(items),))

    def _intern_reduction(self, constructor: Hashable, arguments: tuple[Any, ...]) -> object:
        key = constructor, self._build_key(arguments)
        return self._representatives.setdefault(key, Reduction(constructor, arguments))

    def _build_key(self, items: Any) -> Hashable:
        """Return a key that is equal only for interchangeable items: 1, 1.0 and True are not."""
        if NUMBER_TYPES.issuperset(map(type, items)) and not has_nan(items):
            return marshal.dumps(items, MARSHAL_VERSION)
        return tuple([item if type(item) is str else self._build_item_key(item) for item in items])

    def _build_item_key(self, item: Any) -> Hashable:
        if type(item) in NUMBER_TYPES:
            return marshal.dumps(item, MARSHAL_VERSION) if item == item else id(item)
        is_mutable = type(item) in (list, dict, pickle.PickleBuffer)
        replacement = None if is_mutable else self.persistent_id(item)
        return id(item if replacement is None else replacement)

    def _replace_numpy_immutable(self, value: Any, is_dtype: bool) -> object:
        arrays = import_arrays()
        if is_dtype:
            code = arrays.get_dtype_code(value)
            return code and self._representatives.setdefault((DTYPE_KEY, code), value)
        reduction = arrays.reduce_scalar(value)
        if reduction and value != value:  # Two NaNs are distinct keys of a dict.
            return self._replacements.setdefault(id(value), (Reduction(*reduction), value))[0]
        return reduction and self._intern_reduction(*reduction)


class _Aliases(NamedTuple):
    table: Any  # An `AliasTable` or None.
    storage_keys: frozenset[int]
    storage_holder: object  # Keeps those keys in use.
    enum_values: dict[int, tuple[str, str]]  # By `id`, the token of the class and a member's name.
    later_dict_ids: set[int]  # Of the dicts that follow their views in the pickle.

    def find_reduction(self, array: object) -> Any:
        return self.table and self.table.find_reduction(array)


class ValuePickler(CanonicalPickler):
    """Also stores large collections as columns, and stabilizes the objects of some libraries."""

    aliases: Any = None  # The result of `find_aliases` after an earlier pickle of the same value.
    _separate_blocks: Reducer | None = None
    _tensor_reducer: StorageReducer | None = None

    def __init__(self, references: CodeReferences | None, flattens_mutable_items: bool) -> None:
        super().__init__(references)
        # In an output, the identity of tuples would make the bytes depend on interning.
        self._encoder = ColumnEncoder(flattens_mutable_items, self._nans, references is not None)
        self.buffer_objects: dict[int, object] = {}  # By `id`, those of `is_buffer_type`.
        self._first_collections: dict[Hashable, LargeCollection | None] = {}
        self._class_tokens: dict[type, str] = {}
        self._enum_values: dict[int, tuple[str, str]] = {}
        self._viewed_dict_ids: set[int] = set()
        self._unused_tokens: dict[str, Iterator[str]] = {}
        self.arrays: list[Any] = []  # Those that it has pickled.
        self.frame_objects: list[object] = []  # Those of the libraries of dataframes.
        self.object_types: set[type] = set()  # Of the objects that have a reduction.
        self.definitions: list[object] = []  # The classes and functions among them.
        self._set_reducer = SetReducer()

    def _create_tensor_reducer(
        self, tensors: TensorAccess, shared_keys: Collection[int]
    ) -> StorageReducer:
        return tensors.create_reducer(shared_keys, lambda: None)

    def find_aliases(self) -> "_Aliases | None":
        """Return the shared memory, if the value must be pickled again with it."""
        if self.aliases:
            return None
        table, tensor_reducer = None, self._tensor_reducer
        # A function's state and an argument's part have guards for their buffers instead.
        buffers = self.buffer_objects if self.references is None or self.linker else {}
        storages = tensor_reducer.collect_fixed_storages() if tensor_reducer else {}
        buffers = buffers | {id(item): item for item in storages.values()}
        if len(self.arrays) > 1 or (self.arrays and buffers):
            from caravel.serialization.memory.array_memory import AliasTable

            table = AliasTable(self.arrays, self.frame_objects, buffers=buffers) or None
        keys = frozenset(tensor_reducer.list_overlapping_keys() if tensor_reducer else ())
        keys |= {key for key, item in storages.items() if table and table.find_reduction(item)}
        dict_ids = self._viewed_dict_ids & self._encoder.pickled_ids
        if table or keys or self._enum_values or dict_ids:
            return _Aliases(table, keys, tensor_reducer, self._enum_values, dict_ids)
        return None

    def persistent_id(self, value: Any) -> object:
        value_type = type(value)
        if value_type in NUMBER_TYPES:
            return None if value == value else self._nans.replace_nan(value)
        if value_type is str:
            return self._representatives.setdefault(value, value)
        if value_type is not list and value_type is not dict:
            if is_buffer_type(value_type):  # type: ignore[arg-type]
                self.buffer_objects[id(value)] = value
            return CanonicalPickler.persistent_id(self, value)
        if id(value) in self._encoder.flattened_ids:
            raise SharedContainerError
        self._encoder.pickled_ids.add(id(value))
        if len(value) < MIN_COLUMN_LENGTH:
            return None
        entry = LargeCollection(value_type, value), value
        return self._replacements.setdefault(id(value), entry)[0]

    def reducer_override(self, value: Any) -> Any:
        value_type: type = type(value)
        if value_type is LargeCollection:
            return value.reduce_to_columns(self._encoder)
        if value_type is types.FunctionType or issubclass(value_type, type):
            self.definitions.append(value)
        else:
            self.object_types.add(value_type)
            if issubclass(value_type, dict):
                self._encoder.pickled_ids.add(id(value))
        if value_type.__name__ == "ndarray" and value_type.__module__ == "numpy":
            self.arrays.append(value)
            reduction = self.aliases and self.aliases.find_reduction(value)
            return reduction or super().reducer_override(value)
        support = describe_class(value_type)
        if self.aliases and (id(value) in self.buffer_objects or "raw_storage" in support.traits):
            if reduction := self.aliases.find_reduction(value):
                return reduction
        elif (reduction := self._reduce_class_constant(value)) is not NotImplemented:
            return reduction
        if id(value) in shared_state.generators:
            return reduce_generator(value, SHARED_GENERATOR_KEY)
        if support.adapter.frames:
            self.frame_objects.append(value)
        if (reduction := self._reduce_library_object(value, support)) is not NotImplemented:
            return reduction
        return super().reducer_override(value)

    def _reduce_library_object(self, value: Any, support: ClassSupport) -> Any:
        if frames := support.adapter.frames:
            self._separate_blocks = self._separate_blocks or frames.create_separator()
            if (reduction := self._separate_blocks(value)) is not NotImplemented:
                return reduction
        if support.tensors:
            if self._tensor_reducer is None:
                shared_keys = self.aliases.storage_keys if self.aliases else ()
                self._tensor_reducer = self._create_tensor_reducer(support.tensors, shared_keys)
            return self._tensor_reducer.reduce_value(value)
        reducer = find_stable_reducer(type(value))  # type: ignore[arg-type]
        return NotImplemented if reducer is None else reducer(value)

    def has_pickled_dict(self, mapping: object) -> bool:
        if id(mapping) in self._encoder.pickled_ids:
            return True
        self._viewed_dict_ids.add(id(mapping))
        return bool(self.aliases) and id(mapping) in self.aliases.later_dict_ids

    def _reduce_class_constant(self, value: Any) -> Any:
        """The values that share a class must share its constants, such as `Tile.EMPTY`."""
        cls = type(value)
        if self.aliases and (key := self.aliases.enum_values.get(id(value))):
            return self._reduce_enum_value(value, *key)
        is_member = issubclass(cls, enum.Enum) and (self.references is None or self.linker)
        if is_member and _has_identity_hash(value._value_):  # A copy of that value selects none.
            return getattr, (cls, value._name_)
        is_local = "<locals>" in cls.__qualname__ and not get_copied_class_token(cls)
        if not (is_local or (loaded_class_tokens and cls in loaded_class_tokens)):
            return NotImplemented
        name = next((name for name, item in vars(cls).items() if item is value), None)
        if name is None or self.references is not None or not has_plain_instances(cls):
            return NotImplemented
        state = collect_attributes(value)
        return load_class_constant, (cls, name), state, None, None, fill_class_constant

    def _reduce_enum_value(self, value: Any, token: str, name: str) -> Any:
        if self.linker and (link := self.linker.reduce_constant(value)) is not NotImplemented:
            return link
        if has_plain_instances(cls := type(value)):
            state = collect_attributes(value)
            return load_enum_value, (token, name, cls), state, None, None, fill_class_constant
        if cls is not functools.partial:  # Another reduction may refer to `value` itself.
            return NotImplemented
        return select_enum_value, (token, name, Reduction(*value.__reduce__()))

    def _assign_class_token(self, cls: type) -> str | None:
        token = self._compute_class_token(cls)
        if token and issubclass(cls, enum.Enum) and self.references is None:
            for name, member in cls.__members__.items():
                if (
                    _has_identity_hash(member._value_)
                    and id(member._value_) not in loaded_sentinels
                ):
                    self._enum_values[id(member._value_)] = token, name
        return token

    def _compute_class_token(self, cls: type) -> str | None:
        if token := self._class_tokens.get(cls):
            return token
        if cls not in loaded_class_tokens and _has_identity_constants(cls):
            return None
        digest = compute_class_digest(cls)
        if cls in loaded_class_tokens and loaded_class_digests.get(cls, digest) == digest:
            return loaded_class_tokens[cls]
        return self._create_class_token(cls, digest)

    def _create_class_token(self, cls: type, digest: str) -> str:
        # The digest covers closures, and is equal in equal executions. The index separates the
        # equal classes of one value.
        prefix = f"{cls.__name__}-{digest}"
        tokens = (f"{prefix}-{index}{TASK_TOKEN_SUFFIX}" for index in itertools.count())
        self._class_tokens[cls] = next(self._unused_tokens.setdefault(prefix, tokens))
        return self._class_tokens[cls]

    def _replace_collection(self, value: Any) -> object:
        # The bytes of an output must not depend on the order of a set.
        is_sent_set = self.references is not None and type(value) is not tuple
        if is_sent_set and (call := self._set_reducer.reduce_set(value)):
            return call
        if len(value) < MIN_COLUMN_LENGTH:
            return super()._replace_collection(value)
        cls: type = type(value)
        items = value if cls is tuple else sort_large_set(value, self.set_sorter)
        collection = LargeCollection(cls, items)
        if cls is set:
            return collection
        # A key takes a call for each item, so the first collection with these ends avoids it.
        summary = cls, len(items), self._build_key((items[0], items[-1]))
        first_collection = self._first_collections.setdefault(summary, collection)
        if first_collection is collection:
            return collection
        if first_collection is not None:
            self._first_collections[summary] = None
            self._representatives[cls, self._build_key(first_collection.items)] = first_collection
        return self._representatives.setdefault((cls, self._build_key(items)), collection)


class _ClassDigestPickler(ValuePickler):
    def _assign_class_token(self, cls: type) -> str | None:
        return loaded_class_tokens.get(cls)


def compute_class_digest(cls: type) -> str:
    return hash_pickle(_ClassDigestPickler(None, False), cls)


def hash_pickle(pickler: CanonicalPickler, value: object) -> str:
    pickler.dump(value)
    hasher = xxhash.xxh3_128(b"".join(pickler.chunks))
    for buffer in pickler.buffers:
        hasher.update(xxhash.xxh3_128_digest(buffer))
    return hasher.hexdigest()


def _has_identity_constants(cls: type) -> bool:
    """Return whether a copy of an instance could not equal the constant of a shared `cls`."""
    if issubclass(cls, enum.Enum) or ("<locals>" in cls.__qualname__ and has_plain_instances(cls)):
        return False
    return any(type(item) is cls and _has_identity_hash(item) for item in vars(cls).values())


def _has_identity_hash(value: object) -> bool:
    identity_hash: object = object.__hash__
    is_named = value is None or isinstance(value, type)
    return not is_named and type(value).__hash__ is identity_hash


def wrap_buffer(data: memoryview) -> object:
    """`data` views a whole array. Collecting an exported view can crash (CPython gh-77894)."""
    return bytearray(data) if len(data) < MIN_OUT_OF_BAND_SIZE else pickle.PickleBuffer(data.obj)


@functools.cache
def import_arrays() -> Any:
    return importlib.import_module("caravel.serialization.memory.arrays")
