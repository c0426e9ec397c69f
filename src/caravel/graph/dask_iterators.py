"""Reads a lazy partition that leaves its task. It does not import Dask.

An iterator may reuse an item's memory for the next item, as `itertools.groupby` and a reader with
one buffer do. It may also complete an item after its yield. So an item is copied at its yield, and
the copy is used only if the same memory is yielded again and changes, or if it is emptied.
"""

import array
import collections
import copy
import itertools
from collections.abc import Hashable, Iterator
from typing import Any, NamedTuple

from caravel.serialization.classes import get_package_name

_LAZY_ITERATOR_MODULES = ("builtins", "itertools", "cytoolz.itertoolz", "_csv")
_INFINITE_ITERATOR_TYPES = (itertools.count, itertools.cycle, itertools.repeat)
_UNPORTABLE_ITERATOR_NAMES = frozenset(
    {("builtins", "generator"), ("itertools", "_grouper"), ("_csv", "reader")}
)
_CONTAINER_TYPES = frozenset({list, dict, set, collections.deque})


def materialize_iterators(value: Any) -> Any:
    """A lazy partition, such as a generator, becomes an iterator that can be pickled."""
    cls = type(value)
    if cls is tuple:
        return _materialize_members(value, {})
    if cls is list and value and isinstance(value[0], Iterator):
        return list(map(materialize_iterators, value))
    is_lazy = cls.__module__ in _LAZY_ITERATOR_MODULES and isinstance(value, Iterator)
    if not is_lazy or isinstance(value, _INFINITE_ITERATOR_TYPES):
        return value
    history = _History()
    records = [history.record_item(materialize_iterators(item)) for item in value]
    return iter(list(map(history.build_item, records)))


def _materialize_members(members: tuple[Any, ...], results: dict[int, Any]) -> tuple[Any, ...]:
    """Read only the iterators that a pickle cannot keep. Any other may be shared or endless."""
    for member in members:
        cls = type(member)
        if id(member) not in results:
            if cls is tuple:
                results[id(member)] = _materialize_members(member, results)
            elif (cls.__module__, cls.__name__) in _UNPORTABLE_ITERATOR_NAMES:
                results[id(member)] = materialize_iterators(member)
    items = tuple(results.get(id(member), member) for member in members)
    return members if _has_same_items(items, members) else items


class _Snapshot(NamedTuple):
    source: Any
    memory_key: Hashable
    state: Any  # A shallow copy, whose buffers are snapshots.


class _History:
    def __init__(self) -> None:
        self._yield_counts = collections.Counter[Hashable]()
        self._buffers: dict[int, _Snapshot] = {}  # The latest, by the `id` of its source.

    def record_item(self, item: Any) -> Any:
        if (cls := type(item)) is tuple:
            # A container in a tuple is usually a table that all items share.
            parts = [
                (self.record_item if type(x) is tuple else self._record_buffer)(x) for x in item
            ]
            return _Snapshot(item, None, parts)
        if cls not in _CONTAINER_TYPES:
            return self._record_buffer(item)
        self._yield_counts[id(item)] += 1
        if cls is dict:
            state: Any = {key: self._record_buffer(value) for key, value in item.items()}
        else:
            state = list(map(self._record_buffer, item))
        return _Snapshot(item, id(item), state)

    def _record_buffer(self, value: Any) -> Any:
        is_array = type(value).__name__ == "ndarray" and get_package_name(type(value)) == "numpy"
        if not is_array and type(value) not in (bytearray, array.array):
            return value
        key = ("address", value.__array_interface__["data"][0]) if is_array else id(value)
        self._yield_counts[key] += 1
        latest = self._buffers.get(id(value))
        if latest is None or not _has_equal_bytes(latest.state, value):
            latest = self._buffers[id(value)] = _Snapshot(value, key, copy.copy(value))
        return latest

    def build_item(self, record: Any) -> Any:
        if type(record) is not _Snapshot:
            return record
        source, key, state = record
        is_reused = self._yield_counts[key] > 1
        if type(state) not in (list, dict):
            return state if is_reused and not _has_equal_bytes(state, source) else source
        is_dict = type(state) is dict
        parts = state.values() if is_dict else state
        items = list(map(self.build_item, parts))
        if is_reused or not source:
            is_current = _has_same_items(items, source.values() if is_dict else source)
            is_current = is_current and (not is_dict or list(state) == list(source))
        else:
            sources = [part.source if type(part) is _Snapshot else part for part in parts]
            is_current = _has_same_items(items, sources)
        if is_current:
            return source
        return dict(zip(state, items, strict=True)) if is_dict else type(source)(items)


def _has_same_items(first: Any, second: Any) -> bool:
    return list(map(id, first)) == list(map(id, second))


def _has_equal_bytes(first: Any, second: Any) -> bool:
    if isinstance(first, bytearray):
        return bool(first == second)
    return bool(first.tobytes() == second.tobytes())
