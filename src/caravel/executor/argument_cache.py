"""Keeps an argument or an input that is slow to load, such as a model, for its run's next tasks."""

import time
from collections.abc import Callable, Hashable, Sequence
from typing import Any, NamedTuple

from caravel.protocol.executor_messages import ExecuteTask
from caravel.serialization.arguments.decoder import Literals, ReferenceLoader
from caravel.serialization.randomness.generators import generator_tracker
from caravel.serialization.shared_state import shared_state
from caravel.serialization.task_state.live_state import active, find_constant_table
from caravel.serialization.task_state.load_snapshot import LoadSnapshot
from caravel.serialization.user_classes.task_classes import scope_classes

_MIN_LOAD_TIME_S = 0.001
# A first load may import modules, and an argument of few tasks is not worth a snapshot.
_MIN_SLOW_LOAD_COUNT = 2
# A cached value is a private copy, which its snapshot hashes. The earlier loads must cost as much.
_COPIED_SIZE_PER_S = 1e9
_MAX_KEY_COUNT = 64
_OBJECT_SIZE = 512  # About the memory of a small container, its scalars and its snapshot.


class _CachedValue(NamedTuple):
    value: object
    size: int
    snapshot: LoadSnapshot
    function_state: object  # The value may refer to its objects.
    loaded_generators: list[tuple[int, object]]
    shared_generators: dict[int, object]


class _Entry:
    def __init__(self) -> None:
        self.load_times_s: list[float] = []
        self.cached: _CachedValue | None = None
        self.is_refused = False

    def is_worth_caching(self, size: int) -> bool:
        times_s = self.load_times_s
        return len(times_s) >= _MIN_SLOW_LOAD_COUNT and sum(times_s) * _COPIED_SIZE_PER_S >= size


class ArgumentCache:
    """A task gets a cached value only if no earlier task has changed it."""

    def __init__(self, max_size: int) -> None:
        self._max_size = max_size
        self._entries: dict[Hashable, _Entry] = {}  # The least recently used comes first.
        self._used_keys: set[Hashable] = set()  # Two equal values of one task stay two objects.

    def start_task(self) -> None:
        self._used_keys.clear()

    def load_value(
        self, key: Hashable, load_private: Callable[[], Any], load: Callable[[], Any], size: int
    ) -> Any:
        """The result of `load` may alias the task's memory. That of `load_private` does not."""
        if size > self._max_size or key in self._used_keys:
            return load()
        self._used_keys.add(key)
        if (entry := self._entries.pop(key, None)) is not None:
            self._entries[key] = entry
            if entry.cached:
                if _claim_value(entry.cached):
                    return entry.cached.value
                entry.cached, entry.is_refused = None, True
            if entry.is_refused:
                return load()
            if entry.is_worth_caching(size):
                return self._cache_value(entry, load_private, size)
        start_time = time.thread_time()
        value = load()
        if (time_s := time.thread_time() - start_time) >= _MIN_LOAD_TIME_S:
            self._entries.setdefault(key, _Entry()).load_times_s.append(time_s)
            if len(self._entries) > _MAX_KEY_COUNT:
                del self._entries[next(iter(self._entries))]
        return value

    def _cache_value(self, entry: _Entry, load_private: Callable[[], Any], size: int) -> Any:
        entry.is_refused = True
        self._evict_values(size)
        other_generators = generator_tracker.take_generators()
        other_ids = set(shared_state.generators)
        value = load_private()
        generators = list(generator_tracker.loaded_generators)
        generator_tracker.loaded_generators += other_generators
        # Only a load registers these, and each lasts for one task.
        table = find_constant_table()
        if scope_classes.get() or shared_state.guarded_views or (table and table.has_copies()):
            return value
        snapshot = LoadSnapshot([value])
        size += _OBJECT_SIZE * len(snapshot.mutable_ids)
        # A snapshot omits memoized results.
        if snapshot.cached_functions or snapshot.has_hidden_state or size > self._max_size:
            return value
        for lock in snapshot.locks:
            snapshot.add_fingerprint(lock.__repr__)
        snapshot.is_current()  # The first comparison starts the write tracking.
        start_time = time.thread_time()
        if snapshot.is_current() and time.thread_time() - start_time < min(entry.load_times_s):
            self._evict_values(size)
            shared = {x: item for x, item in shared_state.generators.items() if x not in other_ids}
            entry.cached = _CachedValue(value, size, snapshot, active.state, generators, shared)
            entry.is_refused = False
        return value

    def _evict_values(self, needed_size: int) -> None:
        for entry in reversed(self._entries.values()):
            needed_size += entry.cached.size if entry.cached else 0
            if entry.cached and needed_size > self._max_size:
                entry.cached, entry.is_refused = None, True


def _claim_value(cached: _CachedValue) -> bool:
    """Return whether the value is unchanged, and if so register its generators as a load would."""
    if cached.function_state is not active.state or not cached.snapshot.is_current():
        return False
    generator_tracker.loaded_generators += cached.loaded_generators
    shared_state.generators |= cached.shared_generators
    return True


class CachingLoader(ReferenceLoader):
    """Loads the arguments of one task."""

    def __init__(
        self, cache: ArgumentCache, task: ExecuteTask, inputs: list[Any], literals: Literals
    ) -> None:
        super().__init__(inputs, literals)
        self._cache = cache
        self._task = task

    def load_new_argument(self, location: Any, references: Sequence[Any] | None = None) -> Any:
        def load() -> Any:
            return self.load_expression(location, references)

        def load_private() -> Any:
            self.aliased_locations.update(ranges)
            return load()

        locations = location, *(references or ())
        ranges = [item for item in locations if type(item) is tuple]
        size = sum(item[2] for item in ranges)
        if not size or int in map(type, locations):
            return load()
        task = self._task
        blob_ids = tuple([task.literal_blob_ids[item[0]] for item in ranges])
        key = task.run_id, task.function_key, locations, blob_ids
        return self._cache.load_value(key, load_private, load, size)
