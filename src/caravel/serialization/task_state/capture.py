"""Serializes a function and its state at `bind`. Binds share the result while nothing changes."""

import copyreg
import functools
import itertools
import pickle
import sys
import types
import weakref
from collections.abc import Collection, Hashable, Iterable
from copy import copy as copy_object
from typing import TYPE_CHECKING, Any

from caravel.protocol.identifiers import BlobId, compute_content_blob_id
from caravel.protocol.limits import MAX_COPIED_INPUT_SIZE, MAX_PACKED_LITERAL_SIZE
from caravel.serialization.adapters.registry import list_active_adapters
from caravel.serialization.context.capture import register_shipped_code
from caravel.serialization.memory.frames import list_inner_arrays
from caravel.serialization.modules.locations import get_registered_name
from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.modules.stored_environment import GlobalName
from caravel.serialization.modules.task_imports import import_task_modules
from caravel.serialization.pickling.columns import NUMBER_TYPES
from caravel.serialization.pickling.container_views import retry_with_detached_views
from caravel.serialization.pickling.nan_objects import has_nan
from caravel.serialization.resource_types.base import is_user_callback
from caravel.serialization.task_state.buffers import BufferCopy, copy_buffer, group_by_owner
from caravel.serialization.task_state.change_monitor import ChangeMonitor
from caravel.serialization.task_state.collector import StateCollector
from caravel.serialization.task_state.global_paths import GlobalPaths, ObjectPath
from caravel.serialization.task_state.large_collections import CollectionCopy, StatePickler
from caravel.serialization.task_state.live_state import ABSENT
from caravel.serialization.task_state.other_threads import has_other_threads
from caravel.serialization.task_state.pickle_template import (
    MAX_TEMPLATE_SIZE,
    PickleTemplate,
    build_placeholders,
    encode_number,
)
from caravel.serialization.task_state.references import Root
from caravel.serialization.task_state.resource_search import ResourceSearch
from caravel.serialization.task_state.resources import describe_resource
from caravel.serialization.task_state.snapshot import StateSnapshot
from caravel.serialization.task_state.stored_function import (
    StoredFunction,
    decode_function,
    encode_function,
)
from caravel.serialization.values import BUFFER_ALIGNMENT

if TYPE_CHECKING:
    from caravel.serialization.memory.memory_guards import RegionTable

_PICKLING_HOOK_NAMES = frozenset(
    {"__getstate__", "__reduce__", "__reduce_ex__", "__getnewargs__", "__getnewargs_ex__"}
)


class RootSet:
    """Equal sets are identical, so that `bind` compares and hashes them in constant time."""

    def __init__(self, roots: tuple[Root, ...]) -> None:
        self.roots = roots


_root_sets = weakref.WeakValueDictionary[tuple[Root, ...], RootSet]()


def intern_roots(roots: Iterable[Root]) -> RootSet | None:
    if not (key := tuple(roots)):
        return None
    return _root_sets.get(key) or _root_sets.setdefault(key, RootSet(key))


