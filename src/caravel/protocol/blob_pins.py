"""Pins, with which a shard keeps an output blob for a run of another shard.

A pin's ID names the blob, the run that uploaded it, and the shard that holds it. On the run's
shard that ID stands for the blob: runs reference it, and readers pass it to `BlobClient`.
"""

from typing import Annotated

from msgspec import Meta

from caravel.protocol.identifiers import (
    DIGEST_SIZE,
    RUN_ID_SIZE,
    BlobId,
    RunId,
    build_output_blob_id,
    get_shard_index,
)
from caravel.protocol.limits import MAX_BLOB_BATCH_COUNT, MAX_SHARD_COUNT

PinId = BlobId

_PIN_PREFIX = b"p"
_RUN_ID_OFFSET = len(_PIN_PREFIX) + DIGEST_SIZE
_PIN_ID_SIZE = _RUN_ID_OFFSET + RUN_ID_SIZE + 1

ShardIndex = Annotated[int, Meta(ge=0, lt=MAX_SHARD_COUNT)]
CheckedPinId = Annotated[PinId, Meta(min_length=_PIN_ID_SIZE, max_length=_PIN_ID_SIZE)]
PinIdBatch = Annotated[list[CheckedPinId], Meta(max_length=MAX_BLOB_BATCH_COUNT)]


def build_pin_id(run_id: RunId, digest: bytes, holder_index: int) -> PinId:
    return _PIN_PREFIX + digest + bytes.fromhex(run_id) + bytes([holder_index])


def is_pin_id(blob_id: BlobId) -> bool:
    return blob_id.startswith(_PIN_PREFIX) and len(blob_id) == _PIN_ID_SIZE


def get_pin_run_id(pin_id: PinId) -> RunId:
    return pin_id[_RUN_ID_OFFSET:-1].hex()


def get_pin_holder_index(pin_id: PinId) -> int:
    return pin_id[-1]


def get_pin_owner_index(pin_id: PinId) -> int:
    """Return the only shard whose runs may reference `pin_id`."""
    return get_shard_index(get_pin_run_id(pin_id))


def resolve_blob_id(blob_id: BlobId) -> BlobId:
    """Return the ID under which replicas store `blob_id`, which may be a pin's."""
    if not is_pin_id(blob_id):
        return blob_id
    return build_output_blob_id(get_pin_run_id(blob_id), blob_id[len(_PIN_PREFIX) : _RUN_ID_OFFSET])


def find_blob_shard(run_id: RunId, blob_id: BlobId) -> int:
    """Return the index of the shard that stores a blob that `run_id` references."""
    return get_pin_holder_index(blob_id) if is_pin_id(blob_id) else get_shard_index(run_id)
