"""Serializes a mutable argument at `bind`. See journal/change-detection.md."""

import weakref
from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple

from caravel.protocol.errors import GraphError, SerializationError
from caravel.protocol.identifiers import compute_digest
from caravel.protocol.limits import MAX_INLINE_LITERAL_SIZE
from caravel.serialization.arguments.decoder import get_nested_item
from caravel.serialization.arguments.pickler import ArgumentPickler, Override
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.arguments.shared_objects import (
    Objects,
    collect_containers,
    find_container_paths,
    find_nan_paths,
    find_shared_objects,
)
from caravel.serialization.context.capture import register_shipped_code
from caravel.serialization.literals.repeated_literals import join_segments
from caravel.serialization.pickling.canonical import SCALAR_TYPES
from caravel.serialization.pickling.container_views import retry_with_detached_views
from caravel.serialization.pickling.pickler import Dependency
from caravel.serialization.task_state.capture import FunctionCapture, RootSet, intern_roots
from caravel.serialization.task_state.change_monitor import ChangeMonitor
from caravel.serialization.task_state.global_paths import ObjectPath
from caravel.serialization.task_state.other_threads import has_other_threads
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.task_state.snapshot import StateSnapshot
from caravel.serialization.values import Segments, compute_segments_digest, serialize_value

# These are immutable, so they are serialized at submission.
DEFERRED_TYPES = SCALAR_TYPES | {range}
_MAX_LINK_ROUND_COUNT = 3


class ArgumentSnapshot:
    """The serialized form of an object. Binds share it for as long as the object is unchanged."""

    __slots__ = (
        "__weakref__",
        "arrays",
        "buffer_regions",
        "containers",
        "data",
        "error",
        "fixed_storage_ids",
        "frame_owner_ids",
        "frames",
        "global_links",
        "has_buffers",
        "is_repeated",
        "is_unchanged_input",
        "monitor",
        "nan_paths",
        "object_groups",
        "parts",
        "paths",
        "references",
        "root_sets",
        "row_links",
        "value",
    )

    def __init__(self, data: bytes, parts: list[Any] | None) -> None:
        self.data = data
        # Dependencies, snapshots and deferred values. None if `data` is from `serialize_value`.
        self.parts = parts
        self.arrays: Sequence[weakref.ref[Any]] = ()  # The value itself, or those of its parts.
        self.frames: tuple[weakref.ref[Any], ...] = ()  # The same for pandas objects.
        self.frame_owner_ids: set[int] | None = None  # Of their memory, once a bind needs them.
        self.has_buffers = False  # Whether it is or holds a `bytearray` or an Arrow buffer.
        self.fixed_storage_ids: Sequence[int] = ()  # See `ArgumentPickler`.
        self.buffer_regions: Any = None  # Their `RegionTable`, if repeated.
        # The originals of what `data` and each part hold, while binds may use this snapshot.
        self.object_groups: Sequence[Objects] = ()
        self.global_links: tuple[FunctionCapture, list[Override]] | None = None  # If repeated.
        self.row_links: tuple[FunctionCapture, bytes] | None = None  # If repeated.
        self.containers: Objects | None = None
        self.paths: dict[int, tuple[Any, ...]] | None = None
        self.nan_paths: dict[int, tuple[Any, ...] | None] | None = None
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
        if compute_digest(data := b"".join(_serialize_as_output(self.value, None))) != self.data:
            raise GraphError(
                "the task changed its input between bind and submit; bind a copy of it"
            )
        return data

    def collect_containers(self, value: object) -> Objects:
        """`value` is the original, here and in the next methods."""
        containers = collect_containers(value) if self.containers is None else self.containers
        self.containers = containers if self.is_repeated else None
        return containers

    def find_container_paths(self, value: object) -> dict[int, tuple[Any, ...]]:
        paths = self.paths or find_container_paths(value)
        self.paths = paths if self.is_repeated else None
        return paths

    def find_nan_paths(self, value: object) -> dict[int, tuple[Any, ...] | None]:
        paths = find_nan_paths(value) if self.nan_paths is None else self.nan_paths
        self.nan_paths = paths if self.is_repeated else None
        return paths

    def has_part(self, value: object) -> bool:
        snapshot = _snapshots_by_id.get(id(value))
        return snapshot is not None and any(part is snapshot for part in self.parts or ())

    def verify_content(self) -> None:
        """Raise an error unless `data` is the value that each bind received."""
        if self.error is not None:
            raise self.error
        if self.monitor is not None:
            self.monitor.warn_if_slow()


class LinkedArgument(NamedTuple):
    """An argument that shares objects with the rest of its call."""

    snapshot: ArgumentSnapshot
    # Its index in the tuple that `snapshot` has, or else its path in the function's globals.
    key: int | ObjectPath


