"""Gives each item of a lazy partition its state at its yield. It does not import Dask.

An iterator may reuse an item's memory for the next item, as a reader with one buffer does. So an
item is copied at its yield, and the copy is used if the same memory is yielded again and changes,
or if it is emptied. `ItemMonitor` refuses any other change.
"""

import array
import collections
import copy
import ctypes
import functools
import operator
import sys
import types
from collections.abc import Collection, Hashable
from typing import Any, NamedTuple

from caravel.protocol.errors import SerializationError
from caravel.serialization.finalization.copy_policy import copy_policy
from caravel.serialization.pickling.instances import (
    create_object,
    has_plain_instances,
    set_raw_attributes,
)
from caravel.serialization.task_state.buffers import (
    MIN_TRACKED_SIZE,
    ArrayMonitor,
    get_array_monitor,
)
from caravel.serialization.task_state.state_reducers import collect_attributes
from caravel.serialization.user_classes.classes import get_package_name

SCALAR_TYPES = frozenset({bool, bytes, float, int, str, type(None)})
_CONTAINER_TYPES = frozenset({list, dict, set, collections.deque})
_MAX_GROWTH_COUNT = 1000


class _Snapshot(NamedTuple):
    source: Any
    memory_key: Hashable
    state: Any  # A shallow copy, whose buffers are snapshots.


class _ObjectSnapshot(NamedTuple):
    source: Any
    state: Any  # A copy of a dataframe, or the attributes. These may be snapshots.


class _Repetition(NamedTuple):
    """The last yield of a container that has been yielded before."""

    snapshot: _Snapshot
    members: tuple[Any, ...]  # With a dict's keys.
    buffers: list[_Snapshot]


class ItemHistory:
    def __init__(self) -> None:
        self.restored_ids: set[int] = set()  # Of the sources that `build_item` has replaced.
        self._yield_counts = collections.Counter[Hashable]()
        # Only a record or frame that is the only one yielded counts as refilled. Others accumulate.
        self._has_several_objects = False
        self._last_object: _ObjectSnapshot | None = None
        self._frame_parts: list[object] = []  # Those of its source, at that yield.
        self._growths: dict[int, tuple[int, int]] = {}  # By `id`: a length, and how often it grew.
        # These are by the `id` of a source, or of a snapshot for `_items`.
        self._buffers: dict[int, _Snapshot] = {}  # The latest.
        self._digests: dict[int, tuple[ArrayMonitor, bytes]] = {}  # Of those, if they are large.
        self._repetitions: dict[int, _Repetition] = {}
        self._items: dict[int, Any] = {}

    def find_unchanged_record(self, item: Any) -> object:
        """Return the last record of a container that is yielded in one state again, or None."""
        if (last := self._repetitions.get(id(item))) is None:
            return None
        is_unchanged = _read_addresses(last.members) == _read_addresses(
            _list_members(item)
        ) and all(self._record_buffer(buffer.source) is buffer for buffer in last.buffers)
        return last.snapshot if is_unchanged else None

    def record_yield(self, item: Any) -> Any:
        cls: Any = type(item)
        if not (is_frame := _is_frame_class(cls)) and not is_record_class(cls):
            return self._record_item(item)
        last = self._last_object
        self._has_several_objects |= last is not None and last.source is not item
        if self._has_several_objects:
            return item
        self._yield_counts[id(item)] += 1
        if not is_frame:
            attributes = collect_attributes(item).items()
            state = {name: self._record_attribute(value) for name, value in attributes}
            self._last_object = _ObjectSnapshot(item, state)
        elif last is None or not self._is_same_frame(last.state, item):
            self._last_object = _ObjectSnapshot(item, _copy_frame(item))
            self._frame_parts = _list_frame_parts(item)
        return self._last_object

    def _record_attribute(self, value: Any) -> Any:
        """A container that keeps growing accumulates, and its copies would take quadratic time."""
        if type(value) in _CONTAINER_TYPES:
            length, growth_count = self._growths.get(id(value), (0, 0))
            growth_count = growth_count + (len(value) > length) if len(value) >= length else 0
            self._growths[id(value)] = len(value), growth_count
            if growth_count > _MAX_GROWTH_COUNT:
                if copy_policy.is_refusing:
                    raise build_change_error(value)
                return value
        return self.find_unchanged_record(value) or self._record_item(value)

    def _is_same_frame(self, state: Any, frame: Any) -> bool:
        """While a shallow copy exists, a write replaces one of the frame's parts."""
        if _get_labels(state) != _get_labels(frame):
            return False
        is_same = _has_copy_on_write() and has_same_items(
            self._frame_parts, _list_frame_parts(frame)
        )
        return is_same or bool(state.equals(frame))

    def _record_item(self, item: Any) -> Any:
        if (cls := type(item)) is tuple:
            # A container in a tuple is usually a table that all items share.
            parts = [
                (self._record_item if type(x) is tuple else self._record_buffer)(x) for x in item
            ]
            return _Snapshot(item, None, parts)
        if cls not in _CONTAINER_TYPES:
            return self._record_buffer(item)
        self._yield_counts[id(item)] += 1
        parts = list(map(self._record_buffer, item.values() if cls is dict else item))
        state = dict(zip(item, parts, strict=True)) if cls is dict else parts
        snapshot = _Snapshot(item, id(item), state)
        if self._yield_counts[id(item)] > 1:
            buffers = [part for part in parts if type(part) is _Snapshot]
            self._repetitions[id(item)] = _Repetition(snapshot, _list_members(item), buffers)
        return snapshot

    def _record_buffer(self, value: Any) -> Any:
        is_array = type(value).__name__ == "ndarray" and get_package_name(type(value)) == "numpy"
        if not is_array and type(value) not in (bytearray, array.array):
            return value
        key = ("address", value.__array_interface__["data"][0]) if is_array else id(value)
        self._yield_counts[key] += 1
        latest = self._buffers.get(id(value))
        is_large = is_array and value.nbytes >= MIN_TRACKED_SIZE and not value.dtype.hasobject
        if latest is not None and is_large and self._has_same_digest(value):
            return latest
        if latest is None or not _has_equal_bytes(latest.state, value):
            latest = self._buffers[id(value)] = _Snapshot(value, key, copy.copy(value))
            self._digests.pop(id(value), None)
        elif is_large:  # All items may share it, so the kernel tracks its writes.
            monitor = get_array_monitor(value)
            self._digests[id(value)] = monitor, monitor.compute_digest()
        return latest

    def _has_same_digest(self, value: Any) -> bool:
        entry = self._digests.get(id(value))
        return entry is not None and entry[0].compute_digest() == entry[1]

    def build_item(self, record: Any) -> Any:
        """The caller keeps all records alive."""
        if type(record) is _ObjectSnapshot:
            build: Any = self._build_object
        elif type(record) is _Snapshot:
            build = self._build_collection
        else:
            return record
        if id(record) not in self._items:
            item = self._items[id(record)] = build(*record)
            if item is not record.source:
                self.restored_ids.add(id(record.source))
        return self._items[id(record)]

    def _build_collection(self, source: Any, key: Hashable, state: Any) -> Any:
        is_reused = self._yield_counts[key] > 1
        if type(state) not in (list, dict):
            return state if is_reused and not _has_equal_bytes(state, source) else source
        is_dict = type(state) is dict
        parts = state.values() if is_dict else state
        items = list(map(self.build_item, parts))
        if is_reused or not source:
            is_current = has_same_items(items, source.values() if is_dict else source)
            is_current = is_current and (not is_dict or list(state) == list(source))
        else:
            sources = [part.source if type(part) is _Snapshot else part for part in parts]
            is_current = has_same_items(items, sources)
        if is_current:
            return source
        return dict(zip(state, items, strict=True)) if is_dict else type(source)(items)

    def _build_object(self, source: Any, state: Any) -> Any:
        if self._has_several_objects or self._yield_counts[id(source)] == 1:
            return source
        if type(state) is not dict:
            is_current = state.equals(source) and _get_labels(state) == _get_labels(source)
            return source if is_current else state
        attributes = {name: self.build_item(value) for name, value in state.items()}
        current = collect_attributes(source)
        if [*attributes] == [*current] and has_same_items(attributes.values(), current.values()):
            return source
        set_raw_attributes(item := create_object(type(source), (), None), attributes)
        return item


