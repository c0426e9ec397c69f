"""Compresses the per-task fields of a large plan, so that no message or log entry is large."""

import functools
import zlib

import msgspec

from caravel.protocol.errors import GraphError, GraphTooLargeError
from caravel.protocol.limits import MAX_PLAN_SIZE
from caravel.protocol.plan import Plan
from caravel.protocol.time_slices import call_beside_loop, pause_if_due

_INDEX_SIZE = 4
# The order is part of the stored format.
_COLUMN_NAMES = (
    *("template_indices", "input_offsets", "input_indices", "successor_offsets"),
    *("successor_indices", "argument_offsets", "arguments", "literal_offsets", "literal_indices"),
    *("output_indices", "group_indices", "seed_positions", "input_owner_indices"),
    "successor_owner_indices",
)
_EMPTY_COLUMNS = dict.fromkeys(_COLUMN_NAMES, b"")


def remove_columns(plan: Plan) -> Plan:
    return msgspec.structs.replace(plan, **_EMPTY_COLUMNS)


def list_columns(plan: Plan) -> list[bytes]:
    return [getattr(plan, name) for name in _COLUMN_NAMES]


def replace_columns(plan: Plan, columns: list[bytes], sizes: list[int]) -> Plan:
    fields = dict(zip(_COLUMN_NAMES, columns, strict=True))
    return msgspec.structs.replace(plan, column_sizes=sizes, **fields)


def measure_plan_size(plan: Plan) -> int:
    """Return the bytes of the unpacked plan, without a copy of its columns."""
    sizes = plan.column_sizes or map(len, list_columns(plan))
    return len(msgspec.msgpack.encode(remove_columns(plan))) + sum(sizes)


def pack_plan(plan: Plan) -> Plan:
    columns = list_columns(plan)
    packed_columns = list(map(_pack_column, _COLUMN_NAMES, columns))
    return replace_columns(plan, packed_columns, list(map(len, columns)))


def unpack_plan(plan: Plan) -> Plan:
    """Return a plan that is not packed as it is. Raise GraphError for a malformed one."""
    if not (sizes := plan.column_sizes):
        return plan
    if len(sizes) != len(_COLUMN_NAMES) or min(sizes) < 0:
        raise GraphError(f"plan field column_sizes={sizes!r:.200} is invalid")
    if (plan_size := sum(sizes)) > MAX_PLAN_SIZE:
        raise GraphTooLargeError(f"{plan_size=} exceeds max_plan_size={MAX_PLAN_SIZE}")
    columns = list(map(_unpack_column, _COLUMN_NAMES, list_columns(plan), sizes))
    return replace_columns(plan, columns, [])


def _pack_column(name: str, data: bytes) -> bytes:
    """Neighboring indices differ mostly in their lowest byte, so each byte position is a row."""
    if name != "arguments":
        rows = []
        for position in range(_INDEX_SIZE):
            rows.append(data[position::_INDEX_SIZE])
            pause_if_due()
        data = b"".join(rows)
    return call_beside_loop(functools.partial(zlib.compress, data, 1))


def _unpack_column(name: str, data: bytes, size: int) -> bytes:
    if name == "arguments":
        return _decompress_column(name, data, size)
    rows, row_size = _decompress_column(name, data, size), size // _INDEX_SIZE
    if size % _INDEX_SIZE:
        raise GraphError(f"plan field {name} has {size=}, which is no multiple of {_INDEX_SIZE}")
    column = bytearray(size)
    for position in range(_INDEX_SIZE):
        pause_if_due()
        column[position::_INDEX_SIZE] = rows[position * row_size : (position + 1) * row_size]
    pause_if_due()
    return bytes(column)


def _decompress_column(name: str, data: bytes, size: int) -> bytes:
    """Stop soon after `size` bytes, whatever `data` would expand to."""
    decompressor, chunks, remaining_size = zlib.decompressobj(), [], size
    try:
        while remaining_size >= 0 and (chunk := decompressor.decompress(data, 1 << 20)):
            chunks.append(chunk)
            data, remaining_size = decompressor.unconsumed_tail, remaining_size - len(chunk)
            pause_if_due()
    except zlib.error as error:
        raise GraphError(f"plan field {name} cannot be decompressed: {error}") from None
    if remaining_size or not decompressor.eof:
        raise GraphError(f"plan field {name} does not have {size=}")
    return call_beside_loop(functools.partial(b"".join, chunks))
