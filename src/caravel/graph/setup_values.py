"""Detects the client's changes inside a value that a setup function has assigned."""

import enum
import functools
import types
from collections.abc import Iterator
from typing import Any

from caravel.serialization.context.user_sources import is_assigned_in_sources
from caravel.serialization.modules.setup_registry import get_members
from caravel.serialization.resource_types.base import ResourceType
from caravel.serialization.resource_types.table import find_type_name, get_resource_type
from caravel.serialization.task_state.native_state import PickleMonitor
from caravel.serialization.task_state.references import is_plain_user_class
from caravel.serialization.task_state.resource_search import find_pickling_error
from caravel.serialization.task_state.snapshot import StateSnapshot, is_skipped_type

_CODE_TYPES = types.FunctionType, types.BuiltinFunctionType, types.ModuleType, enum.Enum


def iterate_resources(
    name: str, value: object, visited_ids: set[int]
) -> Iterator[tuple[str, object]]:
    """Yield the unpicklable parts of `value` that have no named members, with dotted names."""
    if id(value) in visited_ids or find_pickling_error(value) is None:
        return
    visited_ids.add(id(value))
    members = get_members(value) if _has_members(type(value)) else {}
    if members and all(type(key) is str and "." not in key for key in members):
        for key, item in members.items():
            yield from iterate_resources(f"{name}.{key}", item, visited_ids)
    else:
        yield name, value


def _has_members(cls: type) -> bool:
    return cls in (dict, types.SimpleNamespace) or is_plain_user_class(cls)


def _collect_part_ids(value: object, mutable_ids: set[int]) -> set[int]:
    """It enters no library's object, since unrelated ones share that library's constants."""
    part_ids: set[int] = set()
    pending: list[Any] = [value]
    for item in pending:
        cls: type = type(item)
        if cls is not tuple:
            is_code = issubclass(cls, _CODE_TYPES)
            if is_code or id(item) in part_ids or id(item) not in mutable_ids:
                continue
            part_ids.add(id(item))
        if cls in (list, tuple) or _has_members(cls):
            children = item if cls in (list, tuple) else get_members(item).values()
            if not all(map(is_skipped_type, set(map(type, children)))):
                pending += children
    return part_ids


class _ConfigurationMonitor:
    """Each use changes a connection, so only its configuration and write count are compared."""

    def __init__(self, resource: object, resource_type: ResourceType) -> None:
        self._read_configuration = functools.partial(resource_type.read_configuration, resource)
        self._configuration = self._read_configuration()
        self._count_writes = resource_type.create_write_counter(resource) or int
        self._write_count = self._count_writes()

    def describe_change(self) -> str | None:
        """The text has no setting's value, which may be a password."""
        if self._count_writes() != self._write_count:
            return "it has new writes to tables in memory"
        if self._configuration is None or (configuration := self._read_configuration()) is None:
            return None
        (old_settings, old_reasons), (settings, reasons) = self._configuration, configuration
        changes = [reason for reason in reasons if reason not in old_reasons]
        if names := [name for name, item in settings.items() if [item] != [old_settings.get(name)]]:
            changes.append(f"it differs in its {', '.join(names)}")
        return next(iter(changes), None)


class _AttributeMonitor:
    """For other types. A change counts only in an attribute that the user's code assigns."""

    def __init__(self, resource: object) -> None:
        self._resource = resource
        self._references = self._read_references()

    def describe_change(self) -> str | None:
        for name, references in self._read_references().items():
            is_equal = list(map(id, references)) == list(map(id, self._references.get(name, ())))
            public_name = name.lstrip("_")  # A property may keep its value in a private attribute.
            is_public = name == public_name or hasattr(type(self._resource), public_name)
            if is_public and not is_equal and is_assigned_in_sources(public_name):
                return f"it differs in its {public_name}"
        return None

    def _read_references(self) -> dict[str, list[object]]:
        return {
            name: [*item, *item.values()] if type(item) is dict else [item]
            for name, item in list(get_members(self._resource).items())
            if type(name) is str
        }


def _create_resource_monitor(resource: object) -> _ConfigurationMonitor | _AttributeMonitor:
    cls: type = type(resource)
    if (type_name := find_type_name(cls)) is None:
        return _AttributeMonitor(resource)
    return _ConfigurationMonitor(resource, get_resource_type(type_name))


class SetupValueMonitor:
    def __init__(self, value: object, resources: list[object]) -> None:
        self._value = value
        self._resources = resources
        self._pickle_monitor = None if resources else PickleMonitor(value)
        self.record_state()

    def record_state(self) -> None:
        """Take the present state for the one that the setup functions give each executor."""
        self._fingerprint = self._compute_fingerprint()
        self._snapshot = StateSnapshot([self._value], skipped_ids=list(map(id, self._resources)))
        self.part_ids = _collect_part_ids(self._value, self._snapshot.mutable_ids)
        self._resource_monitors = {
            id(resource): _create_resource_monitor(resource)
            for resource in self._resources
            if not issubclass(type(resource), (type, *_CODE_TYPES))
        }
        self._is_unchanged = True

    def describe_resource_change(self) -> str | None:
        """Return None for a value that only holds resources."""
        monitor = self._resource_monitors.get(id(self._value))
        return monitor.describe_change() if monitor else None

    def is_unchanged(self) -> bool:
        for monitor in self._resource_monitors.values():
            if monitor.describe_change():
                return False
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
