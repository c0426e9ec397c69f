"""Finds the mutable objects that separately pickled values have in common."""

import enum
import functools
import gc
import itertools
import types
from collections.abc import Iterator, Sequence
from typing import Any

from caravel.serialization.classes import has_base_class, is_frozen_dataclass
from caravel.serialization.reducers import get_global_name
from caravel.serialization.task_state.snapshot import is_skipped_type

Objects = dict[int, object]
"""Objects by their `id`."""

_CONTAINER_TYPES = frozenset({dict, list, tuple, set, bytearray})
_IMMUTABLE_BASE_CLASSES = (
    *(tuple, frozenset, slice, enum.Enum, types.ModuleType),
    *(types.FunctionType, types.BuiltinFunctionType, types.MethodType),
)
_IMMUTABLE_LIBRARY_CLASSES = frozenset({("affine", "Affine"), ("pandas", "NAType")})


def find_shared_objects(groups: Sequence[Objects]) -> Iterator[tuple[int, int, int]]:
    """Yield the `id` of a mutable object, and the indices of two `groups` that hold it."""
    # The largest group is only searched, so the time does not grow with an unchanged model.
    *indices, last_index = sorted(range(len(groups)), key=list(map(len, groups)).__getitem__)
    holder_indices: dict[int, int] = {}
    for index in (*indices, last_index):
        for object_id in holder_indices.keys() & groups[index].keys():
            if is_mutable(groups[index][object_id]):
                yield object_id, holder_indices[object_id], index
        if index != last_index:
            holder_indices |= dict.fromkeys(groups[index], index)


def is_mutable(value: object) -> bool:
    """A function of any type that is pickled by its name loads as one object anyway."""
    cls: type = type(value)
    return _is_mutable_type(cls) and not (callable(value) and get_global_name(value))


@functools.lru_cache(1024)
def _is_mutable_type(cls: type) -> bool:
    return not (
        is_frozen_dataclass(cls)
        or is_skipped_type(cls)
        or issubclass(cls, _IMMUTABLE_BASE_CLASSES)
        or has_base_class(cls, _IMMUTABLE_LIBRARY_CLASSES)
    )


def collect_containers(value: object) -> Objects:
    """Return the built-in containers that are nested in `value`, if it is one itself."""
    containers: Objects = {}
    level = [value] if type(value) in _CONTAINER_TYPES else []
    while level:
        items = gc.get_referents(*level)
        items = list(
            itertools.compress(items, map(_CONTAINER_TYPES.__contains__, map(type, items)))
        )
        known_count = len(containers)
        containers.update(zip(map(id, items), items, strict=True))
        level = list(itertools.islice(reversed(containers.values()), len(containers) - known_count))
    containers.pop(id(value), None)
    return containers


def find_container_paths(value: object) -> dict[int, tuple[Any, ...]]:
    """Return the keys that lead to each object of `collect_containers(value)`, by its `id`."""
    paths: dict[int, tuple[Any, ...]] = {id(value): ()}
    pending: list[Any] = [value]
    for container in pending:
        if type(container) in (dict, list, tuple):
            for key, item in container.items() if type(container) is dict else enumerate(container):
                if type(item) in _CONTAINER_TYPES and id(item) not in paths:
                    paths[id(item)] = *paths[id(container)], key
                    pending.append(item)
    return paths
