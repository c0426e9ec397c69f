"""Detects the client's changes inside a value that a setup function has assigned."""

import types
from collections.abc import Callable, Iterator

from caravel.serialization.modules.locations import USER_KINDS, get_module_kind
from caravel.serialization.modules.setup_registry import get_members
from caravel.serialization.resource_types.table import RESOURCE_TYPES, find_type_name
from caravel.serialization.task_state.native_state import PickleMonitor
from caravel.serialization.task_state.references import is_plain_class
from caravel.serialization.task_state.resource_search import find_pickling_error
from caravel.serialization.task_state.snapshot import StateSnapshot


def iterate_resources(
    name: str, value: object, visited_ids: set[int]
) -> Iterator[tuple[str, object]]:
    """Yield the unpicklable parts of `value` that have no named members, with dotted names."""
    if id(value) in visited_ids or find_pickling_error(value) is None:
        return
    visited_ids.add(id(value))
    cls: type = type(value)
    has_members = cls in (dict, types.SimpleNamespace) or (
        get_module_kind(cls.__module__) in USER_KINDS and is_plain_class(cls)
    )
    members = get_members(value) if has_members else {}
    if members and all(type(key) is str and "." not in key for key in members):
        for key, item in members.items():
            yield from iterate_resources(f"{name}.{key}", item, visited_ids)
    else:
        yield name, value


def _create_write_counter(resource: object) -> Callable[[], int] | None:
    cls: type = type(resource)
    type_name = find_type_name(cls)
    return RESOURCE_TYPES[type_name].create_write_counter(resource) if type_name else None


class SetupValueMonitor:
    def __init__(self, value: object, resources: list[object]) -> None:
        """Each use changes a connection, so only the write counts of `resources` are compared."""
        self._value = value
        self._resource_ids = list(map(id, resources))
        self._write_counters = list(filter(None, map(_create_write_counter, resources)))
        self._pickle_monitor = None if resources else PickleMonitor(value)
        self.record_state()

    def record_state(self) -> None:
        """Take the present state for the one that the setup functions give each executor."""
        self._fingerprint = self._compute_fingerprint()
        self._snapshot = StateSnapshot([self._value], skipped_ids=self._resource_ids)
        for count_writes in self._write_counters:
            self._snapshot.add_fingerprint(count_writes)
        self._is_unchanged = True

    def is_unchanged(self) -> bool:
        if self._snapshot.is_current():
            return self._is_unchanged
        if self._fingerprint is None:
            return False
        # A read may have filled a cache that the pickle omits.
        self._is_unchanged = self._compute_fingerprint() == self._fingerprint
        self._snapshot = StateSnapshot([self._value])
        return self._is_unchanged

    def _compute_fingerprint(self) -> object:
        monitor = self._pickle_monitor
        return monitor.compute_fingerprint() if monitor and monitor.is_picklable else None
