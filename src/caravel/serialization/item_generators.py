"""Finds the random generators that the tasks of several `node[key]` take from one output."""

import collections
import gc
import numbers
import types
from typing import Any

# A tuple has the bounds of a slice. None stands for a key of another type.
ItemKey = int | str | tuple[int | None, int | None, int | None] | None

_SEVERAL_ITEMS = -1
# A pickle has these by reference, and they reach the state of the whole process.
_OPAQUE_TYPES = type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType


def find_common_ids(container: Any, key: Any, key_lists: list[list[ItemKey]]) -> set[int]:
    """Return the `id` of each object that several tasks certainly take from `container`.

    `key_lists` has the keys of each output. That of `container` is one of those with `key`.
    """
    items = _unwrap_container(container)
    if isinstance(key, slice):
        if (bounds := get_slice_bounds(key)) is None or not isinstance(items, list):
            return set()
        groups = (_select_slices(items, keys) for keys in key_lists if bounds in keys)
    else:
        if type(stored_key := convert_integer(key)) not in (int, str):
            return set()
        groups = (
            [[item] for item in _select_items(items, keys)]
            for keys in key_lists
            if stored_key in keys
        )
    id_sets = [_find_repeated_ids(container, item) for item in groups]
    return set.intersection(*id_sets) if id_sets else set()


def convert_integer(key: Any) -> Any:
    """Return an `int` for a NumPy integer, and any other key unchanged."""
    is_integer = type(key).__module__ == "numpy" and isinstance(key, numbers.Integral)
    return int(key) if is_integer and type(key).__name__ != "timedelta64" else key


def get_slice_bounds(key: slice) -> ItemKey:
    bounds = convert_integer(key.start), convert_integer(key.stop), convert_integer(key.step)
    is_plain = all(item is None or (type(item) is int and abs(item) < 2**63) for item in bounds)
    return bounds if is_plain and key.step != 0 else None


def _find_repeated_ids(container: object, groups: list[list[object]]) -> set[int]:
    """Each of `groups` has the items that one task takes."""
    item_ids = {id(item) for group in groups for item in group}
    holder_indices: dict[int, int] = {}
    for index, item in ((index, item) for index, group in enumerate(groups) for item in group):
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


def _unwrap_container(container: Any) -> list[Any] | dict[Any, Any]:
    """Another class's `__getitem__` could have effects, so its items are not read."""
    cls = type(container)
    method = getattr(cls, "__getitem__", None)
    if method in (collections.UserDict.__getitem__, collections.UserList.__getitem__):
        container = container.data
    elif (cls.__module__, cls.__name__) == ("numpy", "ndarray"):
        return list(container) if container.ndim == 1 and container.dtype == object else {}
    if isinstance(container, dict):
        return container
    is_sequence = isinstance(container, list | tuple) or method is collections.deque.__getitem__
    return list(container) if is_sequence else {}


def _select_slices(items: list[Any], keys: list[ItemKey]) -> list[list[object]]:
    return [
        items[slice(*key)] if isinstance(key, tuple) else _select_items(items, [key])
        for key in keys
        if key is not None
    ]


def _select_items(items: list[Any] | dict[Any, Any], keys: list[Any]) -> list[object]:
    """Omit slices, which may only be read, and unknown keys."""
    keys = [key for key in keys if type(key) in (int, str)]
    if isinstance(items, dict):
        return [dict.__getitem__(items, key) for key in keys if dict.__contains__(items, key)]
    return [items[key] for key in keys if type(key) is int and -len(items) <= key < len(items)]
