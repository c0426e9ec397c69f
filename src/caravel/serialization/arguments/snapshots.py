"""Serializes a mutable argument at `bind`. See journal/change-detection.md."""

import operator
import weakref
from collections.abc import Collection, Sequence
from typing import Any

from caravel.protocol.errors import GraphError, SerializationError
from caravel.protocol.identifiers import compute_digest
from caravel.protocol.limits import MAX_INLINE_LITERAL_SIZE
from caravel.serialization.arguments.pickler import ArgumentPickler
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.canonical import SCALAR_TYPES
from caravel.serialization.context.capture import register_shipped_code
from caravel.serialization.pickler import Dependency
from caravel.serialization.task_state.capture import FunctionCapture, RootSet, intern_roots
from caravel.serialization.task_state.change_monitor import ChangeMonitor
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.task_state.snapshot import StateSnapshot
from caravel.serialization.values import compute_segments_digest, serialize_value

# These are immutable, so they are serialized at submission.
DEFERRED_TYPES = SCALAR_TYPES | {range}


class ArgumentSnapshot:
    """The serialized form of an object. Binds share it for as long as the object is unchanged."""

    __slots__ = (
        "__weakref__",
        "arrays",
        "data",
        "error",
        "is_repeated",
        "is_unchanged_input",
        "monitor",
        "parts",
        "references",
        "root_sets",
        "value",
    )

    def __init__(self, data: bytes, parts: list[Any] | None) -> None:
        self.data = data
        # Dependencies, snapshots and deferred values. None if `data` is from `serialize_value`.
        self.parts = parts
        self.arrays: Sequence[weakref.ref[Any]] = ()  # The value itself, or those of its parts.
        self.references: ReferenceCollector | None = None
        self.root_sets: tuple[RootSet, ...] = ()  # The code that it and its parts may refer to.
        self.error: Exception | None = None
        self.is_repeated = False  # Several tasks take this value.
        # A returned graph reads its task's input in place, so `data` is only its digest.
        self.is_unchanged_input = False
        # From the second bind on. Holding the object keeps its `id` in use.
        self.monitor: ChangeMonitor | None = None
        self.value: object = None

    def get_data(self) -> bytes:
        if not self.is_unchanged_input:
            return self.data
        if compute_digest(data := b"".join(serialize_value(self.value))) != self.data:
            raise GraphError(
                "the task changed its input between bind and submit; bind a copy of it"
            )
        return data

    def verify_content(self) -> None:
        """Raise an error unless `data` is the value that each bind received."""
        if self.error is not None:
            raise self.error
        if self.monitor is not None:
            self.monitor.warn_if_slow()


class _SnapshotPickler(ArgumentPickler):
    references: ReferenceCollector
    argument_id = 0

    def is_shareable(self, value: Any) -> bool:
        """An input of the running task is serialized as an output is, so that they compare."""
        if running_task.inputs and running_task.find_input_position(value) is not None:
            return _has_no_dependency(value)
        return super().is_shareable(value)

    def scan_plain_data(self, collection: Any) -> list[Any] | None:
        """Avoid a scan, at every bind, of a large part that was plain before."""
        snapshot = _snapshots_by_id.get(id(collection))
        is_known = snapshot and snapshot.monitor and snapshot.parts is None and not snapshot.arrays
        if is_known and id(collection) != self.argument_id:
            return []
        return super().scan_plain_data(collection)


def _has_no_dependency(value: object) -> bool:
    snapshot = _snapshots_by_id.get(id(value))
    if snapshot and snapshot.monitor and snapshot.monitor.is_current():
        return snapshot.parts is None
    try:
        serialize_value(value)
    except GraphError:
        return False
    return True


_snapshots_by_id = weakref.WeakValueDictionary[int, ArgumentSnapshot]()
_snapshots_by_data = weakref.WeakValueDictionary[bytes, ArgumentSnapshot]()
# Creating a pickler costs more than a typical pickle. A thread removes the one that it uses.
_idle_picklers: list[_SnapshotPickler] = []


def snapshot_argument(
    value: object,
    instance_indices: dict[int, int] | None = None,
    overrides: Collection[Any] = (),
) -> ArgumentSnapshot:
    """`instance_indices` are those of a `FunctionCapture` that shares objects with `value`."""
    try:
        if instance_indices is None:
            return _take_snapshot(value)
        pickler = _SnapshotPickler(ReferenceCollector(instance_indices))
        return _serialize_argument(value, [pickler], overrides)
    except Exception as error:
        snapshot = ArgumentSnapshot(b"", None)
        snapshot.error = error  # Submission raises it, and names the task.
        return snapshot


