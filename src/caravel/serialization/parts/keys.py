"""The IDs by which workers find the part of a key without loading a value."""

import datetime
import functools

import xxhash

from caravel.protocol.limits import MAX_NAME_LENGTH
from caravel.protocol.output_parts import MIN_HASHED_KEY_ID
from caravel.serialization.randomness.item_generators import convert_integer

_MAX_TUPLE_LENGTH = 16
_CACHED_KEY_COUNT = 16_384


def compute_key_id(key: object) -> int | None:
    """Return None unless `key` is an immutable literal. Keys with one ID are equal."""
    if type(key) is tuple:
        is_flat = len(key) <= _MAX_TUPLE_LENGTH and tuple not in map(type, key)
        key_ids = tuple(map(compute_key_id, key)) if is_flat else (None,)
        return None if None in key_ids else _hash_key(key_ids)
    if type(key) is not int and type(key).__module__ == "numpy":
        key = str(key) if isinstance(key, str) else convert_integer(key)
    if type(key) is int:
        return key if -MIN_HASHED_KEY_ID < key < MIN_HASHED_KEY_ID else None
    if (type(key) is str and len(key) <= MAX_NAME_LENGTH) or type(key) is datetime.date:
        return _hash_key(key)
    return None


@functools.lru_cache(_CACHED_KEY_COUNT)
def _hash_key(key: object) -> int:
    return MIN_HASHED_KEY_ID + xxhash.xxh3_64_intdigest(ascii(key).encode()) % MIN_HASHED_KEY_ID