class FunctionCapture:
    """A function, and the state that it and the code in `root_sets` can reach."""

    def __init__(
        self,
        function: object,
        root_sets: tuple[RootSet, ...],
        imports_modules: bool = True,
        placeholders: dict[GlobalName, int] | None = None,
        indexed_ids: Collection[int] = (),
        omitted_ids: Collection[int] = (),
    ) -> None:
        self.function = function
        self.root_sets = root_sets
        self.data = b""
        self.literals: list[BufferCopy] = []
        self.output_roots: RootSet | None = None  # The code that its result may refer to.
        self.instance_indices: dict[int, int] = {}
        self.memory_indices: dict[int, int] = {}  # The same, for arrays and writable buffers.
        self.buffers: list[object] = []  # Of the types of `is_buffer_type`.
        self._arrays: list[object] = []
        self.arrays_by_owner: dict[int, list[Any]] = {}
        self._frame_objects: list[object] = []
        self.global_paths = GlobalPaths({}, [])
        self.global_snapshots: list[StateSnapshot] = []  # One for each global, or none.
        self.has_refused_nodes = False
        self.collector = StateCollector((), None)
        self.monitor: ChangeMonitor | None = None
        self._error: Exception | None = None
        self._indexed_ids = indexed_ids
        self._omitted_ids = omitted_ids
        self.is_indexed = bool(indexed_ids)
        self._shares_collections = not indexed_ids
        self._copies: list[CollectionCopy] = []
        self._is_shallow = False
        self._module_count = 0  # An import may change what the function can reach.
        self._is_reusable = True  # Whether `monitor` has the state that was pickled.
        self._class_scope = ""
        self._placeholders = placeholders or {}
        self._template: PickleTemplate | None = None
        self._encoded_numbers: dict[GlobalName, bytes] = {}  # Those that a template has filled in.
        if imports_modules:
            import_task_modules(function)
        try:
            self._serialize_state()
        except Exception as error:
            self._error = error

    @functools.cached_property
    def blob_id(self) -> BlobId:
        return compute_content_blob_id(self.data)

    @functools.cached_property
    def plain_owner_ids(self) -> set[int]:
        """The keys of `arrays_by_owner` whose memory no frame of the state uses."""
        if not (self._frame_objects and self.arrays_by_owner):
            return set(self.arrays_by_owner)
        frame_arrays = list_inner_arrays(self._frame_objects)
        return self.arrays_by_owner.keys() - group_by_owner(frame_arrays).keys()

    @functools.cached_property
    def array_regions(self) -> "RegionTable":
        return _build_region_table(self._arrays)

    @functools.cached_property
    def buffer_regions(self) -> "RegionTable":
        return _build_region_table(self.buffers)

    @functools.cached_property
    def indexed_capture(self) -> "FunctionCapture":
        """Return an equivalent in which every pickled object has a path. Its pickle is larger."""
        object_ids = set[int]().union(*self.global_paths.id_sets) - self.instance_indices.keys()
        return FunctionCapture(
            self.function, self.root_sets, imports_modules=False, indexed_ids=object_ids
        )

    def record_globals(self) -> None:
        """Fill `global_snapshots`, and find all paths. No object may have changed yet."""
        if not self.global_snapshots:
            self.global_paths.collect_paths(includes_parts=True)
            values = self.collector.global_values.values()
            self.global_snapshots = [StateSnapshot([value]) for value in values]

    def has_separate_memory(self, owner_ids: Collection[int]) -> bool:
        """Return whether a collection with its own pickle uses the memory of such an owner."""
        return not all(item.mutable_ids.isdisjoint(owner_ids) for item in self._copies)

    def is_current(self) -> bool:
        return self._allows_reuse() and self.monitor is not None and self.monitor.is_current()

    def _allows_reuse(self) -> bool:
        return self._is_reusable and self._module_count == len(sys.modules)

    def derive_capture(self) -> "FunctionCapture | None":
        """Return a current capture, if only numbers in globals have changed. It has equal bytes."""
        if self.monitor is None or not (self._allows_reuse() and self._allows_template()):
            return None
        if (successor := self.monitor.snapshot.build_successor()) is None:
            return None
        old_numbers, numbers = self._encoded_numbers.copy(), self._encoded_numbers.copy()
        for namespace, name in successor[1]:
            key = get_registered_name(namespace) or "", name
            values = self.collector.global_values.get(key, ABSENT), namespace.get(name, ABSENT)
            if not NUMBER_TYPES.issuperset(map(type, values)) or has_nan(values):
                return None
            first_number, number = map(encode_number, values)
            # A template can only be verified against a value that differs from the present one.
            if key in numbers or number != first_number:
                old_numbers.setdefault(key, first_number)
                numbers[key] = number
        capture, stored = copy_object(self), decode_function(self.data)
        assert stored is not None
        if numbers.keys() != self._encoded_numbers.keys():
            capture._template = self._build_template(list(numbers))
            if (
                not capture._template
                or capture._template.build_pickle(old_numbers) != stored.pickle
            ):
                return None
        if capture._template is not None:
            stored.pickle = capture._template.build_pickle(numbers)
        capture.data, capture._encoded_numbers = encode_function(stored), numbers
        capture.monitor = ChangeMonitor(successor[0])
        vars(capture).pop("indexed_capture", None)
        vars(capture).pop("blob_id", None)
        # Another thread may have assigned a number between the comparison and its read.
        is_valid = len(capture.data) <= MAX_TEMPLATE_SIZE and (
            not has_other_threads() or capture.is_current()
        )
        return capture if is_valid else None

    def _allows_template(self) -> bool:
        """False if anything but a global's own assignment may depend on its number."""
        classes = [root for root in self.collector.roots if isinstance(root, type)]
        return (
            0 < len(self.data) <= MAX_TEMPLATE_SIZE
            and not setups.values  # They are pickled as references.
            and not any(
                item.state_checks for item in list_active_adapters()
            )  # They see each change.
            and all(map(_PICKLING_HOOK_NAMES.isdisjoint, map(vars, classes)))
            and not any(map(is_user_callback, copyreg.dispatch_table.values()))
        )

    def _build_template(self, names: list[GlobalName]) -> PickleTemplate | None:
        placeholders = build_placeholders(names)
        stored = decode_function(
            FunctionCapture(self.function, self.root_sets, False, placeholders).data
        )
        return None if stored is None else PickleTemplate(stored.pickle, placeholders)

    def verify_content(self) -> None:
        """Raise an error unless `data` is the state at each bind. Submission names the task."""
        if self._error is not None:
            raise self._error
        if self.monitor is not None:
            self.monitor.warn_if_slow()

    def _read_state(self) -> tuple[ResourceSearch, StatePickler, StateSnapshot]:
        search = ResourceSearch()
        try:
            pickler = retry_with_detached_views(lambda: self._pickle_state(None))
        except Exception:
            pickler = self._pickle_state(search)
        self._copies = pickler.copies
        return search, pickler, self._take_snapshot(search)

    def _serialize_state(self) -> None:
        is_concurrent = has_other_threads()
        search, pickler, snapshot = self._read_state()
        if is_concurrent or has_other_threads():
            # The snapshot follows the pickle, so it has a change that the pickle may lack. It does
            # describe a second pickle, if it is still current after that one.
            first_snapshot, first_values = snapshot, self.collector.global_values
            search, pickler, snapshot = self._read_state()
            self._is_reusable = first_snapshot.is_current() and all(
                first_values.get(key) is value
                for key, value in self.collector.global_values.items()
            )
        collector = self.collector
        if self._copies and pickler.has_split_aliases(snapshot):
            self._shares_collections = False
            return self._serialize_state()
        self.monitor = ChangeMonitor(snapshot)
        for copy in self._copies:
            collector.module_names |= dict.fromkeys(map(str, copy.references.roots))
        module_names = list(collector.module_names)
        data = b"".join(pickler.chunks)
        small_buffers = [item for item in pickler.buffers if len(item) <= MAX_PACKED_LITERAL_SIZE]
        register_shipped_code(b"".join([data, *small_buffers]), module_names)
        buffers = self._store_buffers(pickler.buffers)
        blob_ids = [item.blob_id for item in self.literals]
        stored = StoredFunction(sorted(collector.sources), data, buffers, blob_ids)
        stored.submodule_names = list(collector.submodule_names)
        stored.unimported_names = sorted(collector.unimported_names)
        stored.deferred_keys = self._list_deferred_keys()
        id_sets = [snapshot.mutable_ids, *(item.mutable_ids for item in self._copies)]
        self.memory_indices = {key: index for index, key in enumerate(collector.instances)}
        # The others are temporary results of reducers.
        self._arrays = [item for item in pickler.arrays if id(item) in snapshot.mutable_ids]
        buffer_objects = pickler.buffer_objects.items()
        self.buffers = [item for key, item in buffer_objects if key in snapshot.mutable_ids]
        stored.guarded_regions = self._list_guarded_regions()
        self.data = encode_function(stored)
        self.arrays_by_owner = group_by_owner(pickler.arrays)
        self._frame_objects = pickler.frame_objects
        roots: dict[ObjectPath, object] = {
            (index,): item
            for index, item in enumerate(collector.instances.values())
            if type(item) is types.CellType or id(item) in self._indexed_ids
        }
        self.global_paths = GlobalPaths(collector.global_values | roots, id_sets)
        self.has_refused_nodes = search.has_refused_nodes
        output_roots: list[Any] = collector.list_output_roots(snapshot.held_ids)
        output_roots += [collector.constant_set] if collector.constant_set else []
        self.output_roots = intern_roots(dict.fromkeys(output_roots))
        self.instance_indices = {
            key: index
            for index, key in enumerate(collector.instances)
            if key not in self._indexed_ids and key not in pickler.buffer_objects
        }

    def _list_deferred_keys(self) -> list[GlobalName]:
        """Leave out those that only the tasks which the function binds can read."""
        collector = self.collector
        bound_ids = collector.task_ids - collector.used_ids
        if collector.deferred_keys and bound_ids and not self._omitted_ids:
            capture = FunctionCapture(self.function, self.root_sets, False, omitted_ids=bound_ids)
            capture.verify_content()
            collector = capture.collector
        return sorted(collector.deferred_keys)

    def _list_guarded_regions(self) -> list[tuple[int, int]]:
        if not (self.buffers and self._arrays):
            return []
        from caravel.serialization.memory.memory_guards import is_writable

        regions = itertools.chain(*self.array_regions.find_overlaps(self.buffer_regions))
        indices = self.memory_indices
        return sorted({(indices[id(x)], index) for x, index in regions if is_writable(x, index)})

    def _pickle_state(self, search: ResourceSearch | None, aliases: Any = None) -> StatePickler:
        roots = [root for root_set in self.root_sets for root in root_set.roots]
        self.collector = StateCollector(roots, search, self._is_shallow)
        self.collector.placeholders = self._placeholders
        self.collector.class_scope = self._class_scope
        self.collector.omitted_ids = self._omitted_ids
        pickler = StatePickler(self.collector, self._shares_collections, self._indexed_ids)
        pickler.aliases, pickler.find_link = aliases, self.collector.find_link
        try:
            pickler.dump(self.collector.build_payload(self.function))
        except (RecursionError, pickle.PicklingError) as error:
            if self._is_shallow or RecursionError not in map(type, (error, error.__cause__)):
                raise
            self._is_shallow = True
            return self._pickle_state(search)
        if not self._class_scope and (scope := self.collector.compute_class_scope()):
            self._class_scope = scope
            return self._pickle_state(search)
        if aliases := pickler.find_aliases():
            return self._pickle_state(search, aliases)
        return pickler

    def _store_buffers(self, buffers: list[memoryview]) -> list[bytes | tuple[int, int, int]]:
        """Functions share literals: one for each large buffer, and one for all the others."""
        if sum(map(len, buffers)) <= MAX_PACKED_LITERAL_SIZE:
            return list(map(bytes, buffers))
        pack = bytearray()
        ranges = []
        for buffer in buffers:
            literal = copy_buffer(buffer) if len(buffer) > MAX_COPIED_INPUT_SIZE else None
            start = 0 if literal else len(pack)
            ranges.append((literal, start, start + len(buffer)))
            if literal is None:
                pack += bytes(buffer) + bytes(-len(buffer) % BUFFER_ALIGNMENT)
        pack_copy = copy_buffer(memoryview(pack))
        self.literals = list(dict.fromkeys(literal or pack_copy for literal, _, _ in ranges))
        indices = {literal: index for index, literal in enumerate(self.literals)}
        return [(indices[literal or pack_copy], start, stop) for literal, start, stop in ranges]

    def _take_snapshot(self, search: ResourceSearch) -> StateSnapshot:
        collector = self.collector
        snapshot = StateSnapshot(
            [*collector.values, *search.settings],
            collector.lookups,
            collector.namespaces,
            [
                *search.replacements,
                *(id(copy.collection) for copy in self._copies),
                *(id(setups.values[key]) for key in collector.setup_keys),
            ],
        )
        self._module_count = len(sys.modules)
        for function in snapshot.cached_functions:
            snapshot.add_cache(function)
        for get_fingerprint in dict.fromkeys(collector.fingerprints):
            snapshot.add_fingerprint(get_fingerprint)
        for monitor in {item for key in collector.setup_keys for item in setups.list_monitors(key)}:
            snapshot.add_fingerprint(monitor.is_unchanged)
        for value in search.resources:
            snapshot.add_fingerprint(functools.partial(describe_resource, value))
        for copy in self._copies:
            snapshot.add_condition(copy.monitor.is_current)
        snapshot.record_references()
        return snapshot


def _build_region_table(values: Iterable[object]) -> "RegionTable":
    from caravel.serialization.memory.memory_guards import RegionTable  # It imports NumPy.

    return RegionTable(values)


_captures = weakref.WeakValueDictionary[Hashable, FunctionCapture]()


def capture_function(function: Any, root_sets: tuple[RootSet, ...]) -> FunctionCapture:
    # Each access to a method creates a new object.
    is_method = type(function) is types.MethodType
    key = (id(function.__func__), id(function.__self__)) if is_method else id(function), root_sets
    capture = _captures.get(key)
    if capture is None or not capture.is_current():
        capture = capture and capture.derive_capture()
        capture = _captures[key] = capture or FunctionCapture(function, root_sets)
    return capture
