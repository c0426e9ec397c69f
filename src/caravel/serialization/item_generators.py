"""Finds the random generators that the tasks of several `node[key]` take from one output."""

import gc
import types
from typing import Any

_SEVERAL_ITEMS = -1
# A pickle has these by reference, and they reach the state of the whole process.
_OPAQUE_TYPES = type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType


def find_common_ids(container: Any, key: Any, key_lists: list[list[int | str | None]]) -> set[int]:
    """Return the `id` of each object that several tasks certainly take from `container`.

    `key_lists` has the keys of each output. That of `container` is one of those with `key`.
    """
    if isinstance(key, slice):
        return set()
    stored_key = key if type(key) in (int, str) else None
    id_sets = [
        _find_repeated_ids(container, _select_items(container, keys))
        for keys in key_lists
        if stored_key in keys
    ]
    return set.intersection(*id_sets) if id_sets else set()


def _find_repeated_ids(container: object, items: list[object]) -> set[int]:
    item_ids = set(map(id, items))
    holder_indices: dict[int, int] = {}
    for index, item in enumerate(items):
        pending_values = [item]
        while pending_values:  # Each object is expanded at most twice.
            value = pending_values.pop()
            if (holder_index := holder_indices.get(id(value))) in (index, _SEVERAL_ITEMS):
                continue
            holder_indices[id(value)] = index if holder_index is None else _SEVERAL_ITEMS
            pending_values += [
                child
                for child in gc.get_referents(value)
                if not (child is container or issubclass(type(child), _OPAQUE_TYPES))
                # A member's reference to the other members does not share their own generators.
                and not (id(child) in item_ids and type(child) is type(item))
            ]
    return {key for key, index in holder_indices.items() if index == _SEVERAL_ITEMS}


def _select_items(container: Any, keys: list[Any]) -> list[object]:
    """Another class's `__getitem__` could have effects, so its items are not read."""
    if isinstance(container, dict):
        if None in keys:
            return list(dict.values(container))
        return [
            dict.__getitem__(container, key) for key in keys if dict.__contains__(container, key)
        ]
    if not isinstance(container, list | tuple):
        return []
    items = list(container)
    if None in keys:
        return items
    return [items[key] for key in keys if type(key) is int and -len(items) <= key < len(items)]