class _SnapshotPickler(ArgumentPickler):
    references: ReferenceCollector
    argument_id = 0

    def is_shareable(self, value: Any) -> bool:
        """An input of the running task is serialized as an output is, so that they compare."""
        if running_task.inputs and running_task.find_input_position(value) is not None:
            is_shareable = _has_no_dependency(value)
        else:
            is_shareable = super().is_shareable(value)
        return is_shareable and not (self.inlines_containers and collect_containers(value))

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
    overrides: Collection[Override] = (),
    current_parts: Mapping[int, ArgumentSnapshot] | None = None,
) -> ArgumentSnapshot:
    """`instance_indices` are those of a `FunctionCapture` that shares objects with `value`.

    `current_parts` has, by `id`, the snapshots of parts that need no comparison.
    """
    try:
        if instance_indices is None:
            return retry_with_detached_views(lambda: _take_snapshot(value))
        pickler = _SnapshotPickler(ReferenceCollector(instance_indices))
        return _serialize_argument(value, [pickler], overrides, (), current_parts)
    except Exception as error:
        snapshot = ArgumentSnapshot(b"", None)
        snapshot.error = error  # Submission raises it, and names the task.
        return snapshot


def find_part_snapshot(value: object) -> ArgumentSnapshot | None:
    """Return the snapshot of a value that a live argument holds as a part, or that it is."""
    snapshot = _snapshots_by_id.get(id(value))
    return snapshot if snapshot and snapshot.parts is None else None


def _take_snapshot(value: object) -> ArgumentSnapshot:
    previous = _snapshots_by_id.get(id(value))
    if previous is not None and previous.monitor is not None and previous.monitor.is_current():
        return previous
    snapshot = _serialize_argument(value, _idle_picklers)
    if previous is not None and _describe_content(snapshot) == _describe_content(previous):
        previous.is_repeated = snapshot.is_repeated = True
        lookups = snapshot.references.lookups if snapshot.references else ()
        snapshot.monitor, snapshot.value = ChangeMonitor(StateSnapshot([value], lookups)), value
        # Another thread may have changed the value between its pickle and that record.
        if has_other_threads():
            copy = _serialize_argument(value, _idle_picklers)
            if _describe_content(copy) != _describe_content(snapshot):
                snapshot.monitor = None
    _snapshots_by_id[id(value)] = snapshot
    return snapshot


def _describe_content(snapshot: ArgumentSnapshot) -> object:
    """A native object, such as a decision tree, creates new arrays for each of its pickles."""
    return snapshot.data, list(map(_describe_part, snapshot.parts or ()))


def _describe_part(part: object) -> object:
    """A node refuses a comparison with data."""
    if isinstance(part, Dependency):
        return id(part)
    return part.data if type(part) is ArgumentSnapshot else part


def _serialize_as_output(value: object, references: ReferenceCollector | None) -> Segments:
    return serialize_value(value, references, format_version=running_task.format_version)


def _serialize_whole_value(value: object, references: ReferenceCollector) -> ArgumentSnapshot:
    segments = _serialize_as_output(value, references)
    position = running_task.find_input_position(value)
    digest = b"" if position is None else running_task.get_input_digest(position)
    if not digest or compute_segments_digest(segments) != digest:
        return ArgumentSnapshot(join_segments(value, segments), None)
    snapshot = ArgumentSnapshot(digest, None)
    snapshot.value, snapshot.is_unchanged_input = value, True
    return snapshot


def _refuse_writable_map(array: Any) -> None:
    from caravel.serialization.memory.array_memory import is_writable_map

    if array.flags.writeable and is_writable_map(array):
        raise SerializationError(
            "an array is a writable memory map, and a task's writes would not reach its file; "
            'pass the path and open it in the task, or open it with mode="r"'
        )


def _link_containers(
    groups: Sequence[Objects], collections: list[tuple[object, ArgumentSnapshot]]
) -> dict[int, Override]:
    """Return overrides with which a container in a large collection loads as one object.

    `groups` has the objects of an argument's own pickle, then those of each of its `collections`.
    """
    conflicts = list(find_shared_objects(groups))
    if not (indices := {index for _, *pair in conflicts for index in pair} - {0}):
        return {}
    owner_index = max(sorted(indices), key=lambda index: len(groups[index]))
    owner, snapshot = collections[owner_index - 1]
    # The other collections become part of the argument's own pickle.
    others = (collections[index - 1][0] for index in indices - {owner_index})
    overrides: dict[int, Override] = {id(item): (item, None) for item in others}
    paths = snapshot.find_container_paths(owner)
    for object_id, _, _ in conflicts:
        if (item := groups[owner_index].get(object_id)) is None:
            continue
        if object_id not in paths:  # Then the owner becomes part of that pickle too.
            items = (collections[index - 1][0] for index in indices)
            return {id(item): (item, None) for item in items}
        overrides[object_id] = item, (get_nested_item, (owner, *paths[object_id]))
    return overrides


