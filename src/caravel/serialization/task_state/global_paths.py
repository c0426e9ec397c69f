"""Paths from a function's globals and closures to their objects, for arguments that hold those."""

import collections
import functools
import gc
import types
from collections.abc import Iterator, Mapping
from typing import Any

from caravel.serialization.task_state.live_state import (
    ABSENT,
    active,
    client_instances,
    resolve_namespace,
)
from caravel.serialization.task_state.references import is_plain_class

ObjectPath = tuple[Any, ...]
"""A module's name or an index in `LiveState.instances`, then names, keys and indices.

The key None stands for an object's `__dict__`.
"""

_KEY_TYPES = (str, int)
# In a function's state, each of these loads with the one object that it refers to.
_REFERENCE_TYPES = frozenset(
    {types.CellType, types.MappingProxyType, type({}.keys()), type({}.values()), type({}.items())}
)


class GlobalPaths:
    """Searches breadth first, and only as far as its callers need."""

    def __init__(self, values: Mapping[ObjectPath, object], id_sets: list[set[int]]) -> None:
        """`id_sets` have the `id` of each mutable object that the function can reach."""
        self.id_sets = id_sets
        self._paths: dict[int, ObjectPath] = {id(value): path for path, value in values.items()}
        self._pending = collections.deque(values.values())

    def find_path(self, value: object) -> ObjectPath | None:
        while id(value) not in self._paths and self._pending:
            path = self._paths[id(container := self._pending.popleft())]
            for key, item in _iterate_items(container):
                is_reached = type(item) is tuple or any(id(item) in ids for ids in self.id_sets)
                if is_reached and id(item) not in self._paths:
                    self._paths[id(item)] = *path, key
                    self._pending.append(item)
        return self._paths.get(id(value))

    def collect_paths(self, includes_parts: bool) -> dict[int, ObjectPath]:
        """Return the path of each object by its `id`."""
        if includes_parts:
            self.find_path(self)  # No search reaches this object.
        return self._paths


def _get_items(value: Any) -> Any:
    """Return the container that a step of a path indexes."""
    cls: type = type(value)
    if cls in (dict, list, tuple):
        return value
    if cls in _REFERENCE_TYPES:
        return gc.get_referents(value)  # A view's mapping, or a cell's content unless it is empty.
    return object.__getattribute__(value, "__dict__") if _has_only_attributes(cls) else ()


@functools.lru_cache
def _has_only_attributes(cls: type) -> bool:
    """With a hook, an attribute might load as another value than the argument."""
    return cls is types.SimpleNamespace or (is_plain_class(cls) and not issubclass(cls, dict))


def _iterate_items(value: object) -> Iterator[tuple[Any, object]]:
    if type(items := _get_items(value)) is dict:
        yield from (item for item in list(items.items()) if type(item[0]) in _KEY_TYPES)
    elif type(items) in (list, tuple):
        yield from enumerate(items)
    if _has_only_attributes(type(value)):  # type: ignore[arg-type]
        yield None, items


def resolve_global_object(path: ObjectPath, copy: object) -> object:
    """Stored pickles call this by name. `copy` is for readers other than the task."""
    if client_instances.get() is not None:  # Text stands for an object that cannot be copied.
        return (copy, path) if type(copy) is str else copy
    return copy if (value := resolve_path(path)) is ABSENT else value


def resolve_path(path: ObjectPath) -> object:
    """Return the object of the running task's function, or outside a task `ABSENT`."""
    if active.state is None:
        return ABSENT
    root = path[0]
    value = active.state.instances[root] if type(root) is int else resolve_namespace(root)
    return follow_path(value, path[1:])


def follow_path(value: object, keys: ObjectPath) -> object:
    for key in keys:
        value = _get_items(value) if key is None else _get_items(value)[key]
    return value
