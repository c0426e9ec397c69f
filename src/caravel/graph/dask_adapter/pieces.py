"""The steps that cut and order the pieces of an exchange. Stored graphs call them by name."""

import contextlib
from collections.abc import Callable, Mapping, Sequence
from typing import Any


def take_pieces(chunk: Any, calls: Sequence[tuple[Callable[[Any, Any], Any], Any]]) -> list[Any]:
    if type(chunk).__name__ == "ndarray" and type(chunk).__module__ == "numpy":
        # Dask's function copies a piece, so that it does not retain its chunk. So does an output.
        with contextlib.suppress(IndexError):
            return [chunk[index] for _, index in calls]
    return [get_item(chunk, index) for get_item, index in calls]


def order_pieces(pieces: Mapping[int, Any]) -> list[Any]:
    return list(map(pieces.__getitem__, range(len(pieces))))
