"""Finds the random generators that the tasks of several `node[key]` take from one output."""

import collections
import gc
import hashlib
import numbers
import pickle
import types
from typing import Any

import msgspec

from caravel.protocol.limits import MAX_NAME_LENGTH

SliceBounds = tuple[int | None, int | None, int | None]


class EncodedKey(msgspec.Struct, frozen=True, omit_defaults=True):
    """A key other than an `int`, a `str` or a slice. It has one of the fields."""

    indices: tuple[int | SliceBounds, ...] | None = None  # For a tuple of integers and slices.
    digest: int | None = None


ItemKey = int | str | SliceBounds | EncodedKey | None  # None stands for an unknown key.

_MAX_KEY_PICKLE_SIZE = 4096
_MAX_TUPLE_LENGTH = 64  # NumPy's limit for the dimensions of an array.
_SEVERAL_ITEMS = -1
# A pickle has these by reference, and they reach the state of the whole process.
_OPAQUE_TYPES = type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType


def find_common_ids(container: Any, key: Any, key_lists: list[list[ItemKey]]) -> set[int]:
    """Return the `id` of each object that several tasks certainly take from `container`.

    `key_lists` has the keys of each output. That of `container` is one of those with `key`.
    """
    stored_key = encode_item_key(key)
    if stored_key is None or (items := _unwrap_container(container)) is None:
        return set()
    # An item's task omits slices, which may only be read.
    dimension_count = 1 if isinstance(items, dict | list) else items.ndim
    is_slice = _is_slice(stored_key, dimension_count)
    groups = (
        _select_items(items, [x for x in keys if is_slice or not _is_slice(x, dimension_count)])
        for keys in key_lists
        if stored_key in keys
    )
    id_sets = [_find_repeated_ids(container, item) for item in groups]
    return set.intersection(*id_sets) if id_sets else set()


def convert_integer(key: Any) -> Any:
    """Return an `int` for a NumPy integer, and any other key unchanged."""
    is_integer = type(key).__module__ == "numpy" and isinstance(key, numbers.Integral)
    return int(key) if is_integer and type(key).__name__ != "timedelta64" else key


def encode_item_key(key: Any) -> ItemKey:
    """Equal keys of one type have one encoding, in the client and in an executor."""
    if type(key) is slice:
        return get_slice_bounds(key)
    if is_storable_key(key := _convert_key(key)):
        return key  # type: ignore[no-any-return]
    is_short_tuple = type(key) is tuple and len(key) <= _MAX_TUPLE_LENGTH
    if is_short_tuple and all(type(item) in (int, slice) for item in key):
        indices: Any = tuple(map(encode_item_key, key))
        if all(type(item) in (int, tuple) for item in indices):
            return EncodedKey(indices=indices)
    if type(key).__hash__ is None:
        return None
    try:
        _KeyPickler(output := _KeyOutput()).dump(key)
    except Exception:  # It is a node, too large, or needs one of Caravel's reducers.
        return None
    return EncodedKey(digest=int.from_bytes(hashlib.sha256(output.data).digest()[:8]))


def is_storable_key(key: object) -> bool:
    if type(key) is str:
        return key.isprintable() and len(key) <= MAX_NAME_LENGTH
    return type(key) is int and abs(key) < 2**63


def _convert_key(key: Any, max_depth: int = 4) -> Any:
    """Replace NumPy scalars and named tuples by the built-in values that equal them."""
    if isinstance(key, tuple) and max_depth and len(key) <= _MAX_TUPLE_LENGTH:
        return tuple(_convert_key(item, max_depth - 1) for item in key)
    is_scalar = type(key).__module__ == "numpy" and isinstance(key, str | float)
    return key.item() if is_scalar else convert_integer(key)


class _KeyOutput:
    data = b""

    def write(self, data: Any) -> None:
        if len(self.data) + memoryview(data).nbytes > _MAX_KEY_PICKLE_SIZE:
            raise OverflowError(f"the pickle of a key exceeds {_MAX_KEY_PICKLE_SIZE} bytes")
        self.data += bytes(data)


class _KeyPickler(pickle.Pickler):
    def __init__(self, output: _KeyOutput) -> None:
        super().__init__(output, 5)
        self.fast = True  # A memo would depend on which equal parts are one object.

    def persistent_id(self, value: object) -> str | None:
        """An executor cannot import a script's class by its name."""
        return value.__qualname__ if isinstance(value, type) else None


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


def _unwrap_container(container: Any) -> Any:
    """Return a list, a dict, an array or None. Another class's `__getitem__` could have effects."""
    cls = type(container)
    method = getattr(cls, "__getitem__", None)
    if method in (collections.UserDict.__getitem__, collections.UserList.__getitem__):
        container = container.data
    elif (cls.__module__, cls.__name__) == ("numpy", "ndarray"):
        return container if container.dtype == object else None
    if isinstance(container, dict):
        return container
    is_sequence = isinstance(container, list | tuple) or method is collections.deque.__getitem__
    return list(container) if is_sequence else None


def _is_slice(key: ItemKey, dimension_count: int) -> bool:
    """A row of an array counts as a slice."""
    indices = key.indices if isinstance(key, EncodedKey) and key.indices else (key,)
    return len(indices) < dimension_count or tuple in map(type, indices)


def _select_items(items: Any, keys: list[ItemKey]) -> list[list[object]]:
    """Return for each key the items that its task takes."""
    if not isinstance(items, dict):
        return [_select_elements(items, key) for key in keys]
    values: dict[ItemKey, list[object]] = {}
    if EncodedKey in map(type, keys):
        for key, value in dict.items(items):
            if type(stored_key := encode_item_key(key)) is EncodedKey:
                # Keys that are compared by identity can have one pickle.
                values[stored_key] = [] if stored_key in values else [value]
    for key in keys:
        if type(key) in (int, str) and dict.__contains__(items, key):
            values[key] = [dict.__getitem__(items, key)]
    return [values.get(key, []) for key in keys]


def _select_elements(items: Any, key: ItemKey) -> list[object]:
    indices = key.indices if isinstance(key, EncodedKey) else (key,)
    if indices is None or not all(type(item) in (int, tuple) for item in indices):
        return []
    index: Any = tuple(slice(*item) if isinstance(item, tuple) else item for item in indices)
    try:
        if not isinstance(items, list):
            return list(items[(*index, ...)].flat)  # With an ellipsis, each result is an array.
        if isinstance(key, EncodedKey):
            return []
        return items[index[0]] if isinstance(key, tuple) else [items[index[0]]]
    except IndexError:  # The key is of another output, or its own task fails.
        return []
