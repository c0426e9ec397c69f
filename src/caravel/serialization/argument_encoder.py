"""Encodes the arguments of a run's tasks in the format that `calls` describes."""

import functools
import marshal
import pickle
import types
from collections.abc import Callable, Collection, Sequence
from typing import Any

from caravel.protocol.limits import MAX_INLINE_LITERAL_SIZE, MAX_TOTAL_INLINE_ARGUMENT_SIZE
from caravel.serialization.calls import DIRECT_FORMAT, INDIRECT_FORMAT, Location
from caravel.serialization.canonical import NUMBER_TYPES
from caravel.serialization.literals import BlobRange, LiteralTable
from caravel.serialization.pickler import PICKLE_PROTOCOL, CodePickler, CodeReferences, Dependency
from caravel.serialization.values import serialize_value

_MAX_INDIRECT_ARGUMENTS_SIZE = 40
_MIN_SHARED_COLLECTION_LENGTH = 128
_COLLECTION_TYPES = frozenset({list, tuple, dict, set, frozenset})
_ARRAY_BASE_CLASSES = frozenset({("numpy", "ndarray"), ("pandas", "NDFrame")})

_Reference = Dependency | bytes | BlobRange
# Serialized data and its references, or a lone reference and None.
_EncodedArgument = tuple[_Reference, list[_Reference] | None]


class SharedValue:
    """Inside an argument, loads as `value`, which is stored once however many tasks hold it."""

    __slots__ = ("value",)

    def __init__(self, value: object) -> None:
        self.value = value


class ArgumentEncoder:
    """Serializes each argument object once, and finds the dependencies inside it."""

    def __init__(self, references: CodeReferences) -> None:
        self.literal_table = LiteralTable()
        self._references = references
        self._pickler = _ArgumentPickler(references, self._encode_value)
        # Each entry holds its object, so that the `id` is not reused.
        self._arguments: dict[int, tuple[_EncodedArgument, object]] = {}
        self._values: dict[int, tuple[bytes | BlobRange, object]] = {}
        self._inline_size = 0

    def encode_arguments(
        self, arguments: Sequence[Any], keyword_names: tuple[str, ...]
    ) -> tuple[bytes, Collection[Any], Collection[int]]:
        """Return the encoding, its distinct dependencies, and the blob indices that it needs."""
        input_positions: dict[Dependency, int] = {}
        blob_positions: dict[int, int] = {}
        expressions: list[object] = []
        for value in arguments:
            value_type = type(value)
            if value_type in NUMBER_TYPES:
                expressions.append(value)
            elif isinstance(value, Dependency):
                expressions.append((input_positions.setdefault(value, len(input_positions)),))
            elif value_type in (str, bytes) and len(value) <= MAX_INLINE_LITERAL_SIZE:
                expressions.append(value)
            elif value_type is list and all(isinstance(item, Dependency) for item in value):
                expressions.append(
                    [input_positions.setdefault(item, len(input_positions)) for item in value]
                )
            else:
                expressions.append(self._build_expression(value, input_positions, blob_positions))
        data = pickle.dumps((DIRECT_FORMAT, expressions, keyword_names), PICKLE_PROTOCOL)
        self._inline_size += len(data)
        if (
            self._inline_size > MAX_TOTAL_INLINE_ARGUMENT_SIZE
            and len(data) > _MAX_INDIRECT_ARGUMENTS_SIZE
        ):
            location = _locate(self.literal_table.store_data(data), input_positions, blob_positions)
            data = pickle.dumps((INDIRECT_FORMAT, location, ()), PICKLE_PROTOCOL)
        return data, input_positions, blob_positions

    def _build_expression(
        self, value: Any, input_positions: dict[Dependency, int], blob_positions: dict[int, int]
    ) -> object:
        entry = self._arguments.get(id(value))
        if entry is None:
            entry = self._arguments[id(value)] = self._encode_argument(value), value
        data, references = entry[0]
        location = _locate(data, input_positions, blob_positions)
        if references is None:
            return (location,)
        return location, [_locate(item, input_positions, blob_positions) for item in references]

    def _encode_argument(self, value: Any) -> _EncodedArgument:
        if self._pickler.is_shareable(value):
            return self._encode_value(value), None
        data, references = self._pickler.pickle_argument(value)
        return self.literal_table.add_literal(data), references

    def _encode_value(self, value: object) -> bytes | BlobRange:
        entry = self._values.get(id(value))
        if entry is None:
            data = b"".join(serialize_value(value, self._references))
            entry = self._values[id(value)] = self.literal_table.add_literal(data), value
        return entry[0]


class _ArgumentPickler(CodePickler):
    """Replaces with references the dependencies, and the parts that other tasks may also hold."""

    def __init__(
        self, references: CodeReferences, encode_value: Callable[[object], bytes | BlobRange]
    ) -> None:
        self._chunks: list[bytes] = []
        super().__init__(self._chunks.append, references)
        self._encode_value = encode_value
        self._argument_references: list[_Reference] = []
        self._reference_indices: dict[int, int] = {}
        self._checked_collections: dict[int, tuple[bool, object]] = {}

    def pickle_argument(self, value: object) -> tuple[bytes, list[_Reference]]:
        # `clear_memo` would keep, and each time wipe, the largest table so far.
        self.memo: dict[int, object] = {}
        self._chunks.clear()
        self._reference_indices.clear()
        self._argument_references = []
        self.dump(value)
        return b"".join(self._chunks), self._argument_references

    def persistent_id(self, value: Any) -> int | None:
        if type(value) in NUMBER_TYPES:
            return None
        if type(value) is SharedValue:
            value = value.value
        elif not isinstance(value, Dependency) and not self.is_shareable(value):
            return None
        index = self._reference_indices.setdefault(id(value), len(self._argument_references))
        if index == len(self._argument_references):
            is_dependency = isinstance(value, Dependency)
            self._argument_references.append(value if is_dependency else self._encode_value(value))
        return index

    def is_shareable(self, value: Any) -> bool:
        """Return whether `value` may be large and can be pickled apart from its container."""
        value_type: type = type(value)
        if value_type is str or value_type is bytes or value_type is bytearray:
            return len(value) > MAX_INLINE_LITERAL_SIZE
        if value_type not in _COLLECTION_TYPES:
            if value_type is types.FunctionType:
                return value.__module__ == "__main__" or "<" in value.__qualname__
            return _is_array_type(value_type)
        if len(value) < _MIN_SHARED_COLLECTION_LENGTH:
            return False
        entry = self._checked_collections.get(id(value))
        if entry is None:
            entry = self._checked_collections[id(value)] = _is_plain_data(value), value
        return entry[0]


def _locate(
    reference: _Reference, input_positions: dict[Dependency, int], blob_positions: dict[int, int]
) -> int | Location:
    if isinstance(reference, bytes):
        return reference
    if isinstance(reference, BlobRange):
        position = blob_positions.setdefault(reference.blob_index, len(blob_positions))
        return position, reference.offset, reference.size
    return input_positions.setdefault(reference, len(input_positions))


def _is_plain_data(collection: Any) -> bool:
    """Return whether `collection` holds no dependency and no object that compares by identity."""
    try:
        marshal.dumps(collection)
    except ValueError:
        return False
    return True


@functools.lru_cache
def _is_array_type(cls: type) -> bool:
    return any(
        (base.__module__.partition(".")[0], base.__name__) in _ARRAY_BASE_CLASSES
        for base in cls.__mro__
    )
