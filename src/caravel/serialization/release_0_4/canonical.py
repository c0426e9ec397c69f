"""The picklers of Caravel 0.2, 0.3 and 0.4."""

import datetime
import enum
import functools
import importlib
import itertools
import marshal
import pickle
import sys
from collections.abc import Hashable, Iterator
from typing import Any

import xxhash

from caravel.serialization.adapters.registry import get_adapter
from caravel.serialization.pickling import canonical
from caravel.serialization.pickling.columns import (
    MARSHAL_VERSION,
    NUMBER_TYPES,
    Reduction,
    SharedContainerError,
    load_dict_items,
)
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL
from caravel.serialization.pickling.stable_reducers import find_stable_reducer
from caravel.serialization.randomness.generators import SHARED_GENERATOR_KEY, _create_generator
from caravel.serialization.release_0_4.columns import (
    MIN_COLUMN_LENGTH,
    MIN_OUT_OF_BAND_SIZE,
    ColumnEncoder,
)
from caravel.serialization.release_0_4.pickler import CodePickler
from caravel.serialization.release_0_4.set_order import SetSorter, sort_large_set
from caravel.serialization.shared_state import shared_state
from caravel.serialization.user_classes.classes import (
    TASK_TOKEN_SUFFIX,
    loaded_class_digests,
    loaded_class_tokens,
)

_UNCHANGED_TYPES = NUMBER_TYPES | {list, dict, type}
_SMALL_IMMUTABLE_TYPES = frozenset(
    {range, slice, datetime.date, datetime.datetime, datetime.time, datetime.timedelta}
)
_KEY_PREFIX_SIZE = 64
_DTYPE_KEY = object()  # Not a string, since a tuple of strings is its own key.
# Pickle marks a read-only buffer in the stream, so this writable one stands in for every buffer.
_BUFFER_PLACEHOLDER = pickle.PickleBuffer(bytearray())


class _LargeCollection:
    """Loads as a `collection_type` of `items`, which are stored as columns."""

    __slots__ = ("collection_type", "items")

    def __init__(self, collection_type: type, items: Any) -> None:
        self.collection_type = collection_type
        self.items = items

    def reduce_to_columns(self, encoder: ColumnEncoder) -> tuple[Any, ...]:
        cls, items = self.collection_type, self.items
        # A mutable collection exists before its items load, because they may refer to it.
        if cls is dict:
            columns = encoder.encode_column([*items]), encoder.encode_column([*items.values()])
            return dict, (), columns, None, None, load_dict_items
        column = encoder.encode_column(items)
        if cls is list or cls is set:
            return cls, (), column, None, None, list.extend if cls is list else set.update
        return cls, (column,)


class CanonicalPickler(CodePickler):
    """Pickles one value into `chunks` and the out-of-band `buffers`."""

    marks_shared_state = False

    def __init__(self) -> None:
        self.chunks: list[bytes] = []
        self.buffers: list[memoryview] = []
        super().__init__(self.chunks.append, lambda _placeholder: None)
        self._representatives: dict[Hashable, object] = {}
        # Each entry holds the original too, so that its `id` is not reused.
        self._replacements: dict[int, tuple[object, object]] = {}
        self._first_bytes: dict[Hashable, bytes] = {}
        self._set_sorter = SetSorter()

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
            return _import_arrays().reduce_array(value, _wrap_buffer, self.marks_shared_state)
        return super().reducer_override(value)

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
        items = self._set_sorter.sort_items(value)
        if type(value) is set:
            # The set exists before its items load, because they may refer to it.
            return Reduction(set, (), items, None, None, set.update)
        return self._intern_reduction(frozenset, (tuple(items),))

    def _intern_reduction(self, constructor: Hashable, arguments: tuple[Any, ...]) -> object:
        key = constructor, self._build_key(arguments)
        return self._representatives.setdefault(key, Reduction(constructor, arguments))

    def _build_key(self, items: Any) -> Hashable:
        """Return a key that is equal only for interchangeable items: 1, 1.0 and True are not."""
        if NUMBER_TYPES.issuperset(map(type, items)):
            return marshal.dumps(items, MARSHAL_VERSION)
        return tuple([item if type(item) is str else self._build_item_key(item) for item in items])

    def _build_item_key(self, item: Any) -> Hashable:
        if type(item) in NUMBER_TYPES:
            return marshal.dumps(item, MARSHAL_VERSION)
        is_mutable = type(item) in (list, dict, pickle.PickleBuffer)
        replacement = None if is_mutable else self.persistent_id(item)
        return id(item if replacement is None else replacement)

    def _replace_numpy_immutable(self, value: Any, is_dtype: bool) -> object:
        arrays = _import_arrays()
        if is_dtype:
            code = arrays.get_dtype_code(value)
            return code and self._representatives.setdefault((_DTYPE_KEY, code), value)
        reduction = arrays.reduce_scalar(value)
        return reduction and self._intern_reduction(*reduction)


