"""Keeps the bytes of a large argument that several submissions take, while that object exists.

Copying and hashing 60 MB for each run would cost ten times as much as comparing them.
"""

import contextlib
import itertools
import weakref

from caravel.protocol.limits import MIB
from caravel.serialization.literals.large_bytes import join_buffers
from caravel.serialization.literals.literal_ids import KeptLiteral
from caravel.serialization.values import Segments

MIN_KEPT_SIZE = 1 * MIB
MAX_TOTAL_KEPT_SIZE = 256 * MIB

# By `id`, a reference that removes the entry, and the bytes from the object's second use on.
_entries: dict[int, tuple[weakref.ref[object], KeptLiteral | None]] = {}


def join_segments(value: object, segments: Segments) -> bytes:
    """Return the concatenation of `segments`, which are the present content of `value`."""
    *offsets, size = itertools.accumulate(map(len, segments), initial=0)
    if not MIN_KEPT_SIZE <= size <= MAX_TOTAL_KEPT_SIZE:
        return join_buffers(segments)
    key = id(value)
    reference, kept = _entries.pop(key, (None, None))
    data = kept.data if kept else b""
    if len(data) != size or not all(map(data.startswith, segments, offsets)):
        data = join_buffers(segments)
        kept = None if reference is None else KeptLiteral(data)
    with contextlib.suppress(TypeError):  # The type has no weak references.
        _entries[key] = weakref.ref(value, lambda _: _entries.pop(key, None)), kept
    if reference is not None:
        _evict_oldest_entries()
    return data


def _evict_oldest_entries() -> None:
    total_size = 0
    for key, (_, kept) in reversed(_entries.copy().items()):
        if (total_size := total_size + (len(kept.data) if kept else 0)) > MAX_TOTAL_KEPT_SIZE:
            _entries.pop(key, None)
