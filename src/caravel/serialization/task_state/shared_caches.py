"""Keeps the results of a `functools.cache` function when its task's function is loaded again."""

import functools
import gc
import itertools
import types
from collections.abc import Callable, Collection
from typing import Any

from caravel.serialization.generators import find_user_generators
from caravel.serialization.task_state.snapshot import get_instance_dict
from caravel.serialization.task_state.state_reducers import list_cache_entries

_MAX_SEARCHED_ENTRY_COUNT = 1024  # Listing the entries takes time in proportion to their number.
_MAX_SEARCHED_OBJECT_COUNT = 4096
_ENTRY_COUNT_PER_MISS = 64
_DEFINITION_TYPES = type, types.ModuleType, types.FunctionType


class SharedCache:
    def __init__(self, function: Callable[..., Any], parameters: dict[str, Any]) -> None:
        self._target = functools.partial(function)
        self.cached_function: Any = functools.lru_cache(**parameters)(self._target)

    def attach_function(self, function: Callable[..., Any]) -> Any:
        """Return the cached function. It now calls `function`, which is of the newest load."""
        target: Any = self._target
        target.__setstate__((function, (), {}, None))
        get_parameters = self.cached_function.cache_parameters
        vars(self.cached_function).clear()
        self.cached_function.cache_parameters = get_parameters
        return functools.update_wrapper(self.cached_function, function)

    def update_aliases(self, object_ids: Collection[int], successors: dict[int, object]) -> None:
        """Replace the objects of a discarded load in the results, or else clear the cache.

        `successors` has, by the `id` of some of those objects, the new load's equivalent.
        """
        if self.cached_function.cache_info().currsize > _MAX_SEARCHED_ENTRY_COUNT:
            return
        values = [result for _, _, result in list_cache_entries(self.cached_function)]
        for value in itertools.islice(values, _MAX_SEARCHED_OBJECT_COUNT):
            if id(value) in object_ids:
                self.cached_function.cache_clear()
                return
            if type(value) is types.FunctionType:
                values += value.__closure__ or ()
            elif len(values) < _MAX_SEARCHED_OBJECT_COUNT and not issubclass(
                type(value), _DEFINITION_TYPES
            ):
                _replace_items(value, successors)
                values += gc.get_referents(value)


def _replace_items(holder: Any, successors: dict[int, object]) -> None:
    container: Any = holder if type(holder) in (dict, list) else get_instance_dict(holder) or {}
    items = enumerate(container) if type(container) is list else container.items()
    for key, item in list(itertools.islice(items, _MAX_SEARCHED_OBJECT_COUNT)):
        if id(item) in successors:
            container[key] = successors[id(item)]


class GeneratorSearch:
    """Finds the random generators in a cache's new results. It searches each result once."""

    def __init__(self, cached_function: Any) -> None:
        self._cached_function = cached_function
        self._miss_count = 0  # At the last search.
        # By `id`, a result and the generators in it.
        self._results: dict[int, tuple[object, list[object]]] = {}
        self._generators: list[object] = []

    def find_generators(self, client_results: list[object]) -> list[object]:
        """The compiler checks `client_results`. A large cache is listed only after many misses."""
        info = self._cached_function.cache_info()
        if abs(info.misses - self._miss_count) * _ENTRY_COUNT_PER_MISS >= max(info.currsize, 1):
            self._miss_count, client_ids = info.misses, set(map(id, client_results))
            self._results = {
                id(item): self._results.get(id(item)) or (item, find_user_generators([item]))
                for _, _, item in list_cache_entries(self._cached_function)
                if id(item) not in client_ids and gc.is_tracked(item)
            }
            self._generators = [item for _, items in self._results.values() for item in items]
        return self._generators
