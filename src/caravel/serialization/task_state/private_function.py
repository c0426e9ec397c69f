"""Gives each call of a function the state that was captured at `bind`."""

import functools
import importlib
import itertools
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from caravel.serialization.adapters.registry import list_active_adapters
from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.pickling.reducers import cached_function_hook
from caravel.serialization.randomness.generators import (
    add_shared_generators,
    call_and_check_generators,
    find_user_generators,
    generator_tracker,
)
from caravel.serialization.task_outputs.output_stability import output_stability
from caravel.serialization.task_state.cache_aliases import LoadedObjects, Successors
from caravel.serialization.task_state.constants import ConstantTable
from caravel.serialization.task_state.data_snapshot import DataSnapshot
from caravel.serialization.task_state.live_state import (
    LiveState,
    deactivate_state,
    get_class_namespace,
)
from caravel.serialization.task_state.load_snapshot import LoadSnapshot
from caravel.serialization.task_state.purity import PurityProof
from caravel.serialization.task_state.resources import guard_resources
from caravel.serialization.task_state.shared_caches import (
    GeneratorSearch,
    SharedCache,
    call_and_check_caches,
)
from caravel.serialization.task_state.snapshot import Lookup, StateSnapshot
from caravel.serialization.task_state.stored_function import decode_function
from caravel.serialization.values import deserialize_value, load_pickle

LiteralLoader = Callable[[Sequence[int]], list[memoryview]]
"""Returns a private, writable copy of the literal at each index into `literal_blob_ids`."""


