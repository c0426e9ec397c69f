"""Which shard records an idempotency key. See journal/key-buckets.md.

A key hashes to a bucket, and a bucket has a fixed sequence of owners that starts with shard 0. It
moves to its next owner once that shard exists. Stored keys depend on every value here.
"""

import functools

from xxhash import xxh3_64_intdigest

from caravel.protocol.identifiers import RunId
from caravel.protocol.limits import MAX_SHARD_COUNT
from caravel.protocol.structs import Message, Record

KEY_BUCKET_COUNT = 16384
# Such a key never moves. A submission with one goes to shard 0.
LOCAL_KEY_PREFIX = "shard-local:"
# The history holds each withdrawn run ID as a key of this name, which no user has.
WITHDRAWN_USER = ""

KeyRow = tuple[str, str, RunId, bytes]  # The user, the key, and its run's ID and fingerprint.


class TakeKeys(Message):
    """Returns a `KeyPage` of the buckets whose next owner is `target_index`."""

    target_index: int
    after: tuple[str, str] = ("", "")  # A user and a key.
    # If set, the source fences those buckets, and lists only the keys of later changes.
    copied_change_index: int | None = None


class KeyPage(Record):
    rows: list[KeyRow]
    next_after: tuple[str, str] | None  # None on the last page.
    change_index: int  # This page and the later ones have every key up to it.


def list_key_owners(user: str, key: str) -> tuple[int, ...]:
    """Return the indices of the shards that own the key as the cluster grows, ascending."""
    if user == WITHDRAWN_USER or key.startswith(LOCAL_KEY_PREFIX):
        return (0,)
    return _list_bucket_owners(xxh3_64_intdigest(f"{user}\0{key}".encode()) % KEY_BUCKET_COUNT)


def select_key_shard(user: str, key: str, shard_count: int) -> int:
    """Return the key's owner once `shard_count` shards have taken their buckets."""
    return max(index for index in list_key_owners(user, key) if index < shard_count)


def build_retry_key(failed_run_id: RunId, key: str) -> str:
    """Return the key under which the failed run's shard records its retry."""
    return f"{LOCAL_KEY_PREFIX}retry:{failed_run_id}:{key}"


@functools.cache
def _list_bucket_owners(bucket: int) -> tuple[int, ...]:
    """Jump consistent hashing: shard `index` takes a bucket with probability 1 / (index + 1)."""
    owners, index = [], 0
    while index < MAX_SHARD_COUNT:
        owners.append(index)
        draw = xxh3_64_intdigest(bucket.to_bytes(4), seed=index)
        index = ((index + 1) << 64) // (draw + 1)
    return tuple(owners)
