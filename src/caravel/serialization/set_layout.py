"""Finds an order of insertion with which a copy of a set iterates as the original does.

That matters only for numbers, since the hashes of other items differ between processes.
"""

import itertools
import operator
from collections.abc import Set
from typing import Any, NamedTuple

_NUMBER_TYPES = frozenset({bool, float, int})
_MAX_REPAIR_COUNT = 64
_MAX_INSERTION_COUNT = 100_000  # For all attempts after the first.


class Insertion(NamedTuple):
    items: list[Any]
    is_presized: bool  # A set that is built from a dict gets its final table at once.


def find_insertion(original: Set[Any]) -> Insertion | None:
    """Return None if the order depends on the process, or if no attempt has reproduced it."""
    expected_items = list(original)
    if len(expected_items) < 2 or not _has_portable_hashes(expected_items):
        return None
    for is_presized in (False, True):
        items = expected_items.copy()
        for _ in range(1 + min(_MAX_REPAIR_COUNT, _MAX_INSERTION_COUNT // len(items))):
            copy = set(dict.fromkeys(items) if is_presized else items)
            differences = map(operator.is_not, copy, expected_items)
            if (index := next(itertools.compress(itertools.count(), differences), None)) is None:
                return Insertion(items, is_presized)
            # The missing item has taken a slot in which it collided with another in the original.
            items.remove(expected_items[index])
            items.append(expected_items[index])
    return None


def _has_portable_hashes(items: list[Any]) -> bool:
    item_types = set(map(type, items))
    if item_types == {tuple}:
        return _has_portable_hashes(list(itertools.chain.from_iterable(items)))
    return item_types <= _NUMBER_TYPES and all(map(operator.eq, items, items))
