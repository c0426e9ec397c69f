"""Keeps an argument that is slow to load, such as a model, for the next tasks of its run."""

import time
from collections.abc import Callable, Hashable, Sequence
from typing import Any, NamedTuple

from caravel.protocol.executor_messages import ExecuteTask
from caravel.protocol.limits import MIN_EXECUTOR_GROWTH_LIMIT
from caravel.serialization.arguments.decoder import Literals, ReferenceLoader
from caravel.serialization.generators import generator_tracker
from caravel.serialization.shared_state import shared_state
from caravel.serialization.task_classes import scope_classes
from caravel.serialization.task_state.live_state import active
from caravel.serialization.task_state.snapshot import StateSnapshot

_MIN_LOAD_TIME_S = 0.001
# A first load may import modules, and an argument of few tasks is not worth a snapshot.
_MIN_SLOW_LOAD_COUNT = 2
_MAX_KEY_COUNT = 64
_MAX_TOTAL_SIZE = MIN_EXECUTOR_GROWTH_LIMIT // 2


class _CachedValue(NamedTuple):
    value: object
    size: int
    snapshot: StateSnapshot
    function_state: object  # The value may refer to its objects.
    generators: list[tuple[int, object]]


class _Entry:
    def __init__(self) -> None:
        self.load_times_s: list[float] = []
        self.cached: _CachedValue | None = None
        self.is_refused = False


class ArgumentCache:
    """A task gets a cached value only if no earlier task has changed it."""

    def __init__(self) -> None:
        self._entries: dict[Hashable, _Entry] = {}  # The least recently used comes first.

    def load_value(
        self, key: Hashable, load_private: Callable[[], Any], load: Callable[[], Any], size: int
    ) -> Any:
        """The result of `load` may alias the task's literals. That of `load_private` does not."""
        if (entry := self._entries.pop(key, None)) is not None:
            self._entries[key] = entry
            if cached := entry.cached:
                if cached.function_state is active.state and cached.snapshot.is_current():
                    generator_tracker.loaded_generators += cached.generators
                    return cached.value
                entry.cached, entry.is_refused = None, True
            if entry.is_refused:
                return load()
            if len(entry.load_times_s) >= _MIN_SLOW_LOAD_COUNT:
                return self._cache_value(entry, load_private, size)
        start_time = time.thread_time()
        value = load()
        if (time_s := time.thread_time() - start_time) >= _MIN_LOAD_TIME_S:
            self._entries.setdefault(key, _Entry()).load_times_s.append(time_s)
            if len(self._entries) > _MAX_KEY_COUNT:
                del self._entries[next(iter(self._entries))]
        return value

    def _cache_value(self, entry: _Entry, load_private: Callable[[], Any], size: int) -> Any:
        total_size = size
        for other in reversed(self._entries.values()):
            total_size += other.cached.size if other.cached else 0
            if other.cached and total_size > _MAX_TOTAL_SIZE:
                other.cached, other.is_refused = None, True
        other_generators = generator_tracker.take_generators()
        value = load_private()
        generators = list(generator_tracker.loaded_generators)
        generator_tracker.loaded_generators += other_generators
        snapshot = StateSnapshot([value])
        for lock in snapshot.locks:
            snapshot.add_fingerprint(lock.__repr__)
        snapshot.is_current()  # The first comparison starts the write tracking.
        start_time = time.thread_time()
        # A snapshot omits memoized results, and a class of the scope lasts for one task.
        is_stable = snapshot.is_current() and not (snapshot.cached_functions or scope_classes.get())
        is_stable &= not shared_state.guarded_views  # Only a load registers those.
        if is_stable and time.thread_time() - start_time < min(entry.load_times_s):
            entry.cached = _CachedValue(value, size, snapshot, active.state, generators)
        entry.is_refused = entry.cached is None
        return value


class CachingLoader(ReferenceLoader):
    """Loads the arguments of one task."""

    def __init__(
        self, cache: ArgumentCache, task: ExecuteTask, inputs: list[Any], literals: Literals
    ) -> None:
        super().__init__(inputs, literals)
        self._cache = cache
        self._task = task
        self._used_keys: set[Hashable] = set()  # Two equal arguments stay two objects.

    def load_new_argument(self, location: Any, references: Sequence[Any] | None = None) -> Any:
        def load() -> Any:
            return self.load_expression(location, references)

        def load_private() -> Any:
            self.aliased_locations.update(ranges)
            return load()

        locations = location, *(references or ())
        ranges = [item for item in locations if type(item) is tuple]
        size = sum(item[2] for item in ranges)
        if not 0 < size <= _MAX_TOTAL_SIZE or int in map(type, locations):
            return load()
        task = self._task
        blob_ids = tuple([task.literal_blob_ids[item[0]] for item in ranges])
        key = task.run_id, task.function_key, locations, blob_ids
        if key in self._used_keys:
            return load()
        self._used_keys.add(key)
        return self._cache.load_value(key, load_private, load, size)
