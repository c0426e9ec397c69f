"""Stores the edges of an all-to-all exchange once: its readers share a row, as do its inputs."""

import operator
from array import array
from collections.abc import Iterable, Sequence

from caravel.protocol.limits import MAX_NARROW_DEGREE
from caravel.protocol.plan import Plan, unpack_indices
from caravel.protocol.time_slices import (
    iterate_in_slices,
)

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
        array("I", map(starts.__getitem__, iterate_in_slices(owner_indices))),
        array("I", map(stops.__getitem__, iterate_in_slices(owner_indices))),
    )


def iterate_lengths(bounds: Bounds) -> Iterable[int]:
    return iterate_in_slices(map(operator.sub, bounds[1], bounds[0]))


def count_edges(plan: Plan) -> int:
    """Count each edge of an edge set."""
    if not plan.input_owner_indices:
        return len(plan.input_indices) // 4
    return sum(iterate_lengths(get_input_bounds(plan)))
