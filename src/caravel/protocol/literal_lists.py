"""An inline blob that lists the literals of a function, so that its tasks' specs need not."""

from collections.abc import Iterable

from caravel.protocol.identifiers import BlobId, compute_content_blob_id
from caravel.protocol.limits import BLOB_CHUNK_SIZE

_ID_SIZE = len(compute_content_blob_id(b""))
MAX_LISTED_LITERAL_COUNT = BLOB_CHUNK_SIZE // _ID_SIZE


def encode_literal_list(blob_ids: Iterable[BlobId]) -> bytes:
    return b"".join(blob_ids)


def decode_literal_list(data: bytes) -> list[BlobId]:
    return [data[start : start + _ID_SIZE] for start in range(0, len(data), _ID_SIZE)]
