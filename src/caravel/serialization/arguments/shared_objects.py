"""Finds the mutable objects that separately pickled values have in common."""

import functools
import gc
import itertools
import operator
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from caravel.serialization.adapters.registry import has_trait
from caravel.serialization.memory.frames import get_frame_access
from caravel.serialization.pickling.mutability import is_mutable
from caravel.serialization.task_state.buffers import is_array
from caravel.serialization.task_state.references import is_plain_user_class
from caravel.serialization.user_classes.classes import has_base_class, is_frozen_dataclass

Objects = dict[int, object]
"""Objects by their `id`."""

_CONTAINER_TYPES = frozenset({dict, list, tuple, set, bytearray})
_ARRAY_BASE_CLASSES = frozenset({("numpy", "ndarray")})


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


def collect_containers(value: object) -> Objects:
    """Return the containers that are nested in `value`, which may be stored as one part."""
    containers: Objects = {}
    level = [value] if _is_container_type(type(value)) else []  # type: ignore[arg-type]
    while level:
        items = _list_items(level)
        container_types = set(filter(_is_container_type, set(map(type, items))))
        items = list(itertools.compress(items, map(container_types.__contains__, map(type, items))))
        known_count = len(containers)
        containers.update(zip(map(id, items), items, strict=True))
        level = list(itertools.islice(reversed(containers.values()), len(containers) - known_count))
    containers.pop(id(value), None)
    return containers


@functools.lru_cache(1024)
def _is_container_type(cls: type) -> bool:
    """An instance can be in a part as an item of an array or a dataframe."""
    return (
        cls in _CONTAINER_TYPES
        or issubclass(cls, tuple)
        or _has_array_items(cls)
        or (is_plain_user_class(cls) or is_frozen_dataclass(cls))
    )


def _has_array_items(cls: type) -> bool:
    return has_base_class(cls, _ARRAY_BASE_CLASSES) or has_trait(cls, "frame")


def _list_items(containers: list[Any]) -> list[Any]:
    array_types = {cls for cls in set(map(type, containers)) if _has_array_items(cls)}
    if not array_types:
        return gc.get_referents(*containers)
    items = gc.get_referents(*(item for item in containers if type(item) not in array_types))
    for container in containers:
        if type(container) in array_types:
            arrays = (
                [container]
                if is_array(container)
                else get_frame_access(container).list_block_values(container)
            )
            for array in arrays:
                if is_array(array) and array.dtype.kind == "O":
                    items += array.__array__().ravel().tolist()
    return items


def find_nan_paths(value: object) -> dict[int, tuple[Any, ...] | None]:
    """Return by `id` the NaNs in `value`, each with its keys if `find_container_paths` has any."""
    paths: dict[int, tuple[Any, ...] | None] = {}
    containers = [value, *collect_containers(value).values()]
    floats = [item for item in gc.get_referents(*containers) if type(item) is float]
    if nan_ids := set(map(id, itertools.compress(floats, map(operator.ne, floats, floats)))):
        paths, container_paths = dict.fromkeys(nan_ids), find_container_paths(value)
        for container in containers:
            for key, item in _iterate_items(container) if id(container) in container_paths else ():
                if id(item) in nan_ids:
                    paths[id(item)] = *container_paths[id(container)], key
    return paths


def _iterate_items(container: Any) -> Iterable[tuple[Any, Any]]:
    """Return the items that a key of `get_nested_item` selects, each after that key."""
    if type(container) is dict:
        return (item for item in container.items() if type(item[0]) in (int, str))
    if type(container) in (list, tuple):
        return enumerate(container)
    if not _has_array_items(type(container)):
        return ()
    blocks = (
        None if is_array(container) else get_frame_access(container).list_block_values(container)
    )
    return (
        ((block_index, index), item)
        for block_index, array in ([(None, container)] if blocks is None else enumerate(blocks))
        if type(array).__name__ == "ndarray" and array.dtype.kind == "O"
        for index, item in enumerate(array.flat)
    )


@functools.lru_cache(1024)
def _is_link_target(cls: type) -> bool:
    return _is_container_type(cls) and not _has_array_items(cls)


def find_container_paths(value: object) -> dict[int, tuple[Any, ...]]:
    """Return by `id` the keys that lead to objects in `value`, through containers and cells."""
    paths: dict[int, tuple[Any, ...]] = {id(value): ()}
    pending: list[Any] = [value]
    for container in pending:
        for key, item in _iterate_items(container):
            cls: type = type(item)
            if _is_link_target(cls) and id(item) not in paths:
                paths[id(item)] = *paths[id(container)], key
                pending.append(item)
    return paths
