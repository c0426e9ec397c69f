"""Splits and merges the partitions of a dataframe's shuffle. Stored graphs call these by name.

A small dataframe takes hundreds of microseconds to cut, pickle, load and concatenate. So the piece
of a partition that matches its `meta` is an array with the bytes of its numeric rows, and a slice
of each other column. A piece without rows is None.
"""

from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped,unused-ignore]

_PACKED_TYPE_CODES = "?bBhHiIlLqQefdFDmM"


def split_frame(
    frame: Any, meta: Any, column: str, partition_count: int, start: int, step: int, count: int
) -> list[Any]:
    """`column` has the partition of each row."""
    if not len(frame):
        return [None] * count
    if not _matches_meta(frame, meta):
        return _split_with_dask(frame, (frame[column] % partition_count - start) // step, count)
    piece_indices = (frame[column].to_numpy(np.intp) % partition_count - start) // step
    piece_indices[(piece_indices < 0) | (piece_indices > count)] = count
    order = np.argsort(piece_indices.astype(np.min_scalar_type(count)), kind="stable")
    stops = np.bincount(piece_indices, minlength=count)[:count].cumsum().tolist()
    layout, columns = _build_layout(meta), [*(item for _, item in frame.items()), frame.index]
    records, other_arrays = np.empty(len(frame), layout), []
    for position, values in enumerate(columns):
        if str(position) in layout.fields:
            records[str(position)] = values.to_numpy()
        else:
            other_arrays.append(_get_array(values).take(order))
    rows = records.view(np.uint8).reshape(len(frame), -1).take(order, axis=0)

    def cut_piece(start: int, stop: int) -> Any:
        if start == stop:
            return None
        piece = rows[start:stop]
        return (piece, *(array[start:stop] for array in other_arrays)) if other_arrays else piece

    return list(map(cut_piece, [0, *stops], stops))


def merge_frames(pieces: list[Any], meta: Any) -> Any:
    if not (pieces := [piece for piece in pieces if piece is not None]):
        return meta.copy()
    if all(map(_is_packed, pieces)):
        return _unpack_pieces(pieces, meta)
    from dask.dataframe.dispatch import concat

    frames = [_unpack_pieces([piece], meta) if _is_packed(piece) else piece for piece in pieces]
    return concat(frames, uniform=True)  # type: ignore[no-untyped-call,unused-ignore]


def _is_packed(piece: object) -> bool:
    return type(piece) in (np.ndarray, tuple)


def _matches_meta(frame: Any, meta: Any) -> bool:
    if not (type(frame) is type(meta) is pd.DataFrame) or frame.attrs:
        return False
    index, meta_index = frame.index, meta.index
    return bool(
        not any(isinstance(item, pd.MultiIndex) for item in (index, meta_index))
        and (index.dtype, index.name) == (meta_index.dtype, meta_index.name)
        and frame.columns.identical(meta.columns)
        and frame.dtypes.tolist() == meta.dtypes.tolist()
        and frame.flags == meta.flags
    )


def _split_with_dask(frame: Any, piece_indices: Any, count: int) -> list[Any]:
    from dask.dataframe.dispatch import group_split_dispatch

    if not (is_selected := (piece_indices >= 0) & (piece_indices < count)).all():
        frame, piece_indices = frame[is_selected.values], piece_indices[is_selected.values]
    groups = group_split_dispatch(frame, piece_indices, count, ignore_index=False)
    return [groups[index] if len(groups[index]) else None for index in range(count)]


def _build_layout(meta: Any) -> Any:
    """Return a dtype with a field for each numeric column, by position. The index is the last."""
    dtypes = enumerate([*meta.dtypes, meta.index.dtype])
    return np.dtype(
        [
            (str(position), dtype)
            for position, dtype in dtypes
            if isinstance(dtype, np.dtype) and dtype.char in _PACKED_TYPE_CODES
        ]
    )


def _get_array(values: Any) -> Any:
    return values.to_numpy() if isinstance(values.dtype, np.dtype) else values.array


def _unpack_pieces(pieces: list[Any], meta: Any) -> Any:
    row_pieces, *other_pieces = zip(*pieces, strict=True) if type(pieces[0]) is tuple else [pieces]
    layout, columns = _build_layout(meta), []
    records = np.concatenate(row_pieces).reshape(-1).view(layout)
    for position in range(len(meta.columns) + 1):
        if str(position) in layout.fields:
            columns.append(records[str(position)].copy())
        elif isinstance((arrays := other_pieces.pop(0))[0], np.ndarray):
            columns.append(np.concatenate(arrays))
        else:  # The name is private, but part of the documented interface of extension arrays.
            columns.append(type(arrays[0])._concat_same_type(arrays))
    index = columns.pop()
    # Without its dtype, a column of objects could become one of strings or dates.
    series = {i: pd.Series(x, dtype=x.dtype, copy=False) for i, x in enumerate(columns)}
    frame = pd.DataFrame(series, copy=False)
    frame.columns = meta.columns.copy()
    frame.index = pd.Index(index, dtype=index.dtype, name=meta.index.name, copy=False)
    frame.flags.allows_duplicate_labels = meta.flags.allows_duplicate_labels
    return frame
