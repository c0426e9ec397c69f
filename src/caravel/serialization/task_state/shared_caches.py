"""Keeps the results of a `functools.cache` function when its task's function is loaded again."""

import contextlib
import contextvars
import functools
import gc
import logging
import sys
import weakref
from collections.abc import Callable, Hashable
from typing import Any

from caravel.serialization.adapters.registry import list_active_adapters
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.modules.locations import ModuleKind, get_module_kind
from caravel.serialization.randomness.generators import find_user_generators
from caravel.serialization.task_state.cache_aliases import (
    AliasReplacer,
    MissingSuccessorError,
    Successors,
)
from caravel.serialization.task_state.cache_settings import (
    MAX_CALL_COUNT,
    CachedCall,
    SettingTransitions,
    Transition,
    build_call_key,
    list_changed_keys,
)
from caravel.serialization.task_state.data_snapshot import DataSnapshot
from caravel.serialization.task_state.state_reducers import CacheEntry, list_cache_entries

_MAX_RESCANNED_ENTRY_COUNT = 1024  # Listing the entries takes time in proportion to their number.
_MONITORED_MISS_COUNT = 8  # Each takes a snapshot of the function's state.
_ENTRY_COUNT_PER_MISS = 64

# The monitored calls inside the miss that is running, at any depth.
_nested_calls = contextvars.ContextVar[list[CachedCall] | None]("nested_calls", default=None)