class ValuePickler(CanonicalPickler):
    """Also stores large collections as columns, and stabilizes the objects of some libraries.

    Caravel 0.2 committed the bytes of `CanonicalPickler`, so those must not change.
    """

    marks_shared_state = True  # Caravel 0.3 committed bytes without the marks.
    aliases: Any = None  # The result of `find_aliases` after an earlier pickle of the same value.

    def __init__(self, flattens_mutable_items: bool) -> None:
        super().__init__()
        self._encoder = ColumnEncoder(flattens_mutable_items)
        self._first_collections: dict[Hashable, _LargeCollection | None] = {}
        self._class_tokens: dict[type, str] = {}
        self._unused_tokens: dict[str, Iterator[str]] = {}
        self.arrays: list[Any] = []  # Those that it has pickled.
        self.frame_objects: list[object] = []

    def find_aliases(self) -> Any:
        """Return an `AliasTable` if the value must be pickled again with it."""
        if len(self.arrays) < 2 or self.aliases or not self.marks_shared_state:
            return None
        return _import_arrays().AliasTable(self.arrays, self.frame_objects) or None

    def persistent_id(self, value: Any) -> object:
        value_type = type(value)
        if value_type in NUMBER_TYPES:
            return None
        if value_type is str:
            return self._representatives.setdefault(value, value)
        if value_type is not list and value_type is not dict:
            return CanonicalPickler.persistent_id(self, value)
        if id(value) in self._encoder.flattened_ids:
            raise SharedContainerError
        self._encoder.pickled_ids.add(id(value))
        if len(value) < MIN_COLUMN_LENGTH:
            return None
        entry = _LargeCollection(value_type, value), value
        return self._replacements.setdefault(id(value), entry)[0]

    def reducer_override(self, value: Any) -> Any:
        value_type: type = type(value)
        if value_type is _LargeCollection:
            return value.reduce_to_columns(self._encoder)
        if value_type.__name__ == "ndarray" and value_type.__module__ == "numpy":
            self.arrays.append(value)
            reduction = self.aliases and self.aliases.find_reduction(value)
            return reduction or super().reducer_override(value)
        if get_adapter(value_type.__module__).frames:
            self.frame_objects.append(value)
        elif id(value) in shared_state.generators and self.marks_shared_state:
            return reduce_generator(value, SHARED_GENERATOR_KEY)
        reducer = find_stable_reducer(value_type, is_release_0_4=True)
        if reducer is not None and (reduction := reducer(value)) is not NotImplemented:
            return reduction
        return super().reducer_override(value)

    def _assign_class_token(self, cls: type) -> str | None:
        if token := self._class_tokens.get(cls):
            return token
        if cls not in loaded_class_tokens and _has_identity_constants(cls):
            return None
        if cls in loaded_class_tokens:
            digest = canonical.compute_class_digest(cls)  # The load recorded the current form.
            if loaded_class_digests.get(cls, digest) == digest:
                return loaded_class_tokens[cls]
        digest = compute_class_digest(cls)
        # The digest covers closures, and is equal in equal executions. The index separates the
        # equal classes of one value.
        prefix = f"{cls.__name__}-{digest}"
        tokens = (f"{prefix}-{index}{TASK_TOKEN_SUFFIX}" for index in itertools.count())
        self._class_tokens[cls] = next(self._unused_tokens.setdefault(prefix, tokens))
        return self._class_tokens[cls]

    def _replace_collection(self, value: Any) -> object:
        if len(value) < MIN_COLUMN_LENGTH:
            return super()._replace_collection(value)
        cls: type = type(value)
        items = value if cls is tuple else sort_large_set(value, self._set_sorter)
        collection = _LargeCollection(cls, items)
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
    pickler = _ClassDigestPickler(False)
    pickler.dump(cls)
    hasher = xxhash.xxh3_128(b"".join(pickler.chunks))
    for buffer in pickler.buffers:
        hasher.update(xxhash.xxh3_128_digest(buffer))
    return hasher.hexdigest()


def _has_identity_constants(cls: type) -> bool:
    """Return whether a copy of an instance could not equal the constant of a shared `cls`."""
    if issubclass(cls, enum.Enum):
        constants = [member._value_ for member in cls.__members__.values()]
    else:
        constants = [item for item in vars(cls).values() if type(item) is cls]
    identity_hash: object = object.__hash__
    return any(
        item is not None and not isinstance(item, type) and type(item).__hash__ is identity_hash
        for item in constants
    )


def _wrap_buffer(data: memoryview) -> object:
    return bytearray(data) if len(data) < MIN_OUT_OF_BAND_SIZE else pickle.PickleBuffer(data)


@functools.cache
def _import_arrays() -> Any:
    return importlib.import_module("caravel.serialization.release_0_4.arrays")


def reduce_generator(generator: Any, key: int) -> tuple[Any, ...]:
    constructor, arguments, *remainder = generator.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    return _create_generator, (key, constructor, arguments), *remainder


class _UnmarkedPickler(ValuePickler):
    marks_shared_state = False


def iterate_pickles(value: Any) -> Iterator[CanonicalPickler]:
    """Yield a pickler that has dumped `value` as Caravel 0.4 did, then 0.3, and then 0.2."""
    yield _dump_value(ValuePickler, value)
    yield _dump_value(_UnmarkedPickler, value)
    pickler = CanonicalPickler()
    pickler.dump(value)
    yield pickler


def _dump_value(pickler_type: type[ValuePickler], value: Any, aliases: Any = None) -> ValuePickler:
    for flattens_mutable_items in (True, False):
        pickler = pickler_type(flattens_mutable_items)
        pickler.aliases = aliases
        try:
            pickler.dump(value)
            break
        except SharedContainerError:
            continue
    if aliases := pickler.find_aliases():
        return _dump_value(pickler_type, value, aliases)
    return pickler
