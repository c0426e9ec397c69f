"""Keeps the identity of NaN objects, on which `in`, dict keys and the equality of lists depend.

Pickle has no memo for floats. Stored pickles call the `load_` functions by name.
"""

import functools
import itertools
import operator
import struct
from collections.abc import Iterable, Sequence
from typing import Any

from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.task_state.sentinels import (
    collect_nan_names,
    find_nan_key,
    resolve_named_nan,
)
from caravel.serialization.task_state.state_reducers import Call

_FLOAT = struct.Struct("<d")


class NanTable:
    """The NaNs of one pickle."""

    def __init__(self, searches_globals: bool) -> None:
        """A task's output can name only the globals that its executor has loaded."""
        self._searches_globals = searches_globals
        # Each entry holds its NaN, so that the `id` is not reused.
        self._references: dict[int, tuple[Call, float]] = {}
        self._positions: dict[int, tuple[object, int, float]] = {}  # In a column of numbers.

    @functools.cached_property
    def _names(self) -> dict[int, tuple[str, str]]:
        return collect_nan_names(self._searches_globals)

    def replace_nan(self, value: float) -> object:
        """Return the object to pickle instead of `value`."""
        if id(value) not in self._references:
            if position := self._positions.get(id(value)):
                reference = Call(operator.getitem, *position[:2])
            else:
                key = find_nan_key(value, self._names) or ()
                reference = Call(load_nan, _FLOAT.pack(value), *key)
            self._references[id(value)] = reference, value
        return self._references[id(value)][0]

    def list_unnamed_nans(self) -> list[float]:
        """Return each NaN so far that another pickle would load as another object."""
        nans = {key: item[1] for key, item in self._references.items()}
        nans |= {key: item[2] for key, item in self._positions.items()}
        return [value for key, value in nans.items() if key not in self._names]

    def link_column(self, column: object, items: Sequence[Any]) -> object:
        """`column` loads as a sequence of copies of the numbers `items`."""
        indices = []
        for index in itertools.compress(itertools.count(), map(operator.ne, items, items)):
            key = id(items[index])
            if key in self._names or key in self._positions or key in self._references:
                indices.append(index)
            else:
                self._positions[key] = column, index, items[index]
        nans = [items[index] for index in indices]
        return Call(load_linked_column, column, indices, _Items(nans)) if nans else column


class _Items:
    """Loads as a list, whose items a pickler must not store as a column."""

    def __init__(self, items: list[float]) -> None:
        self._items = items

    def __reduce__(self) -> tuple[Any, ...]:
        return list, (), None, iter(self._items)


def has_nan(numbers: Iterable[Any]) -> bool:
    return any(map(operator.ne, numbers, numbers))


def is_named_nan(value: Any, searches_globals: bool) -> bool:
    return value != value and id(value) in collect_nan_names(searches_globals)


def load_nan(data: bytes, *key: Any) -> object:
    (value,) = _FLOAT.unpack(data)
    return resolve_named_nan(value, *key) if key else value


def load_linked_column(column: Sequence[Any], indices: list[int], nans: list[float]) -> list[Any]:
    items = list(column)
    for index, value in zip(indices, nans, strict=True):
        items[index] = value
    return items


keep_stored_names(__name__)
