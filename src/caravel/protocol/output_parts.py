"""The layout of an output whose items are serialized separately, and of a bundle of such parts.

    output: header, an entry for each part, their key IDs unless those are indices, then the parts
    bundle: a nonce, the start and the size of each part, then the parts

The entries of a dict or another object are sorted by key ID. A dict's last part is the list of its
keys, and an object's first part is the object itself. An entry has a tag that ties its part's bytes
to its key and to the output's committed root, so one part is verified without the others.
Workers read this layout, and never a part's content.
"""

import bisect
import itertools
import struct
from array import array
from collections.abc import Iterable, Sequence
from typing import Annotated, Protocol

import xxhash
from msgspec import Meta

from caravel.protocol.limits import KIB
from caravel.protocol.structs import FrozenRecord

Segment = bytes | memoryview

PARTS_FORMAT = b"\x06"
LIST_KIND, TUPLE_KIND, DICT_KIND, OBJECT_KIND = b"l", b"t", b"d", b"o"
# The ID of an `int` key is that key. Other keys have hashes from this value on.
MIN_HASHED_KEY_ID = 1 << 61
UNKNOWN_KEY_ID = 1 << 62  # No reader asks for it.
MAX_SIZED_PART_COUNT = 32
BUNDLE_NONCE_SIZE = 16

_Natural = Annotated[int, Meta(ge=0, le=(1 << 63) - 1)]
_HEADER = struct.Struct("<ccxxIQ")  # The format, the kind, the part count and the root.
_ENTRY = struct.Struct("<QQQ")  # The start, the size and the tag.
_HEADER_SIZE, _ENTRY_SIZE = _HEADER.size, _ENTRY.size
_KEYED_KINDS = DICT_KIND, OBJECT_KIND
_SEED_MASK = (1 << 64) - 1
_MIN_LARGE_PART_SIZE = 4 * KIB
_LARGE_PART_ALIGNMENT, _SMALL_PART_ALIGNMENT = 64, 16
_PADDINGS = [bytes(size) for size in range(_LARGE_PART_ALIGNMENT)]


class OutputBytes(Protocol):
    def __getitem__(self, bounds: slice, /) -> Segment: ...


class PartSummary(FrozenRecord, frozen=True):
    """What the commit of an output in parts records about them."""

    root: _Natural
    part_count: Annotated[int, Meta(ge=1)]
    # By key ID. None if it has more parts than this can have.
    sizes: Annotated[dict[int, _Natural], Meta(max_length=MAX_SIZED_PART_COUNT)] | None
    # Its items may have shared objects, which the parts do not preserve. No task reads it whole.
    is_detached: bool = False

    def estimate_size(self, key_id: int, output_size: int) -> int:
        return (self.sizes and self.sizes.get(key_id)) or output_size // self.part_count


def build_parts(
    kind: bytes, key_ids: Sequence[int], parts: Sequence[Sequence[Segment]], is_detached: bool
) -> tuple[list[Segment], PartSummary]:
    """Return the segments of an output. `parts` has the segments of each serialized item."""
    count, sizes, hashes = len(parts), list[int](), list[int]()
    for key_id, part in zip(key_ids, parts, strict=True):
        if len(part) == 1:
            sizes.append(len(part[0]))
            hashes.append(xxhash.xxh3_64_intdigest(part[0], key_id & _SEED_MASK))
        else:
            hasher = xxhash.xxh3_64(seed=key_id & _SEED_MASK)
            for segment in part:
                hasher.update(segment)
            sizes.append(sum(map(len, part)))
            hashes.append(hasher.intdigest())
    root = xxhash.xxh3_64_intdigest(array("Q", hashes)) >> 1
    table_size = _HEADER_SIZE + count * (_ENTRY_SIZE + 8 * (kind in _KEYED_KINDS))
    starts, segments = _align_parts(table_size, parts, sizes)
    entries = list(map(_ENTRY.pack, starts, sizes, map((root ^ count).__xor__, hashes)))
    if kind in _KEYED_KINDS:
        order = sorted(range(count), key=key_ids.__getitem__)
        entries = [*map(entries.__getitem__, order), array("q", sorted(key_ids)).tobytes()]
    table = b"".join([_HEADER.pack(PARTS_FORMAT, kind, count, root), *entries])
    known_sizes = dict(zip(key_ids, sizes, strict=True)) if count <= MAX_SIZED_PART_COUNT else None
    return [table, *segments], PartSummary(root, count, known_sizes, is_detached)


