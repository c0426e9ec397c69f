"""Copies a set so that it iterates as the original does. Stored pickles call `build_set` by name.

That is possible only for numbers, since the hashes of other items differ between processes.
"""

import array
import ctypes
import itertools
import numbers
import operator
from collections.abc import Set
from typing import Any

from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.task_state.state_reducers import Call

_MAX_REPAIR_COUNT = 64
_MAX_INSERTION_COUNT = 1_000_000  # For the failed attempts of one pickle.
_SLOT_SIZE = 2 * ctypes.sizeof(ctypes.c_void_p)
_DELETED_HASH = -1
_MIN_SLOT_COUNT = 8
_MIN_RESIZING_LENGTH = 5
_PLACEHOLDER_OFFSET = 1 << 60  # Added to the index of a slot, it gives an `int` with that slot.


class _SetHeader(ctypes.Structure):
    """The fields of CPython's `PySetObject`. Each slot of `table` has a pointer and a hash."""

    _fields_ = (
        *((name, ctypes.c_ssize_t) for name in ("fill", "used", "mask")),
        ("table", ctypes.POINTER(ctypes.c_char)),
    )


class SetReducer:
    """Reduces the sets of one pickle."""

    def __init__(self) -> None:
        self._remaining_insertion_count = _MAX_INSERTION_COUNT

    def reduce_set(self, original: Set[Any]) -> Call | None:
        """Return None if the order depends on the process, or no attempt has reproduced it."""
        items = list(original)
        if len(items) < 2 or not _has_portable_hashes(items):
            return None
        if _find_difference(set(items), items) is None:
            return Call(type(original), items)
        if type(original) is set:
            return Call(build_set, items, *_read_layout(original))
        return self._search_insertion_order(items)

    def _search_insertion_order(self, expected_items: list[Any]) -> Call | None:
        """A `frozenset` cannot remove placeholders. One built from a dict is sized at once."""
        for is_presized in (False, True):
            items = expected_items.copy()
            for _ in range(_MAX_REPAIR_COUNT):
                copy = set(dict.fromkeys(items) if is_presized else items)
                if (index := _find_difference(copy, expected_items)) is None:
                    return Call(frozenset, Call(dict.fromkeys, items) if is_presized else items)
                self._remaining_insertion_count -= len(items)
                if self._remaining_insertion_count < 0:
                    break
                # The missing item has taken a slot in which it collided in the original.
                items.remove(expected_items[index])
                items.append(expected_items[index])
        return None


def has_pickle_order(original: Set[Any]) -> bool:
    """Return whether pickle's own copy of `original` iterates as it does, in this process."""
    items = list(original)
    return _find_difference(set(items), items) is None


def _find_difference(copy: Set[Any], expected_items: list[Any]) -> int | None:
    differences = map(operator.is_not, copy, expected_items)
    return next(itertools.compress(itertools.count(), differences), None)


def _read_layout(original: Set[Any]) -> tuple[int, bytes]:
    """Return the other arguments of `build_set`."""
    header = _SetHeader.from_address(id(original) + object.__basicsize__)
    # One native call reads the size and then the table, so that no thread frees it in between.
    slot_counts = map(operator.add, map(getattr, [header], ["mask"]), [1])
    ranges = map(slice, map(operator.mul, slot_counts, [_SLOT_SIZE]))
    tables: Any = map(operator.getitem, map(getattr, [header], ["table"]), ranges)
    words: Any = memoryview(next(tables)).cast("n")  # type: ignore[call-overload]
    pointers, hashes = words[::2], words[1::2]
    slots = list(itertools.compress(itertools.count(), pointers))
    if len(slots) > len(original):
        slots.sort(key=lambda index: hashes[index] == _DELETED_HASH)
    return len(pointers), array.array("I", slots).tobytes()


def build_set(items: list[Any], slot_count: int, slot_data: bytes) -> set[Any]:
    """Fill the used slots with placeholders, and then replace each with its item.

    `slot_data` has the slots of `items`, then those of deleted entries. An item takes the slot of
    the only deleted entry that it collides with.
    """
    slots = dict.fromkeys(array.array("I", slot_data))
    # A set that is built from a dict of this length has `slot_count` slots.
    length = max(slot_count // 4, _MIN_RESIZING_LENGTH) if slot_count > _MIN_SLOT_COUNT else 0
    free_slots = itertools.filterfalse(slots.__contains__, range(slot_count))
    padding = itertools.islice(free_slots, max(0, length - len(slots)))
    placeholders = [_PLACEHOLDER_OFFSET + index for index in itertools.chain(slots, padding)]
    result: set[Any] = set(dict.fromkeys(placeholders[:length]))
    result.update(placeholders[length:])
    for item, placeholder in zip(items, placeholders, strict=False):
        result.discard(placeholder)
        result.add(item)
    for placeholder in placeholders[len(items) :]:
        result.discard(placeholder)
    return result if len(result) == len(items) else set(items)  # An item may equal a placeholder.


def _has_portable_hashes(items: list[Any]) -> bool:
    item_types = set(map(type, items))
    if item_types == {tuple}:
        return _has_portable_hashes(list(itertools.chain.from_iterable(items)))
    return all(map(_is_number_type, item_types)) and all(map(operator.eq, items, items))


def _is_number_type(cls: type) -> bool:
    return cls.__module__ in ("builtins", "numpy") and issubclass(cls, numbers.Number)


keep_stored_names(__name__)
