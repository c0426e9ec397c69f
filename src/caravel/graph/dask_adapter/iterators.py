"""Reads a lazy partition that leaves its task. It does not import Dask."""

import functools
import gc
import itertools
import types
from collections.abc import Iterator
from typing import Any

from caravel.graph.dask_adapter.item_history import (
    SCALAR_TYPES,
    ItemHistory,
    has_same_items,
    is_record_class,
)
from caravel.graph.dask_adapter.item_monitor import ItemMonitor
from caravel.serialization.finalization.copy_policy import copy_policy
from caravel.serialization.pickling.instances import set_raw_attributes
from caravel.serialization.task_state.state_reducers import collect_attributes

_LAZY_ITERATOR_MODULES = ("builtins", "itertools", "cytoolz.itertoolz", "_csv")
_INFINITE_ITERATOR_TYPES = (itertools.count, itertools.cycle, itertools.repeat)
_UNPORTABLE_ITERATOR_NAMES = frozenset(
    {("builtins", "generator"), ("itertools", "_grouper"), ("_csv", "reader")}
)
_MAX_SEARCH_DEPTH = 8
_MAX_SOURCE_COUNT = 1000


def materialize_iterators(value: Any) -> Any:
    """A lazy partition, such as a generator, becomes an iterator that can be pickled."""
    cls: Any = type(value)
    if cls is tuple:
        return _MemberReader(searches_mutable_objects=False).read_members(value)
    if cls is list and value and isinstance(value[0], Iterator):
        return list(map(materialize_iterators, value))
    if not _is_lazy_class(cls) or cls in _INFINITE_ITERATOR_TYPES:
        return value
    history, reader = ItemHistory(), _MemberReader(searches_mutable_objects=True)
    monitor, records = ItemMonitor(), []
    for item in value:
        if type(item) in SCALAR_TYPES:
            records.append(item)
        elif (record := history.find_unchanged_record(item)) is not None:
            records.append(record)
        else:
            item = item if type(item) is tuple else materialize_iterators(item)
            records.append(history.record_yield(item := reader.read_members(item)))
            if copy_policy.is_refusing:
                monitor.add_item(item)
    items = list(map(history.build_item, records))
    monitor.require_unchanged_items(history.restored_ids)
    return iter(items)


@functools.lru_cache
def _is_lazy_class(cls: type) -> bool:
    return cls.__module__ in _LAZY_ITERATOR_MODULES and issubclass(cls, Iterator)


class _MemberReader:
    """Reads the iterators inside an item, before the next item can invalidate them."""

    def __init__(self, searches_mutable_objects: bool) -> None:
        self._searches_mutable_objects = searches_mutable_objects
        self._results: dict[int, tuple[object, Any]] = {}  # By `id`: a member and its replacement.

    def read_members(self, value: Any, depth: int = 0) -> Any:
        """Return a new tuple, or change a mutable `value` in place."""
        cls: Any = type(value)
        if cls is tuple or (issubclass(cls, tuple) and hasattr(cls, "_fields")):
            items = [self._read_member(item, depth) for item in value]
            return value if has_same_items(items, value) else tuple.__new__(cls, items)
        if not self._searches_mutable_objects:
            return value
        if cls is list or cls is dict:
            members = value
        elif is_record_class(cls):
            members = collect_attributes(value)
        else:
            return value
        if not SCALAR_TYPES.issuperset(map(type, value if cls is list else members.values())):
            for key, item in list(enumerate(value) if cls is list else members.items()):
                if (replacement := self._read_member(item, depth)) is item:
                    continue
                if members is value:
                    value[key] = replacement
                else:
                    set_raw_attributes(value, {str(key): replacement})
        return value

    def _read_member(self, member: Any, depth: int) -> Any:
        cls: Any = type(member)
        if cls in SCALAR_TYPES or depth == _MAX_SEARCH_DEPTH:
            return member
        if id(member) not in self._results:
            self._results[id(member)] = member, member
            if not _is_lazy_class(cls):
                self._results[id(member)] = member, self.read_members(member, depth + 1)
            elif _needs_reading(member):
                self._results[id(member)] = member, materialize_iterators(member)
        return self._results[id(member)][1]


def _needs_reading(iterator: Any) -> bool:
    """Whether a later pickle would fail, or give other items. Others may be shared or endless."""
    parts, has_closure, is_finite = [iterator], False, True
    for part in itertools.islice(parts, _MAX_SOURCE_COUNT):
        cls: Any = type(part)
        if (cls.__module__, cls.__name__) in _UNPORTABLE_ITERATOR_NAMES:
            return True
        if cls in _INFINITE_ITERATOR_TYPES or cls.__name__ == "callable_iterator":
            is_finite = False
        elif cls is types.FunctionType:  # It may read the variable of a loop.
            has_closure |= part.__closure__ is not None
        elif cls is tuple:  # `map` and `zip` hold their sources in one.
            parts += [item for item in part if isinstance(item, Iterator)]
        elif not _is_lazy_class(cls):
            is_finite &= not issubclass(cls, Iterator)
        elif cls is itertools.chain:  # It holds an iterator over its sources.
            parts += (sources := gc.get_referents(part))
            parts += [item for item in gc.get_referents(*sources) if type(item) is tuple]
        elif not cls.__name__.endswith("iterator"):  # Those of containers have no source.
            parts += gc.get_referents(part)
    return has_closure and is_finite and len(parts) <= _MAX_SOURCE_COUNT
