"""Orders set items independently of insertion history and of hashes that are memory addresses."""

import types
from collections.abc import Set
from typing import Any

from caravel.protocol.identifiers import compute_digest
from caravel.serialization.pickler import CodePickler

_SORTABLE_TYPES = ({str}, {int}, {bytes})
# These bound the cost of a sort key when items refer to a large or cyclic object graph.
_MAX_KEY_OBJECT_COUNT = 128
_MAX_KEY_SET_DEPTH = 4


class SetSorter:
    def __init__(self) -> None:
        # Each entry holds its item, so that the `id` is not reused.
        self._keys: dict[tuple[int, int], tuple[bytes, object]] = {}

    def sort_items(self, items: Set[Any]) -> list[Any]:
        if set(map(type, items)) in _SORTABLE_TYPES:
            return sorted(items)
        return sorted(items, key=self.compute_key)

    def compute_key(self, item: object, depth: int = 0) -> bytes:
        entry = self._keys.get((id(item), depth))
        if entry is None:
            chunks: list[bytes] = []
            _KeyPickler(chunks, self, depth).dump(item)
            entry = self._keys[id(item), depth] = b"".join(chunks), item
        return entry[0]


class _KeyPickler(CodePickler):
    """Pickles the first objects of an item, with no memo. The result is never loaded."""

    def __init__(self, chunks: list[bytes], sorter: SetSorter, depth: int) -> None:
        super().__init__(chunks.append, None)
        self.fast = True
        self._sorter = sorter
        self._depth = depth
        self._object_count = 0
        self._containers: dict[int, object] = {}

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
