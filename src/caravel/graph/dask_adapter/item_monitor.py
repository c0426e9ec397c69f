"""Refuses a lazy partition whose items have changed since their yields. It does not import Dask.

In one process, a reader that takes one item at a time sees each at its yield, and a reader that
first builds a list sees the last state. Between tasks, the reader's kind is unknown.
"""

import collections
import functools
import types
from collections.abc import Callable, Collection, Iterator
from typing import Any, cast

from caravel.graph.dask_adapter.item_history import (
    SCALAR_TYPES,
    build_change_error,
    has_same_items,
    is_record_class,
)
from caravel.protocol.identifiers import compute_digest
from caravel.serialization.task_state.buffers import MIN_TRACKED_SIZE, is_array
from caravel.serialization.task_state.native_state import PickleMonitor
from caravel.serialization.task_state.state_reducers import collect_attributes

# Comparing a larger container at each of its yields would take quadratic time.
_MAX_RECOMPARED_LENGTH = 256
_SKIPPED_TYPES = type, types.ModuleType, types.FunctionType, types.MethodType, Iterator

_MemberReader = Callable[[Any], tuple[Any, ...]]


class ItemMonitor:
    """Records each object that the items reach once, so shared objects take linear time."""

    def __init__(self) -> None:
        # By `id`: an object with the function that reads its state, and that state.
        self._members: dict[int, tuple[object, _MemberReader, tuple[Any, ...]]] = {}
        self._fingerprints: dict[int, tuple[object, Callable[[], object], object]] = {}
        self._changed_ids: set[int] = set()

    def add_item(self, item: object) -> None:
        """Call this at the yield of `item`."""
        values = [item]
        for value in values:
            cls: type = type(value)
            if cls in SCALAR_TYPES or (key := id(value)) in self._fingerprints:
                continue
            if entry := self._members.get(key):
                _, read_members, members = entry
                is_large = len(members) > _MAX_RECOMPARED_LENGTH
                if is_large or has_same_items(members, read_members(value)):
                    continue
                self._changed_ids.add(key)
            if reader := _find_member_reader(cls):
                self._members[key] = value, reader, (members := reader(value))
                if not SCALAR_TYPES.issuperset(map(type, members)):
                    values += members
            elif _may_change(cls):
                compute_fingerprint = _create_fingerprint_function(value)
                self._fingerprints[key] = value, compute_fingerprint, compute_fingerprint()

    def require_unchanged_items(self, restored_ids: Collection[int]) -> None:
        """`restored_ids` are the objects that copies from their yields have replaced."""
        for key, (value, read_members, members) in self._members.items():
            if key not in restored_ids and (
                key in self._changed_ids or not has_same_items(members, read_members(value))
            ):
                raise build_change_error(value)
        for key, (value, compute_fingerprint, fingerprint) in self._fingerprints.items():
            if key not in restored_ids and compute_fingerprint() != fingerprint:
                raise build_change_error(value)


def _create_fingerprint_function(value: Any) -> Callable[[], object]:
    if is_array(value) and not value.dtype.hasobject and value.nbytes < MIN_TRACKED_SIZE:
        return lambda: compute_digest(value.tobytes())  # Several times as fast as a pickle.
    return PickleMonitor(value).compute_fingerprint


def _read_items(mapping: dict[Any, Any]) -> tuple[Any, ...]:
    return (*dict.keys(mapping), *dict.values(mapping))


def _read_attributes(value: object) -> tuple[Any, ...]:
    return _read_items(collect_attributes(value))


@functools.lru_cache
def _find_member_reader(cls: Any) -> _MemberReader | None:
    if issubclass(cls, dict):
        return _read_items
    if issubclass(cls, tuple) or cls in (list, set, frozenset, collections.deque):
        return tuple
    is_record = is_record_class(cast(type, cls)) and not issubclass(cls, _SKIPPED_TYPES)
    return _read_attributes if is_record else None


@functools.lru_cache
def _may_change(cls: Any) -> bool:
    """A type that hashes its value, such as a date or a path, is immutable by convention."""
    return cls.__hash__ in (None, object.__hash__) and not issubclass(cls, _SKIPPED_TYPES)
