"""A pickler whose bytes do not depend on the history of the process.

Pickle records which objects are identical. For mutable objects that is part of the value, and is
kept. For immutable ones it depends on interning and caches, so `persistent_id` replaces each with
one representative of its value. A persistent ID is therefore the object itself.
"""

import datetime
import functools
import importlib
import marshal
import pickle
import sys
from collections.abc import Hashable
from typing import Any

from caravel.protocol.limits import KIB
from caravel.serialization.pickler import PICKLE_PROTOCOL, CodePickler, CodeReferences
from caravel.serialization.set_order import SetSorter

MIN_OUT_OF_BAND_SIZE = 4 * KIB
NUMBER_TYPES = frozenset({type(None), bool, int, float})
SCALAR_TYPES = NUMBER_TYPES | {complex, str, bytes}

_UNCHANGED_TYPES = NUMBER_TYPES | {list, dict, type}
_SMALL_IMMUTABLE_TYPES = frozenset(
    {range, slice, datetime.date, datetime.datetime, datetime.time, datetime.timedelta}
)
# The last version that records neither object identity nor interning.
_MARSHAL_VERSION = 2
_KEY_PREFIX_SIZE = 64
_DTYPE_KEY = object()  # Not a string, since a tuple of strings is its own key.
# Pickle marks a read-only buffer in the stream, so this writable one stands in for every buffer.
_BUFFER_PLACEHOLDER = pickle.PickleBuffer(bytearray())


class _Reduction:
    """Loads as the object that `reduction` describes."""

    __slots__ = ("reduction",)

    def __init__(self, *reduction: Any) -> None:
        self.reduction = reduction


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
        if type(value) is _Reduction:
            return value.reduction
        numpy = sys.modules.get("numpy")
        if numpy is not None and isinstance(value, (numpy.ndarray, numpy.generic)):
            return _import_arrays().reduce_array(value, _wrap_buffer)
        return super().reducer_override(value)

    def _replace_bytes(self, value: bytes) -> object:
        if len(value) < MIN_OUT_OF_BAND_SIZE:
            return self._representatives.setdefault((bytes, value), value)
        # Hashing reads every byte, so the first value with each length and prefix avoids it.
        key: Hashable = bytes, len(value), value[:_KEY_PREFIX_SIZE]
        if self._first_bytes.setdefault(key, value) != value:
            key = bytes, value
        reduction = _Reduction(bytes, (pickle.PickleBuffer(value),))
        return self._representatives.setdefault(key, reduction)

    def _replace_collection(self, value: Any) -> object:
        if type(value) is tuple:
            return self._representatives.setdefault(self._build_key(value), value)
        items = self._set_sorter.sort_items(value)
        if type(value) is set:
            # The set exists before its items load, because they may refer to it.
            return _Reduction(set, (), items, None, None, set.update)
        return self._intern_reduction(frozenset, (tuple(items),))

    def _intern_reduction(self, constructor: Hashable, arguments: tuple[Any, ...]) -> object:
        key = constructor, self._build_key(arguments)
        return self._representatives.setdefault(key, _Reduction(constructor, arguments))

    def _build_key(self, items: Any) -> Hashable:
        """Return a key that is equal only for interchangeable items: 1, 1.0 and True are not."""
        if NUMBER_TYPES.issuperset(map(type, items)):
            return marshal.dumps(items, _MARSHAL_VERSION)
        return tuple([item if type(item) is str else self._build_item_key(item) for item in items])

    def _build_item_key(self, item: Any) -> Hashable:
        if type(item) in NUMBER_TYPES:
            return marshal.dumps(item, _MARSHAL_VERSION)
        replacement = None if type(item) is pickle.PickleBuffer else self.persistent_id(item)
        return id(item if replacement is None else replacement)

    def _replace_numpy_immutable(self, value: Any, is_dtype: bool) -> object:
        arrays = _import_arrays()
        if is_dtype:
            code = arrays.get_dtype_code(value)
            return code and self._representatives.setdefault((_DTYPE_KEY, code), value)
        reduction = arrays.reduce_scalar(value)
        return reduction and self._intern_reduction(*reduction)


def _wrap_buffer(data: memoryview) -> object:
    return bytearray(data) if len(data) < MIN_OUT_OF_BAND_SIZE else pickle.PickleBuffer(data)


@functools.cache
def _import_arrays() -> Any:
    return importlib.import_module("caravel.serialization.arrays")
