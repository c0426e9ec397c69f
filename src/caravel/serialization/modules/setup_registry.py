"""The setup functions of this process, and the globals that they have assigned."""

import contextlib
import itertools
import sys
import types
from collections.abc import Mapping
from typing import Any, NamedTuple, Protocol

from caravel.serialization.modules.code_paths import CodePaths, GlobalPath
from caravel.serialization.modules.stored_environment import GlobalName, StoredSetup


def get_members(value: Any) -> Mapping[Any, object]:
    """Return the items of a dict, or else the attributes, without running the user's code."""
    if issubclass(type(value), dict):
        return dict(dict.items(value))
    with contextlib.suppress(AttributeError, TypeError):
        return object.__getattribute__(value, "__dict__")  # type: ignore[no-any-return]
    return {}


class ValueMonitor(Protocol):
    part_ids: set[int]  # Of the value and of the mutable objects in it.

    def record_state(self) -> None: ...

    def is_unchanged(self) -> bool: ...

    def describe_resource_change(self) -> str | None: ...


class DeferredGlobal(NamedTuple):
    """A global that a setup function with `in_client=False` assigns or changes."""

    placeholder: object = None  # The client's value at that function's definition.
    monitor: ValueMonitor | None = None  # Of a placeholder that the function changes in place.
    roots: list[GlobalPath | type | str] = []  # The code that the executors' value may hold.


class SetupRegistry:
    """In an executor, it has the client's entries, so that a task can bind and submit."""

    def __init__(self) -> None:
        self.version = 0  # It advances whenever a capture would differ.
        self.entries: dict[object, StoredSetup | Exception] = {}  # In the order of their calls.
        self.codes: set[types.CodeType] = set()
        self.code_paths: set[CodePaths] = set()  # Of the code that they can reach.
        # By the key of an entry, the code that it may have given to a library, which tasks call.
        self.callback_roots: dict[object, list[GlobalPath | type | str]] = {}
        self.module_names: set[str] = set()  # The local modules whose top level executors run.
        self.called_names: set[GlobalName] = set()  # Of the functions, if an executor's import did.
        self.deferred: dict[GlobalName, DeferredGlobal] = {}
        self.values: dict[GlobalName, object] = {}
        self.monitors: dict[GlobalName, ValueMonitor] = {}  # Of `values`, in the client only.
        # The keys of values that share objects. If one value changes, all of them are sent.
        self._groups: dict[GlobalName, set[GlobalName]] = {}
        # By `id`, the values that cannot be pickled. Each entry keeps that `id` in use.
        self._unpicklable_values: dict[int, tuple[GlobalName, object]] = {}

    def record_values(self, assigned_names: dict[GlobalName, bool]) -> None:
        """`assigned_names` says of each value whether it can be pickled.

        A name with dots, such as "state.connection", selects an attribute or item of a global.
        """
        self.version += 1
        for key, is_picklable in assigned_names.items():
            value: object = sys.modules.get(key[0])
            for name in key[1].split("."):
                value = get_members(value).get(name)
            self.values[key] = value
            if not is_picklable:
                self._unpicklable_values[id(value)] = key, value

    def get_key(self, value: object, binding: GlobalName | None = None) -> GlobalName | None:
        """Return the global in which each executor has its own equivalent of `value`, if any."""
        if not (binding in self.values and self.values[binding] is value):
            if (entry := self._unpicklable_values.get(id(value))) is None:
                return None
            binding = entry[0]
        return binding if all(item.is_unchanged() for item in self.list_monitors(binding)) else None

    def find_deferred_key(self, value: object, binding: GlobalName) -> GlobalName | None:
        """Return the deferred global for which the global `binding`, with `value`, stands."""
        if (entry := self.deferred.get(binding)) and (
            value is None or value is entry.placeholder or value is self.values.get(binding)
        ):
            return binding
        entries = self.deferred.items()  # `from module import MODELS` gives a dict another name.
        return next((key for key, x in entries if x.monitor and x.placeholder is value), None)

    def describe_resource_change(self, resource: object) -> str | None:
        """Return how the client has changed `resource`, if a setup function created it."""
        entry = self._unpicklable_values.get(id(resource))
        if entry is None or self.values[entry[0]] is not resource or entry[0] not in self.monitors:
            return None
        return self.monitors[entry[0]].describe_resource_change()

    def group_values(self) -> None:
        """Find the monitored values that share objects, directly or through other values."""
        groups = {key: {key} for key in self.monitors}
        part_ids = {key: item.part_ids for key, item in self.monitors.items() if item.part_ids}
        for first, second in itertools.combinations(part_ids, 2):
            if not part_ids[first].isdisjoint(part_ids[second]):
                group = groups[first] | groups[second]
                groups |= dict.fromkeys(group, group)
        self._groups = groups

    def list_monitors(self, key: GlobalName) -> list[ValueMonitor]:
        """Return the monitors of `key` and of the values that share objects with it."""
        return [self.monitors[item] for item in self._groups.get(key, ())]

    def list_classes(self) -> list[type]:
        """Return those that setup functions have defined. Any output may hold their instances."""
        return list(self.collect_classes().values())

    def collect_classes(self) -> dict[GlobalName, type]:
        entries = (item for item in self.entries.values() if isinstance(item, StoredSetup))
        values = {key: self.values.get(key) for item in entries for key, _, _ in item.classes}
        return {key: value for key, value in values.items() if isinstance(value, type)}

    def list_value_ids(self) -> list[int]:
        return list(map(id, self.values.values()))


setups = SetupRegistry()