def _align_parts(
    offset: int, parts: Iterable[Sequence[Segment]], sizes: Iterable[int]
) -> tuple[list[int], list[Segment]]:
    """Return the start of each part, and few segments for all that follows `offset`."""
    starts: list[int] = []
    segments: list[Segment] = []
    small_segments: list[Segment] = []
    for part, size in zip(parts, sizes, strict=True):
        is_small = size < _MIN_LARGE_PART_SIZE
        if padding_size := -offset % (_SMALL_PART_ALIGNMENT if is_small else _LARGE_PART_ALIGNMENT):
            small_segments.append(_PADDINGS[padding_size])
        starts.append(offset + padding_size)
        offset += padding_size + size
        if is_small:
            small_segments += part
        else:
            segments += b"".join(small_segments), *part
            small_segments = []
    return starts, [*segments, b"".join(small_segments)]


def has_parts(data: Segment) -> bool:
    return data[:1] == PARTS_FORMAT


def list_parts(data: Segment) -> tuple[bytes, list[memoryview]]:
    """Return the kind of an output, and its parts in their original order."""
    view = memoryview(data)
    _, kind, count, _ = _HEADER.unpack_from(view)
    entries = _ENTRY.iter_unpack(view[_HEADER_SIZE : _HEADER_SIZE + count * _ENTRY_SIZE])
    return kind, [view[start : start + size] for start, size, _ in sorted(entries)]


def find_part(output: OutputBytes, key_id: int, root: int | None = None) -> Segment | None:
    """Return the part of `key_id`, or None if it is absent or does not match a given `root`."""
    _, kind, count, _ = _HEADER.unpack(output[:_HEADER_SIZE])
    if kind in _KEYED_KINDS:
        start = _HEADER_SIZE + count * _ENTRY_SIZE
        key_ids = memoryview(output[start : start + 8 * count]).cast("q")
        index = bisect.bisect_left(key_ids, key_id)
        if index == count or key_ids[index] != key_id:
            return None
    elif -count <= key_id < count:
        index = key_id = key_id % count
    else:
        return None
    offset = _HEADER_SIZE + index * _ENTRY_SIZE
    start, size, tag = _ENTRY.unpack(output[offset : offset + _ENTRY_SIZE])
    part = output[start : start + size]
    if root is None or xxhash.xxh3_64_intdigest(part, key_id & _SEED_MASK) == tag ^ root ^ count:
        return part
    return None


def build_bundle(nonce: bytes, parts: Sequence[Segment]) -> list[Segment]:
    """`nonce` gives each bundle its own digest, so no two tasks await one object."""
    sizes = list(map(len, parts))
    table_size = BUNDLE_NONCE_SIZE + 16 * len(parts)
    starts, segments = _align_parts(table_size, zip(parts), sizes)
    return [nonce + array("Q", itertools.chain(starts, sizes)).tobytes(), *segments]


def list_bundle_parts(bundle: memoryview, count: int) -> list[memoryview]:
    """A part that its holder did not find is empty."""
    table = bundle[BUNDLE_NONCE_SIZE : BUNDLE_NONCE_SIZE + 16 * count].cast("Q").tolist()
    ranges = zip(table[:count], table[count:], strict=True)
    return [bundle[start : start + size] for start, size in ranges]