class SharedCache:
    def __init__(
        self, parameters: dict[str, Any], take_snapshot: Callable[[], DataSnapshot | None]
    ) -> None:
        """`take_snapshot` records the present state of the newest load, once that is complete."""
        self._take_snapshot = weakref.WeakMethod(take_snapshot)  # Its owner holds this cache.
        self._reference = weakref.ref(self)
        self._function: Callable[..., Any] = len
        self._target: Any = functools.partial(self._function)
        self._monitor = self._function  # The target may drop it during its call.
        self.cached_function: Any = functools.lru_cache(**parameters)(self._target)
        self._is_bounded = parameters["maxsize"] is not None
        self._monitored_count, self._max_monitored_count = 0, _MONITORED_MISS_COUNT
        self._exposed_settings: list[dict[Any, Any]] = []  # See `check_task_changes`.
        self._has_effects = False  # Whether a call has changed the state.
        # False once a call has added a handler, which outlasts its task.
        self._is_repeatable = True
        self._has_figures = False  # Whether a call has left a figure open.
        self._transitions = SettingTransitions()
        self._withheld_entries: dict[Hashable, CacheEntry] = {}
        self._called_keys: set[Hashable] = set()  # The withheld ones that the task has called.
        self._released_keys: set[Hashable] = set()  # Those that `release_entry` is calling.
        self._reset_search()

    def _reset_search(self) -> None:
        self._replacer = AliasReplacer()
        self._call_count: int | None = None  # At the last search.
        self._miss_count = 0  # At the last search.
        self._has_alias_results = False

    def attach_function(self, function: Callable[..., Any]) -> Any:
        """Return the cached function. It now calls `function`, which is of the newest load."""
        self._function = function
        self._monitor = functools.partial(_call_with_monitor, self._reference, function)
        self._select_target()
        get_parameters = self.cached_function.cache_parameters
        vars(self.cached_function).clear()
        self.cached_function.cache_parameters = get_parameters
        return functools.update_wrapper(self.cached_function, function)

    def discard_results_with_effects(self) -> None:
        """Each task starts from the initial state, and a hit would not repeat the changes."""
        if self._has_effects and self._is_repeatable:
            self._clear_cache()

    def check_task_changes(self, initial: dict[Any, Any], changed_keys: list[Any]) -> None:
        """Follow a task with misses that has left `changed_keys` different from `initial`.

        A miss may have made those changes unobserved, so its result must not hide them from the
        next task. `_exposed_settings` has what each monitored miss found, and may have assigned.
        """
        settings, self._exposed_settings = self._exposed_settings, []
        keys = {x for item in settings for x in list_changed_keys(initial, item) if x in item}
        self._transitions.add_hidden_changes(filter(keys.__contains__, changed_keys))
        if changed_keys and self._is_repeatable:
            # With `has_changes`, `withhold_results` drops the results of unmonitored misses.
            if self._target.func is not self._monitor and not self._transitions.has_changes:
                self._clear_cache()
            limit = max(self._monitored_count, MAX_CALL_COUNT)
            self._max_monitored_count = limit + _MONITORED_MISS_COUNT
            self._select_target()

    def withhold_results(self) -> None:
        """If calls change the context, make a task's first one reach `call_and_compare`."""
        self._called_keys = set()
        if not self._transitions.has_changes:
            self._transitions.retain_calls([])  # Their arguments may be large.
            return
        entries = list_cache_entries(self.cached_function)
        self._transitions.retain_calls(entries)
        unverified_entries = []
        for entry in entries:
            if self._transitions.has_call(key := build_call_key(*entry[:2])):
                self._withheld_entries[key] = entry
            elif not self._is_repeatable:
                unverified_entries.append(entry)
        self._refill_cache(unverified_entries, {})
        if self._withheld_entries:  # Count a miss, so that a task's `cache_clear` shows.
            self._set_target(_raise_lookup_error)
            with contextlib.suppress(LookupError):
                self.cached_function(self)
            self._select_target()

    def restore_results(self) -> bool:
        """Undo `withhold_results`. Return whether the cache's counters are reset for each task."""
        withheld_entries, self._withheld_entries = self._withheld_entries, {}
        if withheld_entries and self.cached_function.cache_info().misses:
            entries = list_cache_entries(self.cached_function)
            for args, kwargs, _ in entries:
                withheld_entries.pop(build_call_key(args, kwargs), None)
            self._refill_cache([*withheld_entries.values(), *entries], {})
        if self._transitions.has_changes:
            self._call_count, self._miss_count = None, -1
        return self._transitions.has_changes

    def release_entry(self, call_key: Hashable) -> None:
        """Return a withheld entry to the cache, since its caller's hit has repeated its changes."""
        entry = self._withheld_entries.get(call_key)
        is_cleared = not self.cached_function.cache_info().misses
        if entry and not is_cleared and self._target.func is self._monitor:
            self._released_keys.add(call_key)
            try:
                self.cached_function(*entry[0], **entry[1])
            finally:
                self._released_keys.discard(call_key)

    def list_applied_keys(self, call_key: Hashable) -> list[Any]:
        """Return the settings that this function changes, if the task has made that call."""
        return list(self._transitions.changed_keys) if call_key in self._called_keys else []

    def _set_target(self, function: Callable[..., Any]) -> None:
        self._target.__setstate__((function, (), {}, {"__wrapped__": self._function}))

    def _select_target(self) -> None:
        is_monitored = (
            self._monitored_count < self._max_monitored_count
            or self._has_figures
            or self._withheld_entries
            or (self._transitions.has_changes and self._transitions.has_capacity())
        )
        self._set_target(self._monitor if is_monitored else self._function)

    def call_and_compare(self, /, *args: Any, **kwargs: Any) -> Any:
        call_key = build_call_key(args, kwargs)
        if self.cached_function.cache_info().misses == 1:  # The first since a `cache_clear`.
            self._withheld_entries = {}
        if (entry := self._withheld_entries.get(call_key)) and self._repeat_call(call_key):
            return entry[2]
        settings, nested_calls = running_task.read_settings(), list[CachedCall]()
        self._set_target(self._function)  # A recursion needs no second frame for each level.
        self._monitored_count += 1
        outer_calls, token = _nested_calls.get(), _nested_calls.set(nested_calls)
        try:
            is_compared = self._monitored_count <= _MONITORED_MISS_COUNT and not self._has_effects
            snapshot = take() if is_compared and (take := self._take_snapshot()) else None
            adapters = list_active_adapters()
            handlers, figures = (
                _collect_handlers(),
                {x for item in adapters for x in item.list_open_objects()},
            )
            counts = running_task.count_accesses()
            result = self._function(*args, **kwargs)
            unused_keys = dict(counts.items() & running_task.count_accesses().items())
            self._exposed_settings.append(
                {x: settings[x] for x in settings if x not in unused_keys}
            )
            transition = Transition(settings, running_task.read_settings(), nested_calls.copy())
            self._transitions.record_call(call_key, transition)
            if outer_calls is not None:
                nested_calls.append(CachedCall(self._reference, call_key, transition.has_changes()))
            if snapshot is not None:  # The call may have changed such a value after its creation.
                self._has_effects |= not snapshot.is_current() or snapshot.has_filled_properties(
                    result
                )
            self._is_repeatable &= _collect_handlers() <= handlers
            if not (self._has_effects and self._is_repeatable):
                for adapter in list_active_adapters():
                    if new_figures := set(adapter.list_open_objects()) - figures:
                        adapter.keep_open(new_figures, self._reference)
                        self._has_figures = True
            return result
        finally:
            _nested_calls.reset(token)
            _record_nested_calls(nested_calls)
            self._select_target()

    def _repeat_call(self, call_key: Hashable) -> bool:
        """Make the changes of a withheld call. Return False if the function must run instead."""
        self._called_keys.add(call_key)
        if call_key not in self._released_keys:
            settings, is_forced = running_task.read_settings(), not self._is_repeatable
            if not (transition := self._transitions.repeat_changes(call_key, settings, is_forced)):
                return False
            for get_cache, nested_key, _ in transition.nested_calls:
                if cache := get_cache():
                    cache.release_entry(nested_key)
            own_call = CachedCall(self._reference, call_key, transition.has_changes())
            _record_nested_calls([*transition.nested_calls, own_call])
        return True

    def _clear_cache(self) -> None:
        self.cached_function.cache_clear()
        self._reset_search()

    def update_aliases(self, successors: Successors) -> bool:
        """Replace the objects of a discarded load in the results, or else clear the cache.

        Return whether the results had any.
        """
        if self._has_effects and not self._is_repeatable:
            return False  # Only the discarded objects have the calls' changes.
        try:
            self._replace_aliases(successors)
        except (MissingSuccessorError, RecursionError):
            self._clear_cache()
            return True
        return self._has_alias_results or self._replacer.has_holders()

    def _count_calls(self) -> int:
        """A bounded cache also moves an entry to its end after a hit."""
        info = self.cached_function.cache_info()
        return int(info.misses + (info.hits if self._is_bounded else 0))

    def _replace_aliases(self, successors: Successors) -> None:
        function = self.cached_function
        info = function.cache_info()
        if info.currsize == info.maxsize and self._replacer.has_holders():
            self._reset_search()  # Some of the holders may belong to evicted results.
        is_small = info.currsize <= _MAX_RESCANNED_ENTRY_COUNT
        new_count = -1 if self._call_count is None else self._count_calls() - self._call_count
        is_listed = is_small or self._has_alias_results or new_count < 0
        entries = list_cache_entries(function, None if is_listed else new_count)
        results = [result for _, _, result in entries]
        has_misses = info.misses != self._miss_count
        new_results = self._replacer.replace_aliases(results, successors, has_misses)
        if any(old is not new for old, new in zip(results, new_results, strict=True)):
            self._has_alias_results = True
            replacements = dict(zip(map(id, results), new_results, strict=True))
            self._refill_cache(list_cache_entries(function), replacements)
        self._call_count, self._miss_count = self._count_calls(), function.cache_info().misses

    def _refill_cache(self, entries: list[CacheEntry], replacements: dict[int, object]) -> None:
        self.cached_function.cache_clear()
        self._set_target(lambda *args, **kwargs: replacements.get(id(result), result))
        try:
            for args, kwargs, result in entries:  # noqa: B007  # The target reads `result`.
                self.cached_function(*args, **kwargs)
        finally:
            self._select_target()


