"""Encodes the arguments of a run's tasks in the format that `decoder` describes."""

import itertools
import pickle
from collections.abc import Callable, Collection, Sequence
from typing import Any

from caravel.protocol.limits import (
    MAX_INLINE_LITERAL_SIZE,
    MAX_PACKED_LITERAL_SIZE,
    MAX_TOTAL_INLINE_ARGUMENT_SIZE,
)
from caravel.serialization.arguments.decoder import (
    DIRECT_FORMAT,
    INDIRECT_FORMAT,
    Location,
    load_bundle,
)
from caravel.serialization.arguments.literals import BlobRange, LiteralTable
from caravel.serialization.arguments.pickler import ArgumentPickler
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.arguments.snapshots import ArgumentSnapshot, LinkedArgument
from caravel.serialization.literals.large_bytes import join_buffers
from caravel.serialization.pickling.canonical import NUMBER_TYPES
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL, Dependency
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.task_state.state_reducers import Call
from caravel.serialization.values import serialize_value

_MAX_INDIRECT_ARGUMENTS_SIZE = 40
_MIN_BUNDLED_PART_COUNT = 16

_Reference = Dependency | bytes | BlobRange
# Serialized data and its references, or a lone reference and None.
_EncodedArgument = tuple[_Reference, list[_Reference] | None]
InputBinder = Callable[[int], Dependency]
"""Returns a dependency for the running task's input at a position."""


class ArgumentEncoder:
    """Serializes each argument object once, and finds the dependencies inside it."""

    def __init__(
        self, references: ReferenceCollector, bind_input: InputBinder | None = None
    ) -> None:
        self._bind_input = bind_input
        self.literal_table = LiteralTable()
        self._references = references
        self._pickler = ArgumentPickler(references)
        # An entry has the object's random generators, and holds it so that its `id` is not reused.
        self._entries: dict[int, tuple[_EncodedArgument, list[Any], object]] = {}
        self._inline_size = 0
        self._bundles: dict[tuple[bytes, ...], bytes] = {}
        self._bundled_parts: set[bytes] = set()

    def encode_arguments(
        self, arguments: Sequence[Any], keyword_names: tuple[str, ...]
    ) -> tuple[bytes, Collection[Any], Collection[int]]:
        """Return the encoding, its distinct dependencies, and the blob indices that it needs."""
        input_positions: dict[Dependency, int] = {}
        blob_positions: dict[int, int] = {}
        expressions: list[object] = []
        expressions_by_id: dict[int, object] = {}
        for value in arguments:
            value_type = type(value)
            if value_type in NUMBER_TYPES and value == value:  # A NaN has an identity.
                expressions.append(value)
            elif isinstance(value, Dependency):
                expressions.append((input_positions.setdefault(value, len(input_positions)),))
            elif value_type in (str, bytes) and len(value) <= MAX_INLINE_LITERAL_SIZE:
                expressions.append(value)
            elif value_type is list and all(map(isinstance, value, itertools.repeat(Dependency))):
                expressions.append(_list_positions(value, input_positions))
            elif value_type is LinkedArgument:
                expression = self._build_expression(value.snapshot, input_positions, blob_positions)
                expression = expressions_by_id.setdefault(id(value.snapshot), expression)
                expressions.append({value.key: expression})
            else:
                expression = self._build_expression(value, input_positions, blob_positions)
                expressions.append(expressions_by_id.setdefault(id(value), expression))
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
        data, references = self._encode_object(value, is_part=False)
        location = _locate(data, input_positions, blob_positions)
        if references is None:
            return (location,)
        return location, [_locate(item, input_positions, blob_positions) for item in references]

    def _encode_object(self, value: object, is_part: bool) -> _EncodedArgument:
        generators = self._references.generators
        key = -id(value) if is_part else id(value)
        if (entry := self._entries.get(key)) is not None:
            generators += entry[1]
            return entry[0]
        if (dependency := self._find_passed_input(value)) is not None:
            self._entries[key] = (dependency, None), [], value
            return dependency, None
        generator_count = len(generators)
        data, parts = self._serialize_object(value, is_part)
        if parts and type(value) is ArgumentSnapshot and (bundle := self._bundle_parts(value)):
            data, parts = bundle, None
        encoded = (
            self.literal_table.add_literal(data),
            parts and list(map(self._encode_part, parts)),
        )
        self._entries[key] = encoded, generators[generator_count:], value
        return encoded

    def _bundle_parts(self, snapshot: ArgumentSnapshot) -> bytes | None:
        """Join the parts of a value that many tasks take, or each would name all their blobs."""
        parts = snapshot.parts or []
        if not snapshot.is_repeated or len(parts) < _MIN_BUNDLED_PART_COUNT:
            return None
        if any(
            isinstance(item, Dependency) or self._find_passed_input(item) is not None
            for item in parts
        ):
            return None
        key = snapshot.data, *(self._serialize_object(item, is_part=True)[0] for item in parts)
        large_parts = {item for item in key if len(item) > MAX_PACKED_LITERAL_SIZE}
        # A part is in one bundle at most, so the literals at most double.
        if key not in self._bundles and large_parts and large_parts.isdisjoint(self._bundled_parts):
            self._bundled_parts |= large_parts
            call = Call(load_bundle, *map(pickle.PickleBuffer, key))
            self._bundles[key] = join_buffers(serialize_value(call))
        return self._bundles.get(key)

    def _find_passed_input(self, value: object) -> Dependency | None:
        if self._bind_input is None:
            return None
        if type(value) is ArgumentSnapshot and value.is_unchanged_input:
            value.verify_content()
            value = value.value
        elif type(value) not in (bytes, str):
            return None
        position = running_task.find_input_position(value)
        return None if position is None else self._bind_input(position)

    def _encode_part(self, part: object) -> _Reference:
        return part if isinstance(part, Dependency) else self._encode_object(part, is_part=True)[0]

    def _serialize_object(self, value: object, is_part: bool) -> tuple[bytes, list[Any] | None]:
        if type(value) is ArgumentSnapshot:
            value.verify_content()
            if value.references is not None:
                self._references.generators += value.references.generators
            return value.get_data(), value.parts
        if is_part or self._pickler.is_shareable(value):
            return join_buffers(serialize_value(value, self._references)), None
        return self._pickler.pickle_argument(value)


def _list_positions(items: list[Dependency], input_positions: dict[Dependency, int]) -> list[int]:
    if not input_positions:
        input_positions.update(zip(items, itertools.count()))
        if len(input_positions) == len(items):
            return list(input_positions.values())
        input_positions.clear()
    return [input_positions.setdefault(item, len(input_positions)) for item in items]


def _locate(
    reference: _Reference, input_positions: dict[Dependency, int], blob_positions: dict[int, int]
) -> int | Location:
    if isinstance(reference, bytes):
        return reference
    if isinstance(reference, BlobRange):
        position = blob_positions.setdefault(reference.blob_index, len(blob_positions))
        return position, reference.offset, reference.size
    return input_positions.setdefault(reference, len(input_positions))
