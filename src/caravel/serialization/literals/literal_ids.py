"""Computes the blob IDs of a client's literals. A repeated one costs only a fast hash."""

import functools
import os
import weakref
from collections.abc import Sequence

import xxhash

from caravel.protocol.identifiers import BlobId, compute_content_blob_id
from caravel.protocol.limits import MAX_PACKED_LITERAL_SIZE
from caravel.serialization.literals.large_bytes import map_in_threads

_MAX_CACHED_ID_COUNT = 4096
_SEED = int.from_bytes(os.urandom(8))


class KeptLiteral:
    """While it exists, the key of `data` is computed only once."""

    def __init__(self, data: bytes) -> None:
        self.data, self.key = data, compute_literal_key(data)
        _kept_literals[id(data)] = self


_kept_literals = weakref.WeakValueDictionary[int, KeptLiteral]()  # By the `id` of their data.


def compute_literal_ids(blobs: Sequence[bytes]) -> list[BlobId]:
    """SHA-256 releases the GIL, so large blobs are hashed in parallel."""
    return map_in_threads(compute_literal_id, blobs)


def compute_literal_key(data: bytes) -> bytes:
    """Return bytes that only equal literals share in this process. They are fast to hash."""
    if len(data) <= MAX_PACKED_LITERAL_SIZE:
        return data
    kept = _kept_literals.get(id(data))
    return kept.key if kept else xxhash.xxh3_128_digest(data, _SEED)


def compute_literal_id(data: bytes) -> BlobId:
    if len(data) <= MAX_PACKED_LITERAL_SIZE:
        return compute_content_blob_id(data)
    blob_ids = _get_cache_entry(compute_literal_key(data))
    if not blob_ids:
        blob_ids.append(compute_content_blob_id(data))
    return blob_ids[0]


@functools.lru_cache(_MAX_CACHED_ID_COUNT)
def _get_cache_entry(literal_key: bytes) -> list[BlobId]:
    """The caller fills a new entry. As an argument, the data itself would stay in memory."""
    return []