def call_and_check_caches(
    caches: list[SharedCache], function: Callable[..., Any], /, *args: Any, **kwargs: Any
) -> Any:
    """Call a task's function. Only a task with a cache miss pays for reading the options."""
    initial = running_task.read_settings(has_options=False)
    counts = {cache: cache.cached_function.cache_info().misses for cache in caches}
    try:
        return function(*args, **kwargs)
    finally:
        if caches := [x for x in caches if x.cached_function.cache_info().misses != counts[x]]:
            changed_keys = list_changed_keys(initial, running_task.read_settings())
            for cache in caches:
                cache.check_task_changes(initial, changed_keys)


def _record_nested_calls(calls: list[CachedCall]) -> None:
    if (outer_calls := _nested_calls.get()) is not None:
        outer_calls += calls


def _raise_lookup_error(_: object) -> None:
    raise LookupError


def _collect_handlers() -> set[tuple[str, int]]:
    """Return the logger's name and the `id` of each handler, except for installed packages."""
    return {
        (name, id(handler))
        for name, logger in logging.root.manager.loggerDict.copy().items()
        for handler in getattr(logger, "handlers", ())
        if get_module_kind(name.partition(".")[0]) is not ModuleKind.INSTALLED
    }


def _call_with_monitor(
    reference: weakref.ref[SharedCache], function: Callable[..., Any], /, *args: Any, **kwargs: Any
) -> Any:
    """The cached function of a setup function outlasts its `SharedCache`."""
    cache = reference()
    return (function if cache is None else cache.call_and_compare)(*args, **kwargs)


class GeneratorSearch:
    """Finds the random generators in a cache's new results. It searches each result once."""

    def __init__(self, cached_function: Any) -> None:
        self._cached_function = cached_function
        self._miss_count = 0  # At the last search.
        # By `id`, a result and the generators in it.
        self._results: dict[int, tuple[object, list[object]]] = {}
        self._generators: list[object] = []

    def reset_miss_count(self) -> None:
        """Make the next search list the cache."""
        self._miss_count = -sys.maxsize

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