def reconcile_arguments(
    values: Sequence[Any], arguments: list[Any], capture: FunctionCapture
) -> None:
    """Replace those snapshots of `values` that share objects or memory with the rest of a call."""
    instance_indices, arrays_by_id = capture.instance_indices, {}
    for index, argument in enumerate(arguments):
        if type(argument) is ArgumentSnapshot:
            instances = argument.references.instances if argument.references else {}
            if instances and not instances.keys().isdisjoint(instance_indices.keys()):
                argument = arguments[index] = snapshot_argument(values[index], instance_indices)
            if argument.arrays:
                arrays = map(operator.call, argument.arrays)
                arrays_by_id[id(values[index])] = [item for item in arrays if item is not None]
    if len(arrays_by_id) + bool(capture.arrays_by_owner) > 1:
        from caravel.serialization.arguments.aliases import reduce_aliased_arrays

        overrides: dict[int, list[Any]] = {}
        for value_id, *override in reduce_aliased_arrays(arrays_by_id, capture):
            overrides.setdefault(value_id, []).append(override)
        for index, value in enumerate(values) if overrides else ():
            if id(value) in overrides:
                arguments[index] = snapshot_argument(value, instance_indices, overrides[id(value)])


def _take_snapshot(value: object) -> ArgumentSnapshot:
    previous = _snapshots_by_id.get(id(value))
    if previous is not None and previous.monitor is not None and previous.monitor.is_current():
        return previous
    snapshot = _serialize_argument(value, _idle_picklers)
    if previous is not None and _describe_content(snapshot) == _describe_content(previous):
        previous.is_repeated = snapshot.is_repeated = True
        lookups = snapshot.references.lookups if snapshot.references else ()
        snapshot.monitor, snapshot.value = ChangeMonitor(StateSnapshot([value], lookups)), value
    _snapshots_by_id[id(value)] = snapshot
    return snapshot


def _describe_content(snapshot: ArgumentSnapshot) -> object:
    """A native object, such as a decision tree, creates new arrays for each of its pickles."""
    parts = snapshot.parts or ()
    return snapshot.data, [item.data if type(item) is ArgumentSnapshot else item for item in parts]


def _serialize_whole_value(value: object, references: ReferenceCollector) -> ArgumentSnapshot:
    segments = serialize_value(value, references)
    position = running_task.find_input_position(value)
    if (
        position is None
        or compute_segments_digest(segments) != running_task.input_digests[position]
    ):
        return ArgumentSnapshot(b"".join(segments), None)
    snapshot = ArgumentSnapshot(running_task.input_digests[position], None)
    snapshot.value, snapshot.is_unchanged_input = value, True
    return snapshot


def _refuse_writable_map(array: Any) -> None:
    from caravel.serialization.array_memory import is_writable_map

    if array.flags.writeable and is_writable_map(array):
        raise SerializationError(
            "an array is a writable memory map, and a task's writes would not reach its file; "
            'pass the path and open it in the task, or open it with mode="r"'
        )


def _serialize_argument(
    value: object, picklers: list[_SnapshotPickler], overrides: Collection[Any] = ()
) -> ArgumentSnapshot:
    try:
        pickler = picklers.pop()
    except IndexError:
        pickler = _SnapshotPickler(ReferenceCollector())
    pickler.argument_id = id(value)
    references = pickler.references
    references.argument_type_name = type(value).__name__
    if not overrides and pickler.is_shareable(value):
        for array in (arrays := pickler.list_arrays(value)):
            _refuse_writable_map(array)
        snapshot = _serialize_whole_value(value, references)
        snapshot.arrays = list(map(weakref.ref, arrays))
    else:
        snapshot = ArgumentSnapshot(*pickler.pickle_argument(value, overrides))
        snapshot.arrays = pickler.arrays
    root_sets: list[RootSet | None] = []
    if not references.is_empty():
        snapshot.references, pickler.references = references, ReferenceCollector()
        root_sets.append(intern_roots(references.roots))
        if references.has_code:
            register_shipped_code(snapshot.data, ())
    checks = pickler.checked_collections
    arrayless_ids = [key for key in checks if not checks[key][0]] if checks else ()
    checks.clear()
    picklers.append(pickler)
    if parts := snapshot.parts:
        for index, part in enumerate(parts[:]):  # The copy keeps each `id` in use.
            if isinstance(part, Dependency):
                root_sets.append(part.output_roots)
            elif type(part) not in DEFERRED_TYPES:
                parts[index] = _take_snapshot(part)
                # The scan that `scan_plain_data` skipped would have had another result.
                if parts[index].parts is not None or (
                    parts[index].arrays and id(part) in arrayless_ids
                ):
                    return _serialize_argument(value, picklers, overrides)
                root_sets += parts[index].root_sets
    if root_sets:
        snapshot.root_sets = tuple(filter(None, dict.fromkeys(root_sets)))
    if len(snapshot.data) > MAX_INLINE_LITERAL_SIZE:
        # An expression such as `array.T` gives each bind a new object with the same content.
        snapshot.data = _snapshots_by_data.setdefault(snapshot.data, snapshot).data
    return snapshot
