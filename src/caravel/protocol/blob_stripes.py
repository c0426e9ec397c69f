"""Stripes, the consecutive ranges of a large output that different shards hold.

Each stripe is a blob with its own digest and its own pin, so replicas do not know of stripes.
Readers get one striped ID, from which they derive those pins. See journal/striped-outputs.md.
"""

from collections.abc import Iterable
from typing import Annotated, NamedTuple

from msgspec import Meta

from caravel.protocol.blob_pins import PinId, build_pin_id
from caravel.protocol.identifiers import DIGEST_SIZE, RUN_ID_SIZE, BlobId, RunId

MAX_STRIPE_COUNT = 8

_PREFIX = b"s"
_SIZE_OFFSET = len(_PREFIX) + RUN_ID_SIZE
_TABLE_OFFSET = _SIZE_OFFSET + 8
_ROW_SIZE = DIGEST_SIZE + 1

StripeTable = Annotated[bytes, Meta(max_length=MAX_STRIPE_COUNT * _ROW_SIZE)]
"""The digest and the holder's shard index of each stripe. It is empty for a single blob."""


class Stripe(NamedTuple):
    pin_id: PinId
    start: int
    end: int


def list_stripe_ranges(size: int, stripe_count: int) -> list[tuple[int, int]]:
    return [(size * i // stripe_count, size * (i + 1) // stripe_count) for i in range(stripe_count)]


def build_stripe_table(rows: Iterable[tuple[bytes, int]]) -> StripeTable:
    return b"".join(digest + bytes([holder_index]) for digest, holder_index in rows)


def build_striped_id(run_id: RunId, size: int, table: StripeTable) -> BlobId:
    return _PREFIX + bytes.fromhex(run_id) + size.to_bytes(8) + table


def list_stripes(blob_id: BlobId) -> list[Stripe]:
    """Return no stripes for an ID of another kind."""
    if not blob_id.startswith(_PREFIX):
        return []
    run_id = blob_id[len(_PREFIX) : _SIZE_OFFSET].hex()
    size = int.from_bytes(blob_id[_SIZE_OFFSET:_TABLE_OFFSET])
    offsets = range(_TABLE_OFFSET, len(blob_id) - DIGEST_SIZE, _ROW_SIZE)
    return [
        Stripe(build_pin_id(run_id, blob_id[i : i + DIGEST_SIZE], blob_id[i + DIGEST_SIZE]), *span)
        for i, span in zip(offsets, list_stripe_ranges(size, len(offsets)), strict=True)
    ]


def split_blob_id(blob_id: BlobId) -> list[BlobId]:
    """Return the pins of a striped ID, or else the ID itself."""
    return [stripe.pin_id for stripe in list_stripes(blob_id)] or [blob_id]
