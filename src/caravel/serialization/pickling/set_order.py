"""Orders set items independently of insertion history and of hashes that are memory addresses."""

import array
import contextlib
import itertools
import marshal
import math
import sys
import types
from collections.abc import Set
from typing import Any, cast

import xxhash

from caravel.protocol.identifiers import compute_digest
from caravel.serialization.pickling.columns import MARSHAL_VERSION
from caravel.serialization.pickling.pickler import CodePickler

_SORTABLE_TYPES = ({str}, {int}, {bytes})
# These bound the cost of a sort key when items refer to a large or cyclic object graph.
_MAX_KEY_OBJECT_COUNT = 128
_MAX_KEY_SET_DEPTH = 4


class SetSorter:
    def __init__(self) -> None:
        self.has_ties = False  # Items with equal keys keep an order that depends on addresses.
        # Each entry holds its item, so that the `id` is not reused.
        self._keys: dict[tuple[int, int], tuple[bytes, object]] = {}

    def create_pickler(self, depth: int) -> "KeyPickler":
        return KeyPickler(self, depth)

    def sort_items(self, items: Set[Any]) -> list[Any]:
        if set(map(type, items)) in _SORTABLE_TYPES:
            return sorted(items)
        self.has_ties |= len(set(map(self.compute_key, items))) < len(items)
        return sorted(items, key=self.compute_key)

    def compute_key(self, item: object, depth: int = 0) -> bytes:
        entry = self._keys.get((id(item), depth))
        if entry is None:
            entry = self._keys[id(item), depth] = self.create_pickler(depth).pickle_item(item), item
        return entry[0]


def sort_large_set(value: Set[Any], sorter: SetSorter) -> list[Any]:
    """Order numbers by value and other items by a 64-bit hash, which needs little memory.

    NumPy, if it is loaded, gives the same order faster.
    """
    numpy = sys.modules.get("numpy")
    items = list(value)
    item_types = set(map(type, items))
    if item_types == {int} or (item_types == {float} and not any(map(math.isnan, items))):
        if numpy is not None:
            with contextlib.suppress(OverflowError):
                numbers = numpy.fromiter(items, "i8" if int in item_types else "f8", len(items))
                numbers.sort()
                return cast(list[Any], numbers.tolist())
        items.sort()
        return items
    hash_key = xxhash.xxh3_64_intdigest
    try:
        keys = map(marshal.dumps, items, itertools.repeat(MARSHAL_VERSION))
        hashes = array.array("Q", map(hash_key, keys))
    except ValueError:  # An item is not plain data.
        hashes = array.array("Q", map(hash_key, map(sorter.create_pickler(0).pickle_item, items)))
        sorter.has_ties |= len(set(hashes)) < len(hashes)
    if numpy is None:
        order = sorted(range(len(items)), key=hashes.__getitem__)
    else:
        order = numpy.frombuffer(hashes, "u8").argsort(kind="stable").data
    return list(map(items.__getitem__, order))


class KeyPickler(CodePickler):
    """Pickles the first objects of an item, with no memo. The result is never loaded."""

    def __init__(self, sorter: SetSorter, depth: int) -> None:
        self._chunks: list[bytes] = []
        super().__init__(self._chunks.append, None)
        self.fast = True
        self._sorter = sorter
        self._depth = depth
        self._object_count = 0
        self._containers: dict[int, object] = {}

    def pickle_item(self, item: object) -> bytes:
        self._chunks.clear()
        self._containers.clear()
        self._object_count = 0
        self.dump(item)
        return b"".join(self._chunks)

    def reducer_override(self, value: Any) -> Any:
        """A state setter would take `value` again, which has no entry in a memo here."""
        reduction = super().reducer_override(value)
        return reduction[:5] if type(reduction) is tuple else reduction

    def persistent_id(self, value: Any) -> object:
        self._object_count += 1
        if self._object_count > _MAX_KEY_OBJECT_COUNT or id(value) in self._containers:
            return 0
        if isinstance(value, type | types.FunctionType):
            return value.__qualname__
        if isinstance(value, set | frozenset):
            if self._depth == _MAX_KEY_SET_DEPTH:
                return len(value)
            keys = sorted(self._sorter.compute_key(item, self._depth + 1) for item in value)
            return compute_digest(b"".join(keys))
        if isinstance(value, list | dict):
            self._containers[id(value)] = value
        return None
