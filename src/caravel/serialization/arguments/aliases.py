"""Finds the arrays of a call that share memory across arguments, or with the function's state.

Each of those is copied by itself, so a write to one would not reach the others.
"""

import itertools
from collections.abc import Mapping, Sequence
from typing import Any

from caravel.serialization.array_memory import may_overlap
from caravel.serialization.task_state.buffers import group_by_owner


def find_aliased_arrays(
    argument_arrays: Mapping[int, Sequence[Any]], global_arrays: Mapping[int, Sequence[Any]]
) -> dict[int, list[Any]]:
    """Return the writable ones, by the keys of `argument_arrays`.

    `global_arrays` is a result of `group_by_owner`.
    """
    groups = {key: group_by_owner(arrays) for key, arrays in argument_arrays.items()}
    groups_by_owner: dict[int, list[Sequence[Any]]] = {}
    for owner_id, arrays in itertools.chain.from_iterable(map(dict.items, groups.values())):
        groups_by_owner.setdefault(owner_id, [global_arrays.get(owner_id, ())]).append(arrays)
    aliased_arrays: dict[int, list[Any]] = {}
    for key, own_groups in groups.items():
        for owner_id, arrays in own_groups.items():
            others = [
                item for group in groups_by_owner[owner_id] if group is not arrays for item in group
            ]
            for array in arrays:
                if array.flags.writeable and any(may_overlap(array, item) for item in others):
                    aliased_arrays.setdefault(key, []).append(array)
    return aliased_arrays
