"""Stores the edges of an all-to-all exchange once: its readers share a row, as do its inputs."""

import itertools
import operator
from array import array
from collections.abc import Sequence

from caravel.protocol.limits import MAX_NARROW_DEGREE
from caravel.protocol.plan import Plan, unpack_indices

Bounds = tuple[Sequence[int], Sequence[int]]
"""By task index, the start and the stop of its row."""


def share_rows(rows: Sequence[Sequence[int]]) -> tuple[Sequence[Sequence[int]], list[int]]:
    """Return `rows` with each repeat of a wide row emptied, and the owners of `Plan`, if any."""
    if max(map(len, rows), default=0) <= MAX_NARROW_DEGREE:
        return rows, []
    first_indices: dict[bytes, int] = {}
    owner_indices = [
        first_indices.setdefault(array("I", row).tobytes(), index)
        if len(row) > MAX_NARROW_DEGREE
        else index
        for index, row in enumerate(rows)
    ]
    if owner_indices == list(range(len(rows))):
        return rows, []
    owned_rows = [row if owner_indices[index] == index else () for index, row in enumerate(rows)]
    return owned_rows, owner_indices


def get_input_bounds(plan: Plan) -> Bounds:
    return _get_bounds(plan.input_offsets, plan.input_owner_indices)


def get_successor_bounds(plan: Plan) -> Bounds:
    return _get_bounds(plan.successor_offsets, plan.successor_owner_indices)


def _get_bounds(packed_offsets: bytes, packed_owner_indices: bytes) -> Bounds:
    offsets = unpack_indices(packed_offsets)
    starts, stops = offsets[:-1], offsets[1:]
    if not (owner_indices := unpack_indices(packed_owner_indices)):
        return starts, stops
    return (
        array("I", map(starts.__getitem__, owner_indices)),
        array("I", map(stops.__getitem__, owner_indices)),
    )


def list_lengths(bounds: Bounds) -> list[int]:
    return list(map(operator.sub, bounds[1], bounds[0]))


def count_edges(plan: Plan) -> int:
    if not plan.input_owner_indices:
        return len(plan.input_indices) // 4
    return sum(list_lengths(get_input_bounds(plan)))


def has_consistent_edges(plan: Plan) -> bool:
    """Return whether the successors are the transpose of the inputs, in time linear in the plan."""
    inputs, successors = unpack_indices(plan.input_indices), unpack_indices(plan.successor_indices)
    readers: dict[tuple[int, int], list[int]] = {}  # By the bounds of a row of inputs.
    for task_index, bounds in enumerate(zip(*get_input_bounds(plan), strict=True)):
        if bounds[0] < bounds[1]:
            readers.setdefault(bounds, []).append(task_index)
    reading_rows: list[list[tuple[int, int]]] = [[] for _ in range(plan.task_count)]
    for bounds, reader_indices in readers.items():
        row = inputs[bounds[0] : bounds[1]]
        if max(row) >= reader_indices[0] or len(set(row)) < len(row):
            return False
        for input_index in row:
            reading_rows[input_index].append(bounds)
    cases = zip(*get_successor_bounds(plan), map(tuple, reading_rows), strict=True)
    return all(
        list(successors[start:stop]) == sorted(itertools.chain(*map(readers.__getitem__, rows)))
        for start, stop, rows in set(cases)
    )
