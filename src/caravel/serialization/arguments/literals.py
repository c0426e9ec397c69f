"""Stores each distinct literal of a run once."""

from caravel.protocol.limits import (
    LITERAL_PACK_SIZE,
    MAX_INLINE_LITERAL_SIZE,
    MAX_PACKED_LITERAL_SIZE,
)
from caravel.protocol.structs import FrozenRecord
from caravel.serialization.literals.literal_ids import compute_literal_key
from caravel.serialization.values import BUFFER_ALIGNMENT


class BlobRange(FrozenRecord, frozen=True):
    blob_index: int
    offset: int
    size: int


class LiteralTable:
    """Medium literals share blobs, because each blob costs a file and a fetch."""

    def __init__(self) -> None:
        self.blobs: list[bytes | bytearray] = []
        self._ranges: dict[bytes, BlobRange] = {}
        self._pack = bytearray()
        self._pack_index = -1

    def add_literal(self, data: bytes) -> bytes | BlobRange:
        return data if len(data) <= MAX_INLINE_LITERAL_SIZE else self.store_data(data)

    def store_data(self, data: bytes) -> BlobRange:
        blob_range = self._ranges.get(key := compute_literal_key(data))
        if blob_range is None:
            blob_range = self._ranges[key] = self._append_data(data)
        return blob_range

    def _append_data(self, data: bytes) -> BlobRange:
        if len(data) > MAX_PACKED_LITERAL_SIZE:
            self.blobs.append(data)
            return BlobRange(len(self.blobs) - 1, 0, len(data))
        if not self._pack or len(self._pack) + len(data) > LITERAL_PACK_SIZE:
            self._pack = bytearray()
            self._pack_index = len(self.blobs)
            self.blobs.append(self._pack)
        offset = len(self._pack)
        self._pack += data + bytes(-len(data) % BUFFER_ALIGNMENT)
        return BlobRange(self._pack_index, offset, len(data))
