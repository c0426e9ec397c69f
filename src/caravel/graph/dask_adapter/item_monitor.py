"""Refuses a lazy partition whose items have changed since their yields. It does not import Dask.

In one process, a reader that takes one item at a time sees each at its yield, and a reader that
first builds a list sees the last state. Between tasks, the reader's kind is unknown.
"""

import collections
import functools
import sys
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
from caravel.serialization.user_classes.classes import get_package_name

# Comparing a larger container at each of its yields would take quadratic time.
_MAX_RECOMPARED_LENGTH = 256
_SKIPPED_TYPES = type, types.ModuleType, types.FunctionType, types.MethodType, Iterator
_COLUMN_ATTRIBUTE_NAMES = "_ndarray", "_data", "_mask", "_pa_array"  # Of pandas' extension arrays.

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
    pandas = sys.modules.get("pandas")
    if pandas and isinstance(value, (pandas.DataFrame, pandas.Series, pandas.Index)):
        return _create_pandas_fingerprint_function(value)
    return PickleMonitor(value).compute_fingerprint


def _create_pandas_fingerprint_function(value: Any) -> Callable[[], object]:
    """Its pickle is slow, and has caches that a read fills. Arrow's arrays are immutable."""
    parts = _list_pandas_parts(value)
    functions = [
        _create_fingerprint_function(part)
        for part in parts
        if _may_change(cast(type, type(part)))
        and not isinstance(part, sys.modules["pandas"].Index)
        and get_package_name(type(part)) != "pyarrow"
    ]
    return lambda: (
        has_same_items(parts, _list_pandas_parts(value)),
        [compute_fingerprint() for compute_fingerprint in functions],
    )


def _list_pandas_parts(value: Any) -> list[Any]:
    """Return the labels of a frame or an index, and the arrays that store its values."""
    parts: list[Any] = []
    if isinstance(value, sys.modules["pandas"].Index):
        axes, columns = [value], []
    else:
        axes, columns = value.axes, [block.values for block in value._mgr.blocks]
        parts += *_read_items(value.attrs), *(getattr(value, x, None) for x in value._metadata)
    for axis in axes:
        parts += axis, *axis.names
        columns.append(vars(axis).get("_data"))  # A range or a `MultiIndex` has none.
    for column in columns:
        names = _COLUMN_ATTRIBUTE_NAMES if get_package_name(type(column)) == "pandas" else ()
        parts += [getattr(column, name) for name in names if hasattr(column, name)] or [column]
    return parts


def _read_items(mapping: dict[Any, Any]) -> tuple[Any, ...]:
    return (*dict.keys(mapping), *dict.values(mapping))


def _read_attributes(value: object) -> tuple[Any, ...]:
    return _read_items(collect_attributes(value))


def _read_xarray_attributes(value: object) -> tuple[Any, ...]:
    """A read fills `_cache`, and replaces None with an empty dict in two attributes."""
    attributes = {
        name: item for name, item in collect_attributes(value).items() if name != "_cache"
    }
    attrs, encoding = (attributes.pop(name, None) or {} for name in ("_attrs", "_encoding"))
    return (*_read_items(attributes), *_read_items(attrs), None, *_read_items(encoding))


@functools.lru_cache
def _find_member_reader(cls: Any) -> _MemberReader | None:
    if issubclass(cls, dict):
        return _read_items
    if issubclass(cls, tuple) or cls in (list, set, frozenset, collections.deque):
        return tuple
    if not is_record_class(cast(type, cls)) or issubclass(cls, _SKIPPED_TYPES):
        return None
    return _read_xarray_attributes if get_package_name(cls) == "xarray" else _read_attributes


@functools.lru_cache
def _may_change(cls: Any) -> bool:
    """A type that hashes its value, such as a date or a path, is immutable by convention."""
    return cls.__hash__ in (None, object.__hash__) and not issubclass(cls, _SKIPPED_TYPES)
