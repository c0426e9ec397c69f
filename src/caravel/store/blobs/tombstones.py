"""The ledger's tombstones, in a third of the memory of a dict (journal/soak.md)."""

import bisect
import zlib
from array import array
from collections.abc import Iterator

import msgspec

from caravel.protocol.identifiers import BlobId

_MAX_SEGMENT_LENGTH = 15  # Up to this length, a MessagePack map has a header of one byte.
_MSGPACK_MAP32 = b"\xdf"
_SEGMENT_ID_LIMIT = 1 << 40
_HASH_LIMIT = 1 << 24

_decode_map = msgspec.msgpack.Decoder(dict[BlobId, int]).decode


class TombstoneTable:
    """Maps blob IDs to GC epochs, in the order of their last addition.

    The entries are in encoded segments. A sorted array has one key per entry: a hash of its blob
    ID, followed by the ID of its segment.
    """

    def __init__(self, encoded_map: msgspec.Raw | None = None) -> None:
        self._segments: dict[int, bytes] = {}  # In ascending order of ID. None is empty.
        entries = list(_decode_map(encoded_map).items()) if encoded_map else []
        keys: list[int] = []
        for segment_id, start in enumerate(range(0, len(entries), _MAX_SEGMENT_LENGTH)):
            segment = dict(entries[start : start + _MAX_SEGMENT_LENGTH])
            self._segments[segment_id] = msgspec.msgpack.encode(segment)
            keys += (_compute_min_key(blob_id) + segment_id for blob_id in segment)
        self._keys = array("Q", sorted(keys))

    def __len__(self) -> int:
        return len(self._keys)

    def get_epoch(self, blob_id: BlobId, default_epoch: int) -> int:
        segment_id = self._find_segment(blob_id)
        return default_epoch if segment_id is None else self._read_segment(segment_id)[blob_id]

    def add_tombstone(self, blob_id: BlobId, gc_epoch: int) -> None:
        if (segment_id := self._find_segment(blob_id)) is not None:
            self._remove_tombstone(segment_id, blob_id)
        segment_id = next(reversed(self._segments), 0)
        entries = self._read_segment(segment_id) if self._segments else {}
        if len(entries) == _MAX_SEGMENT_LENGTH:
            segment_id, entries = segment_id + 1, {}
        entries[blob_id] = gc_epoch
        self._segments[segment_id] = msgspec.msgpack.encode(entries)
        bisect.insort(self._keys, _compute_min_key(blob_id) + segment_id)

    def remove_oldest(self) -> int:
        """Return the epoch of the removed tombstone."""
        segment_id = next(iter(self._segments))
        return self._remove_tombstone(segment_id, next(iter(self._read_segment(segment_id))))

    def iterate_newest_first(self) -> Iterator[tuple[BlobId, int]]:
        for segment_id in reversed(self._segments):
            yield from reversed(self._read_segment(segment_id).items())

    def encode_map(self) -> msgspec.Raw:
        """Return all entries as one MessagePack map, without decoding any."""
        bodies = (segment[1:] for segment in self._segments.values())
        return msgspec.Raw(b"".join([_MSGPACK_MAP32, len(self).to_bytes(4), *bodies]))

    def _read_segment(self, segment_id: int) -> dict[BlobId, int]:
        return _decode_map(self._segments[segment_id])

    def _find_segment(self, blob_id: BlobId) -> int | None:
        min_key = _compute_min_key(blob_id)
        start = bisect.bisect_left(self._keys, min_key)
        stop = bisect.bisect_left(self._keys, min_key + _SEGMENT_ID_LIMIT, start)
        for key in self._keys[start:stop]:
            if blob_id in self._read_segment(key - min_key):
                return key - min_key
        return None

    def _remove_tombstone(self, segment_id: int, blob_id: BlobId) -> int:
        del self._keys[bisect.bisect_left(self._keys, _compute_min_key(blob_id) + segment_id)]
        entries = self._read_segment(segment_id)
        gc_epoch = entries.pop(blob_id)
        if entries:
            self._segments[segment_id] = msgspec.msgpack.encode(entries)
        else:
            del self._segments[segment_id]
        return gc_epoch


def _compute_min_key(blob_id: BlobId) -> int:
    return zlib.crc32(blob_id) % _HASH_LIMIT * _SEGMENT_ID_LIMIT
