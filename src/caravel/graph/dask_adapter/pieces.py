"""The steps that cut and order the pieces of an exchange. Stored graphs call them by name."""

import contextlib
import itertools
import math
import operator
import sys
from collections.abc import Callable, Sequence
from typing import Any

Bounds = tuple[int, int | None]  # Those of a slice.

_WHOLE = slice(None)


def take_pieces(chunk: Any, calls: Sequence[tuple[Callable[[Any, Any], Any], Any]]) -> list[Any]:
    if _is_plain_array(type(chunk)):
        # Dask's function copies a piece, so that it does not retain its chunk. So does an output.
        with contextlib.suppress(IndexError):
            return [chunk[index] for _, index in calls]
    return [get_item(chunk, index) for get_item, index in calls]


def list_pieces(*pieces: Any) -> list[Any]:
    return list(pieces)


def assemble_block(
    pieces: list[Any], axes: Sequence[Sequence[tuple[int, Bounds]]], concatenate: Callable[..., Any]
) -> Any:
    """Concatenate a grid. Each axis has groups of pieces: their count, and the range to keep."""
    shape = [sum(count for count, _ in groups) for groups in axes]
    ranges: list[list[slice]] = []
    for axis, groups in enumerate(axes):
        lengths = (piece.shape[axis] for piece in pieces[:: math.prod(shape[axis + 1 :])])
        ranges.append([])
        for count, (start, stop) in groups:
            offset = 0
            for length in itertools.islice(lengths, count):
                end = length if stop is None else max(stop - offset, 0)
                is_whole = start <= offset and end >= length
                ranges[-1].append(_WHOLE if is_whole else slice(max(start - offset, 0), end))
                offset += length
    if any(item is not _WHOLE for row in ranges for item in row):
        pieces = list(map(operator.getitem, pieces, itertools.product(*ranges)))
    if max(shape) == len(pieces) and all(map(_is_plain_array, set(map(type, pieces)))):
        # As Dask's function does, which takes several times as long for each piece.
        numpy, axis, block_shape = (
            sys.modules["numpy"],
            shape.index(len(pieces)),
            [*pieces[0].shape],
        )
        block_shape[axis] = sum([piece.shape[axis] for piece in pieces])
        block = numpy.empty(block_shape, pieces[0].dtype)
        return numpy.concatenate(pieces, axis, block, casting="unsafe")
    return concatenate(pieces, shape)


def _is_plain_array(cls: type) -> bool:
    return cls.__name__ == "ndarray" and cls.__module__ == "numpy"