def _link_nans(nans: list[float], part: Any, snapshot: ArgumentSnapshot) -> dict[int, Override]:
    """Return overrides with which each of `nans` that `part` holds too loads as one object."""
    paths = snapshot.find_nan_paths(part)
    shared_nans = [item for item in nans if id(item) in paths]
    if any(paths[id(item)] is None for item in shared_nans):
        return {id(part): (part, None)}
    return {id(x): (x, (get_nested_item, (part, *(paths[id(x)] or ())))) for x in shared_nans}


def _add_link_round(
    rounds: Sequence[dict[int, Override]],
    links: dict[int, Override],
    nan_links: dict[int, Override],
    overrides: Collection[Override],
) -> Sequence[dict[int, Override]] | None:
    """Return `rounds` itself if the last pickle has all links, and None if links cannot help.

    A reducer may create a new collection for each pickle, which no override matches.
    """
    overridden_ids = {id(item) for item, _ in overrides}
    if not links.keys() <= overridden_ids:
        return None if rounds else [links]
    # A path may lead only into a collection that stays a part.
    links = {key: item for key, item in nan_links.items() if item[1] is None} or nan_links
    if links.keys() <= overridden_ids:
        return rounds
    return [*rounds, links] if len(rounds) < _MAX_LINK_ROUND_COUNT else None


def _serialize_argument(
    value: object,
    picklers: list[_SnapshotPickler],
    overrides: Collection[Override] = (),
    link_rounds: Sequence[dict[int, Override]] | None = (),
    current_parts: Mapping[int, ArgumentSnapshot] | None = None,
) -> ArgumentSnapshot:
    """`link_rounds` has the links that earlier pickles have found. With None, none is needed."""
    all_overrides = [*(x for links in link_rounds or () for x in links.values()), *overrides]
    try:
        pickler = picklers.pop()
    except IndexError:
        pickler = _SnapshotPickler(ReferenceCollector())
    pickler.argument_id, pickler.shares_small_collections = id(value), bool(running_task.inputs)
    references = pickler.references
    references.argument_type_name = type(value).__name__
    pickler.inlines_containers = link_rounds is None
    nans: list[float] = []
    if not all_overrides and pickler.is_shareable(value):
        for array in (arrays := pickler.list_arrays(value)):
            _refuse_writable_map(array)
        snapshot = _serialize_whole_value(value, references)
        snapshot.arrays = list(map(weakref.ref, arrays))
        snapshot.has_buffers = type(value) is bytearray
        if pickler.is_frame(value):
            snapshot.frames = (weakref.ref(value),)
    else:
        snapshot = ArgumentSnapshot(*pickler.pickle_argument(value, all_overrides))
        snapshot.arrays, snapshot.object_groups = pickler.arrays, [pickler.objects]
        snapshot.has_buffers, pickler.objects = pickler.has_buffers, {}
        snapshot.fixed_storage_ids = pickler.fixed_storage_ids or ()
        nans = pickler.list_unnamed_nans() if snapshot.parts else []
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
        collections, nan_links = [], dict[int, Override]()
        for index, part in enumerate(parts[:]):  # The copy keeps each `id` in use.
            if isinstance(part, Dependency):
                root_sets.append(part.output_roots)
            elif type(part) not in DEFERRED_TYPES:
                parts[index] = (current_parts or {}).get(id(part)) or _take_snapshot(part)
                # The scan that `scan_plain_data` skipped would have had another result.
                if parts[index].parts is not None or (
                    parts[index].arrays and id(part) in arrayless_ids
                ):
                    return _serialize_argument(value, picklers, overrides, link_rounds)
                root_sets += parts[index].root_sets
                snapshot.frames += parts[index].frames
                if nans and type(part) in (dict, list, set, tuple):
                    nan_links |= _link_nans(nans, part, parts[index])
                if containers := parts[index].collect_containers(part):
                    collections.append((part, parts[index]))
                    snapshot.object_groups = [*snapshot.object_groups, containers]
        links = _link_containers(snapshot.object_groups, collections) if collections else {}
        if (links or nan_links) and link_rounds is not None:
            rounds = _add_link_round(link_rounds, links, nan_links, all_overrides)
            if rounds is not link_rounds:
                return _serialize_argument(value, picklers, overrides, rounds, current_parts)
    if root_sets:
        snapshot.root_sets = tuple(filter(None, dict.fromkeys(root_sets)))
    if len(snapshot.data) > MAX_INLINE_LITERAL_SIZE:
        # An expression such as `array.T` gives each bind a new object with the same content.
        snapshot.data = _snapshots_by_data.setdefault(snapshot.data, snapshot).data
    return snapshot