class PrivateFunction:
    """Reuses a loaded function until a call has changed its state, and then loads it again."""

    load_literals: LiteralLoader

    def __init__(self, data: bytes) -> None:
        self._stored = decode_function(data)
        self._value_data = b"" if self._stored else data
        self.literal_blob_ids = self._stored.literal_blob_ids if self._stored else []
        self.unimported_names = self._stored.unimported_names if self._stored else []
        self.deferred_keys = self._stored.deferred_keys if self._stored else []
        self._state = LiveState()
        self._function: Any = None
        self._generators: list[object] = []
        self._snapshot: StateSnapshot | None = None
        # The empty caches of the client, by their position in the pickle. All loads share them.
        self._shared_caches: dict[int, SharedCache] = {}
        self._roots: list[object] = []  # Of `_snapshot`.
        self._objects: LoadedObjects | None = None  # Only if there are such caches.
        self._records_parts = True  # False once the results have held none of those objects.
        self._miss_counts: list[tuple[Any, int]] = []
        self._cache_searches: dict[object, GeneratorSearch] = {}  # By cached function.
        self._is_reused = False  # Whether the last `prepare_call` needed no load.
        self._purity_proof: PurityProof | None = None

    def set_literals(self, literals: Sequence[bytes | memoryview]) -> None:
        """Have each load copy them. There is one for each of `literal_blob_ids`."""
        self.load_literals = lambda indices: [memoryview(bytearray(literals[x])) for x in indices]

    def import_modules(self) -> None:
        """Call this first: a submodule's import would replace the parent's global of its name."""
        deactivate_state()
        if self._stored is None:
            self._load_function()  # Its pickle imports them.
        for name in self._stored.module_names if self._stored else ():
            importlib.import_module(name)

    def discard_cached_results(self) -> None:
        """Forget what tasks have memoized, since files may change between runs."""
        for cache in self._shared_caches.values():
            cache.restore_results()
        if any(function.cache_info().misses != count for function, count in self._miss_counts):
            self._snapshot = None
            self._shared_caches.clear()

    def prepare_call(self) -> Callable[..., Any]:
        """Apply the function's state to this process, and return the function."""
        self._state.activate()
        for cache in self._shared_caches.values():
            if cache.restore_results() and cache.cached_function in self._cache_searches:
                self._cache_searches[cache.cached_function].reset_miss_count()
            cache.discard_results_with_effects()
        self._is_reused = self._snapshot is not None and self._snapshot.is_current()
        if not self._is_reused:
            self._load_function()
        assert self._snapshot is not None
        self._state.table = ConstantTable(self._state.constants, self._snapshot.is_current)
        if self._stored is not None:
            generator_tracker.run_generators = self._generators
            generator_tracker.item_keys = self._stored.item_keys
            if regions := self._stored.guarded_regions:
                from caravel.serialization.memory.memory_guards import (
                    guard_regions,  # It imports NumPy.
                )

                guard_regions(
                    None, *[(self._state.instances[key], index) for key, index in regions]
                )
        output_stability.has_persistent_values = bool(self._miss_counts or setups.values)
        if output_stability.has_persistent_values:
            self._mark_persistent_generators()
        for cache in self._shared_caches.values():
            cache.withhold_results()
        function: Callable[..., Any] = self._function
        if caches := list(self._shared_caches.values()):
            return functools.partial(call_and_check_caches, caches, function)
        return function

    def get_locks(self) -> Sequence[object]:
        """Return the user's locks in the state that `prepare_call` has applied."""
        return self._snapshot.user_locks if self._snapshot is not None else ()

    def prove_purity(self) -> PurityProof | None:
        """Call this after `prepare_call`. None if that loaded the function, which may run code."""
        if not self._is_reused:
            return None
        self._purity_proof = self._purity_proof or PurityProof(self._function)
        return self._purity_proof if self._purity_proof.is_valid() else None

    def _mark_persistent_generators(self) -> None:
        """Each executor has a copy of a setup function's values and of a cache's new results."""
        add_shared_generators(_find_setup_generators(setups.version))
        for function, _ in self._miss_counts:
            if (search := self._cache_searches.get(function)) is None:
                search = self._cache_searches[function] = GeneratorSearch(function)
            add_shared_generators(search.find_generators(self._state.cached_results))

    def _load_function(self) -> None:
        # Only a cache needs the discarded load, which may be large.
        caches = (item.cached_function for item in self._shared_caches.values())
        is_cached = any(cache.cache_info().currsize for cache in caches)
        discarded = (self._objects, self._snapshot) if is_cached else (None, None)
        self._objects, self._roots = None, []
        self._snapshot = self._function = self._purity_proof = None
        state = self._state = LiveState()
        state.activate()
        token = cached_function_hook.set(functools.partial(self._share_cache, itertools.count()))
        try:
            function = self._deserialize_function()
        finally:
            cached_function_hook.reset(token)
        for adapter in list_active_adapters():
            if adapter.prepare_function:
                adapter.prepare_function()
        self._take_snapshot([function, *(value for _, _, value in state.assignments)])
        if self._shared_caches:
            self._update_caches(discarded[0])
        if self._stored and (shared_ids := self._stored.shared_generator_keys) is not None:
            function = functools.partial(
                call_and_check_generators, function, frozenset(shared_ids), ()
            )
        self._function = guard_resources(function, state)

    def _update_caches(self, old_objects: LoadedObjects | None) -> None:
        assert self._snapshot is not None
        mutable_ids = self._snapshot.mutable_ids
        self._objects = LoadedObjects(self._state, mutable_ids, self._records_parts)
        if old_objects is not None:
            successors = Successors(old_objects, self._objects)
            flags = [cache.update_aliases(successors) for cache in self._shared_caches.values()]
            self._records_parts = any(flags)

    def _record_present_state(self) -> DataSnapshot | None:
        """Unlike `_snapshot`, the result has the running task's changes."""
        if self._snapshot is None:
            return None
        lookups = self._list_lookups() + [
            (get_class_namespace(owner), name)
            for owner, name, _ in self._state.assignments
            if isinstance(owner, type)
        ]
        values = [owner.get(name) for owner, name in lookups]
        return DataSnapshot([*self._roots, *values], lookups, self._list_skipped_ids())

    def _list_lookups(self) -> list[Lookup]:
        assignments = self._state.assignments
        return [(owner, name) for owner, name, _ in assignments if isinstance(owner, dict)]

    def _list_skipped_ids(self) -> list[int]:
        return [id(value) for _, value in self._state.resources] + setups.list_value_ids()

    def _share_cache(
        self, positions: Iterator[int], function: Callable[..., Any], parameters: dict[str, Any]
    ) -> Any:
        if (position := next(positions)) not in self._shared_caches:
            self._shared_caches[position] = SharedCache(parameters, self._record_present_state)
        return self._shared_caches[position].attach_function(function)

    def _deserialize_function(self) -> Any:
        if self._stored is None:
            return deserialize_value(self._value_data)
        for name in self._stored.submodule_names:
            importlib.import_module(name)
        buffers = self._load_buffers(self._stored.buffers)
        function, _, instances, generators = load_pickle(self._stored.pickle, buffers)
        self._state.instances = list(instances)
        self._generators = [generators[index][1] for index in self._stored.shared_generator_indices]
        return function

    def _load_buffers(
        self, locations: list[bytes | tuple[int, int, int]]
    ) -> list[bytearray | memoryview]:
        """Equal buffers are stored once, so a range that is in use needs another copy."""
        copied_indices: list[int] = []
        last_uses: dict[int, tuple[int, int]] = {}  # By literal, its last copy and the used size.
        ranges = []
        for index, start, stop in (item for item in locations if not isinstance(item, bytes)):
            position, used_size = last_uses.get(index, (None, 0))
            if position is None or start < used_size:
                position = len(copied_indices)
                copied_indices.append(index)
            last_uses[index] = position, stop
            ranges.append((position, start, stop))
        copies = self.load_literals(copied_indices) if ranges else []
        views = (copies[position][start:stop] for position, start, stop in ranges)
        return [bytearray(item) if isinstance(item, bytes) else next(views) for item in locations]

    def _take_snapshot(self, roots: list[object]) -> None:
        state = self._state
        self._roots = [*roots, *state.cached_results]
        self._snapshot = LoadSnapshot(
            self._roots, self._list_lookups(), state.namespaces, self._list_skipped_ids()
        )
        for lock in self._snapshot.locks:  # The text says whether a task has left it acquired.
            self._snapshot.add_fingerprint(lock.__repr__)
        for resource, _ in state.resources:
            if resource is not None:
                self._snapshot.add_fingerprint(resource.is_unchanged)
        self._cache_searches = {
            function: self._cache_searches[function]
            for function in self._snapshot.cached_functions
            if function in self._cache_searches
        }
        shared_ids = {id(item.cached_function) for item in self._shared_caches.values()}
        self._miss_counts = [
            (function, 0 if id(function) in shared_ids else function.cache_info().misses)
            for function in self._snapshot.cached_functions
        ]


@functools.lru_cache(1)
def _find_setup_generators(setup_version: int) -> list[object]:
    """`setup_version` is the cache key."""
    return find_user_generators(setups.values.values())
