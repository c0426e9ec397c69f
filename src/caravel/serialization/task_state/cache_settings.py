"""Repeats a cached call's changes to the context, which the executor undoes after each task."""

import collections
import contextlib
from collections.abc import Callable, Hashable, Iterable
from typing import Any, NamedTuple

from caravel.serialization.task_state.state_reducers import CacheEntry

MAX_CALL_COUNT = 1024  # Each task takes time in proportion to it.
_MAX_TRANSITION_COUNT = 8

_Settings = dict[Any, Any]  # A result of `TaskSettings.read_settings`.


class CachedCall(NamedTuple):
    get_cache: Callable[[], Any]  # A weak reference to its `SharedCache`.
    call_key: Hashable
    has_changes: bool  # Whether it changed a setting, even if its caller restored that.


class Transition(NamedTuple):
    before: _Settings
    after: _Settings
    nested_calls: list[CachedCall]  # Those that were the first with their key in the task.

    def has_changes(self) -> bool:
        is_nested = any(call.has_changes for call in self.nested_calls)
        return is_nested or bool(list_changed_keys(self.before, self.after))


class SettingTransitions:
    """The settings before and after the misses of one cached function."""

    def __init__(self) -> None:
        self.changed_keys: dict[Any, None] = {}  # Of the settings that any call has changed.
        self.has_changes = False  # Also true if only a nested call has changed a setting.
        self._transitions: dict[Hashable, collections.deque[Transition]] = {}

    def has_capacity(self) -> bool:
        return len(self._transitions) < MAX_CALL_COUNT

    def has_call(self, call_key: Hashable) -> bool:
        return call_key in self._transitions

    def record_call(self, call_key: Hashable, transition: Transition) -> None:
        self.has_changes |= transition.has_changes()
        self.changed_keys |= dict.fromkeys(list_changed_keys(*transition[:2]))
        if self.has_capacity() or self.has_call(call_key):
            transitions = collections.deque[Any](maxlen=_MAX_TRANSITION_COUNT)
            self._transitions.setdefault(call_key, transitions).append(transition)

    def add_hidden_changes(self, keys: Iterable[Any]) -> None:
        """A call may have assigned the values that `keys` already had, which leaves no trace."""
        self.changed_keys |= dict.fromkeys(keys)
        self.has_changes |= bool(self.changed_keys)

    def retain_calls(self, entries: list[CacheEntry]) -> None:
        """Forget the calls whose results are not among `entries`."""
        keys = (build_call_key(args, kwargs) for args, kwargs, _ in entries)
        self._transitions = {key: self._transitions[key] for key in keys if self.has_call(key)}

    def repeat_changes(
        self, call_key: Hashable, present: _Settings, is_forced: bool
    ) -> Transition | None:
        """Return None if no recorded call has shown what the function does with `present`.

        A call may depend on a setting, or may have assigned the value that it had already.
        """
        for transition in tuple(self._transitions.get(call_key, ())):
            before, after, nested_calls = transition
            keys = [key for key in self.changed_keys.copy() if not _has_same(key, present, after)]
            pending_keys = [key for key in keys if _has_same(key, present, before)]
            is_match = len(pending_keys) == len(keys)
            if is_forced or (is_match and _collect_applied_keys(nested_calls).isdisjoint(keys)):
                with contextlib.suppress(OSError):  # The directory no longer exists.
                    for write_setting, name in pending_keys:
                        write_setting(name, after.get((write_setting, name)))
                    return transition
        return None


def _collect_applied_keys(calls: list[CachedCall]) -> set[Any]:
    """Return the settings of those `calls` that the task has made, which are now cache hits."""
    keys: set[Any] = set()
    for get_cache, call_key, has_changes in calls:
        if has_changes and (cache := get_cache()):
            keys.update(cache.list_applied_keys(call_key))
    return keys


def build_call_key(args: tuple[Any, ...], kwargs: dict[str, Any]) -> Hashable:
    return args, tuple(kwargs.items()), tuple(map(type, (*args, *kwargs.values())))


def list_changed_keys(before: _Settings, after: _Settings) -> list[Any]:
    return [key for key in before | after if not _has_same(key, before, after)]


def _has_same(key: object, first: _Settings, second: _Settings) -> bool:
    try:
        return [first.get(key)] == [second.get(key)]
    except ValueError:  # An option is an array.
        return False
