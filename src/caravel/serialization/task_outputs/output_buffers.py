"""Decides which buffers of an output a recomputation reproduces, and computes their digests.

Imported only by processes that have loaded NumPy.
"""

import collections
import functools
import gc
import itertools
import math
import sys
import types
from typing import Any

import numpy as np
import xxhash

from caravel.protocol.limits import KIB, MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.memory.array_memory import Array
from caravel.serialization.memory.arrays import list_axes_in_memory_order
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind
from caravel.serialization.parts.splitting import SplitValue
from caravel.serialization.pickling.columns import MIN_OUT_OF_BAND_SIZE
from caravel.serialization.task_outputs.output_pickler import OutputPickler
from caravel.serialization.task_outputs.output_stability import (
    has_stable_instances,
    has_unstable_arrays,
    output_stability,
)
from caravel.serialization.task_state.buffers import find_memory_owner
from caravel.serialization.user_classes.classes import get_copied_class_token, get_package_name

_CHUNK_SIZE = 256 * KIB  # It stays in the CPU's cache between its masking and its hashing.
_MAX_VISITED_OBJECT_COUNT = 200_000
# A smaller array inside a library's object may be a cache, such as the table of a colormap.
_MIN_LIBRARY_ARRAY_SIZE = 256 * KIB
_SKIPPED_TYPES = type, types.ModuleType, str, int, float, bytes, types.NoneType


class OutputBuffers:
    """The bytes below a mask may be uninitialized, so no digest here depends on them."""

    def __init__(self, pickler: OutputPickler | SplitValue) -> None:
        self._pickler = pickler
        self._masks: dict[int, Array] = {}  # By buffer index, in the order of the buffer's items.
        self._digests: dict[int, bytes] = {}  # By buffer index.
        # Of the largest array whose masked elements are not in a buffer of its own, or else 0.
        self.exposed_size = 0
        indices = {id(array): index for index, array in pickler.buffer_arrays.items()}
        for data, mask in pickler.masked_arrays:
            if data.dtype.hasobject or (mask.dtype.names is None and not mask.any()):
                continue
            index = indices.get(id(data))
            if (
                index is None
                or index in self._masks
                or mask.dtype.names
                or _is_compacted(data, pickler.buffers[index])
            ):
                self.exposed_size = max(self.exposed_size, data.nbytes)
            else:
                self._masks[index] = _flatten_mask(mask, data)

    @property
    def has_masks(self) -> bool:
        return bool(self._masks)

    def compute_digest(self, index: int) -> bytes:
        if index not in self._digests:
            buffer, mask = self._pickler.buffers[index], self._masks.get(index)
            digest = (
                xxhash.xxh3_128_digest(buffer) if mask is None else _hash_unmasked(buffer, mask)
            )
            self._digests[index] = digest
        return self._digests[index]

    def has_ambiguous_digests(self) -> bool:
        """Return whether two buffers differ only below their masks, so a join could swap them."""
        groups = collections.defaultdict[bytes, list[memoryview]](list)
        for index in self._masks:
            groups[self.compute_digest(index)].append(self._pickler.buffers[index])
        return any(
            len(buffers) > 1 and len(set(map(xxhash.xxh3_128_digest, buffers))) > 1
            for buffers in groups.values()
        )

    def select_array_indices(self, value: object) -> set[int]:
        """Return the buffers of the arrays and tensors that `value` holds.

        That excludes an array that a library builds for its pickle, or that may be its cache.
        """
        owner_ids = _collect_owner_ids(value)
        arrays = self._pickler.buffer_arrays.items()
        indices = {index for index, array in arrays if id(find_memory_owner(array)) in owner_ids}
        buffers = self._pickler.buffers
        tensor_indices = self._pickler.tensor_indices
        return indices | {x for x in tensor_indices if len(buffers[x]) >= MIN_OUT_OF_BAND_SIZE}


def _is_compacted(array: Array, buffer: memoryview) -> bool:
    return len(buffer) != array.nbytes


def _flatten_mask(mask: Array, data: Array) -> Array:
    if axes := list_axes_in_memory_order(data):
        mask, data = mask.transpose(axes), data.transpose(axes)
    return mask.ravel("F" if data.flags.fnc else "C")


def _hash_unmasked(buffer: memoryview, mask: Array) -> bytes:
    """The digest covers the mask too, which may be in the saved part of the output."""
    item_size = len(buffer) // len(mask)
    words = np.frombuffer(buffer, f"u{math.gcd(item_size, 8)}").reshape(len(mask), -1)
    hasher, chunk_length = xxhash.xxh3_128(np.packbits(mask).data), _CHUNK_SIZE // item_size + 1
    for start in range(0, len(mask), chunk_length):
        chunk, chunk_mask = words[start : start + chunk_length], mask[start : start + chunk_length]
        hasher.update((chunk * ~chunk_mask[:, None] if chunk_mask.any() else chunk).data)
    return hasher.digest()


def _collect_owner_ids(value: object) -> set[int]:
    """Return the `id` of each object that owns the memory of an array to recompute."""
    owner_ids, visited_ids = set(), set[int]()
    # Each object has the least size of such an array. Those outside libraries' objects come first.
    pending = collections.deque[tuple[Any, int]]([(value, 0)])
    while pending and len(visited_ids) < _MAX_VISITED_OBJECT_COUNT:
        item, min_size = pending.pop()
        cls: Any = type(item)
        if issubclass(type(item), _SKIPPED_TYPES) or id(item) in visited_ids:
            continue
        visited_ids.add(id(item))
        if issubclass(type(item), np.ndarray) and item.nbytes >= min_size:
            owner_ids.add(id(find_memory_owner(item)))
        if cls is types.FunctionType:
            pending += (item.__closure__, min_size), (item.__defaults__, min_size)
        elif (inner_size := _get_min_array_size(cls)) is not None:
            if output_stability.has_persistent_values and (inner_size or has_unstable_arrays(cls)):
                continue  # An earlier task may have cached or sorted an array of any size in it.
            add_items = pending.extendleft if inner_size else pending.extend
            add_items(zip(gc.get_referents(item), itertools.repeat(max(min_size, inner_size))))
    return owner_ids


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _get_min_array_size(cls: type) -> int | None:
    """Return the size from which the arrays inside an instance are recomputed, or else None."""
    if has_stable_instances(cls) or get_package_name(cls) in sys.stdlib_module_names:
        return 0
    if has_unstable_arrays(cls):
        return None
    is_user_class = get_module_kind(cls.__module__) in USER_KINDS or get_copied_class_token(cls)
    return 0 if is_user_class else _MIN_LIBRARY_ARRAY_SIZE
