"""Which items of its inputs a task takes. See journal/item-edges.md.

The arguments of such a task refer to selections instead of inputs: each is a whole input or one of
its items. The selections precede the arguments, so they are part of every copy of the call.
"""

import itertools
import operator
import struct
import zlib
from array import array
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from caravel.protocol.limits import MAX_EDGE_COUNT
from caravel.protocol.structs import Record

SELECTION_PREFIX = b"S"  # A pickle starts with another byte.

WHOLE = 0
ITEM = 1
SHARED_ITEM = 2  # Other tasks take the same item.
CONTAINER = 3  # The task is `node[key]` itself, and needs no other item of its input.

_COLUMN_COUNT = 3


class Selections(NamedTuple):
    """Each list has one item per selection."""

    input_positions: list[int]
    modes: list[int]
    key_ids: list[int]  # See `protocol.output_parts`. 0 for a whole input.

    def list_whole_positions(self) -> list[int]:
        pairs = zip(self.input_positions, self.modes, strict=True) if WHOLE in self.modes else ()
        return [position for position, mode in pairs if mode == WHOLE]


class SelectingArguments(Record):
    columns: bytes  # The `Selections`.
    keys: bytes  # A pickled dict of the keys that differ from their IDs. Only executors load it.
    # By how much the seed position of each item precedes the task's. It is no part of the call.
    seed_offsets: bytes
    arguments: bytes


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(SelectingArguments).decode


def has_selections(arguments: bytes) -> bool:
    return arguments[:1] == SELECTION_PREFIX


def encode_arguments(
    selections: Selections, keys: bytes, seed_offsets: Sequence[int], arguments: bytes
) -> bytes:
    columns = _pack_integers([*selections.input_positions, *selections.modes, *selections.key_ids])
    record = SelectingArguments(columns, keys, _pack_integers(seed_offsets), arguments)
    return SELECTION_PREFIX + _encode(record)


def decode_arguments(arguments: bytes) -> SelectingArguments:
    return _decode(memoryview(arguments)[1:])


def remove_selections(arguments: bytes) -> bytes:
    return decode_arguments(arguments).arguments if has_selections(arguments) else arguments


def read_selections(arguments: bytes, input_count: int) -> Selections | None:
    """Return None if `arguments` have no valid selections. Users' code may have built them."""
    if not has_selections(arguments):
        return None
    try:
        values = unpack_integers(decode_arguments(arguments).columns)
    except (ValueError, zlib.error):
        return None
    count, extra_count = divmod(len(values), _COLUMN_COUNT)
    positions, key_ids = values[:count], values[2 * count :]
    if extra_count or not count or min(positions) < 0 or max(positions) >= input_count:
        return None
    if min(key_ids) < -(1 << 63) or max(key_ids) >= 1 << 63:
        return None
    return Selections(positions, values[count : 2 * count], key_ids)


def _pack_integers(values: Sequence[int]) -> bytes:
    """The differences within an exchange repeat, so its selections take almost no space."""
    differences = map(operator.sub, values, itertools.chain([0], values))
    return zlib.compress(struct.pack(f"{len(values)}q", *differences), 1, -zlib.MAX_WBITS)


def unpack_integers(data: bytes) -> list[int]:
    max_size = 8 * _COLUMN_COUNT * MAX_EDGE_COUNT
    differences = zlib.decompressobj(-zlib.MAX_WBITS).decompress(data, max_size)
    return list(itertools.accumulate(array("q", differences)))
