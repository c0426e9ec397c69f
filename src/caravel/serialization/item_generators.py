"""Finds the random generators that the tasks of several `node[key]` take from one output."""

import gc
import types
from collections.abc import Collection
from typing import Any

_SEVERAL_ITEMS = -1
# A pickle has these by reference, and they reach the state of the whole process.
_OPAQUE_TYPES = type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType


def find_common_ids(container: Any, keys: Collection[int | str] | None) -> set[int]:
    """Return the `id` of each object that several of the items `keys` hold. None means all."""
    items = _select_items(container, keys)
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


def _select_items(container: Any, keys: Collection[int | str] | None) -> list[object]:
    """Another class's `__getitem__` could have effects, so its items are not read."""
    if isinstance(container, dict):
        return [item for key, item in dict.items(container) if keys is None or key in keys]
    if not isinstance(container, list | tuple):
        return []
    length = len(container)
    return [
        item
        for index, item in enumerate(container)
        if keys is None or index in keys or index - length in keys
    ]
