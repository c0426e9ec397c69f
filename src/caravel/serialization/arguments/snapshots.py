"""Serializes a mutable argument at `bind`. See journal/task-state.md."""

import contextlib
import pickle
import types
import weakref
from typing import Any

from caravel.protocol.errors import GraphError
from caravel.protocol.identifiers import compute_digest
from caravel.protocol.limits import KIB, MAX_INLINE_LITERAL_SIZE, MIB
from caravel.serialization.arguments.pickler import ArgumentPickler
from caravel.serialization.canonical import SCALAR_TYPES
from caravel.serialization.pickler import PICKLE_PROTOCOL, CodeReferences, Dependency
from caravel.serialization.task_state.snapshot import compute_array_fingerprint, is_plain_array
from caravel.serialization.values import serialize_value

# These are serialized at submission: immutable values, and code.
DEFERRED_TYPES = SCALAR_TYPES | {range, types.FunctionType}

# A comparison costs one unit per byte of a pickle, or per this many bytes of an array.
_ARRAY_SIZE_PER_COST = 64
_MIN_SKIPPED_COST = 2 * KIB
# An object is compared at every bind until it has been unchanged for this cost and this count.
_INITIAL_COST = 8 * MIB
_INITIAL_COMPARISON_COUNT = 8


class ArgumentSnapshot:
    """The serialized form of an object. Binds share it for as long as the object is unchanged."""

    __slots__ = ("__weakref__", "data", "error", "monitor", "parts", "references")

    def __init__(
        self, data: bytes, parts: list[Any] | None, references: CodeReferences | None
    ) -> None:
        self.data = data
        # Dependencies, snapshots and deferred values. None if `data` is from `serialize_value`.
        self.parts = parts
        self.references = references
        self.error: Exception | None = None
        self.monitor: _ChangeMonitor | None = None  # From the second bind on.

    def verify_content(self) -> None:
        """Raise an error unless `data` is the value that each bind received."""
        if self.monitor is not None and self.monitor.has_skipped_comparison:
            _take_snapshot(self.monitor.value, may_skip=False)
        if self.monitor is not None:
            self.monitor.skip_count = 0
        if self.error is not None:
            raise self.error


class _ChangeMonitor:
    """Compares a large object at doubling intervals: at every bind, it would take minutes."""

    def __init__(self, value: object, snapshot: ArgumentSnapshot) -> None:
        self.value = value
        self.skip_count = 0
        self.has_skipped_comparison = False
        self.fingerprint: object = None
        size = len(snapshot.data)
        parts = [part for part in snapshot.parts or () if type(part) is ArgumentSnapshot]
        self._cost = size // _ARRAY_SIZE_PER_COST if is_plain_array(value) else size
        self._cost += sum(len(part.data) for part in parts) // _ARRAY_SIZE_PER_COST
        self._bind_count = 0

    def record_comparison(self) -> None:
        self.has_skipped_comparison = False
        self._bind_count = count = self._bind_count + 1
        if count * self._cost > _INITIAL_COST and count >= _INITIAL_COMPARISON_COUNT:
            self.skip_count = min((self._cost // _MIN_SKIPPED_COST) ** 2, count)
            self._bind_count += self.skip_count


class _SnapshotPickler(ArgumentPickler):
    argument_id = 0

    def is_plain_data(self, collection: Any) -> bool:
        """Avoid a scan, at every bind, of a large part that was plain before."""
        snapshot = _snapshots_by_id.get(id(collection))
        is_known = snapshot is not None and snapshot.monitor is not None and snapshot.parts is None
        return (is_known and id(collection) != self.argument_id) or super().is_plain_data(
            collection
        )


_snapshots_by_id = weakref.WeakValueDictionary[int, ArgumentSnapshot]()
_snapshots_by_data = weakref.WeakValueDictionary[bytes, ArgumentSnapshot]()
# Creating a pickler costs more than a typical pickle. A thread removes the one that it uses.
_idle_picklers: list[_SnapshotPickler] = []


def snapshot_argument(value: object) -> ArgumentSnapshot:
    """An error is raised at submission, where it can name the task."""
    try:
        return _take_snapshot(value, may_skip=True)
    except Exception as error:
        snapshot = ArgumentSnapshot(b"", None, None)
        snapshot.error = error
        return snapshot


def _take_snapshot(value: object, may_skip: bool) -> ArgumentSnapshot:
    previous = _snapshots_by_id.get(id(value))
    if previous is None:
        snapshot = _snapshots_by_id[id(value)] = _serialize_argument(value, may_skip)
        return snapshot
    if (monitor := previous.monitor) is not None:
        if may_skip and monitor.skip_count > 0:
            monitor.skip_count -= 1
            monitor.has_skipped_comparison = True
            return previous
        if monitor.fingerprint is not None and monitor.fingerprint == _compute_fingerprint(value):
            monitor.record_comparison()
            return previous
    snapshot = _serialize_argument(value, may_skip)
    if snapshot.data == previous.data and snapshot.parts == previous.parts:
        if monitor is None:
            monitor = previous.monitor = _ChangeMonitor(value, previous)
            monitor.fingerprint = None if previous.parts else _compute_fingerprint(value)
        monitor.record_comparison()
        return previous
    if monitor is not None and monitor.has_skipped_comparison:
        previous.error = GraphError(
            f"a {type(value).__name__} of size={len(previous.data)} was modified after many calls "
            "of bind(), and is too large to compare at each; bind a copy that is not modified"
        )
    previous.monitor = None
    _snapshots_by_id[id(value)] = snapshot
    return snapshot


def _serialize_argument(value: object, may_skip: bool) -> ArgumentSnapshot:
    try:
        pickler = _idle_picklers.pop()
    except IndexError:
        pickler = _SnapshotPickler(CodeReferences())
    pickler.argument_id = id(value)
    references = pickler.references
    if pickler.is_shareable(value):
        snapshot = ArgumentSnapshot(b"".join(serialize_value(value, references)), None, None)
    else:
        snapshot = ArgumentSnapshot(*pickler.pickle_argument(value), None)
    if references is not None and not references.is_empty():
        snapshot.references, pickler.references = references, CodeReferences()
    pickler.checked_collections.clear()
    _idle_picklers.append(pickler)
    if parts := snapshot.parts:
        for index, part in enumerate(parts[:]):  # The copy keeps each `id` in use.
            if type(part) not in DEFERRED_TYPES and not isinstance(part, Dependency):
                parts[index] = _take_snapshot(part, may_skip)
                if parts[index].parts is not None:  # It is no longer plain.
                    return _serialize_argument(value, may_skip=False)
    if len(snapshot.data) > MAX_INLINE_LITERAL_SIZE:
        # An expression such as `array.T` gives each bind a new object with the same content.
        snapshot.data = _snapshots_by_data.setdefault(snapshot.data, snapshot).data
    return snapshot


def _compute_fingerprint(value: object) -> object:
    """Return a value that changes whenever `value` does, or None if there is no fast way."""
    if is_plain_array(value):
        return compute_array_fingerprint(value)
    with contextlib.suppress(Exception):  # It may need cloudpickle.
        return compute_digest(pickle.dumps(value, PICKLE_PROTOCOL))
    return None