def build_change_error(value: object) -> SerializationError:
    return SerializationError(
        f"an iterator that leaves its Dask task changed a {type(value).__name__} after yielding "
        "it, so its reader could see either state; yield a copy, yield it after its last change, "
        "or return a list"
    )


@functools.lru_cache
def is_record_class(cls: type) -> bool:
    return cls is types.SimpleNamespace or (cls is not object and has_plain_instances(cls))


@functools.lru_cache
def _is_frame_class(cls: type) -> bool:
    return any(x.__name__ == "NDFrame" and get_package_name(x) == "pandas" for x in cls.__mro__)


def _has_copy_on_write() -> bool:
    """From pandas 3 on, a shallow copy keeps its values when the original is written."""
    return int(sys.modules["pandas"].__version__.partition(".")[0]) >= 3


def _copy_frame(frame: Any) -> Any:
    return frame.copy(deep=not _has_copy_on_write())


def _list_frame_parts(frame: Any) -> list[object]:
    blocks = frame._mgr.blocks
    return [*frame.axes, *blocks, *(block.values for block in blocks)]


def _get_labels(frame: Any) -> str:
    """`equals` ignores them."""
    return repr((frame.name if frame.ndim == 1 else None, frame.attrs))


def _list_members(container: Any) -> tuple[Any, ...]:
    return (*container, *container.values()) if type(container) is dict else tuple(container)


def _read_addresses(members: tuple[Any, ...]) -> bytes:
    """This is several times as fast as `has_same_items`."""
    return ctypes.string_at(id(members) + tuple.__basicsize__, len(members) * tuple.__itemsize__)


def has_same_items(first: Collection[Any], second: Collection[Any]) -> bool:
    return len(first) == len(second) and all(map(operator.is_, first, second))


def _has_equal_bytes(first: Any, second: Any) -> bool:
    if isinstance(first, bytearray):
        return bool(first == second)
    return bool(first.tobytes() == second.tobytes())
