"""The form of a numeric array inside an output in parts. It takes a sixth of a pickle's time.

It has `ARRAY_FORMAT`, the dimension count, the dtype, the shape, padding, and the items in C order.
Imported only by processes that have such an array.
"""

import functools
import math
import re
import struct
from typing import Any

import numpy as np

from caravel.serialization.pickling.columns import MIN_OUT_OF_BAND_SIZE
from caravel.serialization.task_state.buffers import is_writable_map
from caravel.serialization.values import ARRAY_FORMAT, BUFFER_ALIGNMENT, Segments

_PREFIX = struct.Struct("<cB6s")
_UNPADDED_TYPE_CODES = "?bBhHiIlLqQefdFD"
_DTYPE_PATTERN = re.compile(rb"[<|][biufc]\d+")
_SMALL_ALIGNMENT = 16
_CACHED_LAYOUT_COUNT = 4096


def serialize_array(array: Any) -> Segments | None:
    """Return None if `array`, an exact `ndarray`, needs a pickler."""
    dtype = array.dtype
    header = _build_header(dtype.char, array.shape, array.strides) if dtype.isbuiltin == 1 else None
    if header is None or (array.base is not None and is_writable_map(array)):
        return None
    if array.nbytes < MIN_OUT_OF_BAND_SIZE:
        return [header + array.tobytes()]
    return [header, np.ascontiguousarray(array).data.cast("B")]


@functools.lru_cache(_CACHED_LAYOUT_COUNT)
def _build_header(type_code: str, shape: tuple[int, ...], strides: tuple[int, ...]) -> bytes | None:
    if type_code not in _UNPADDED_TYPE_CODES or not shape:
        return None
    dtype = np.dtype(type_code)
    min_stride = dtype.itemsize
    for length, stride in zip(reversed(shape), reversed(strides), strict=True):
        if length > 1 and 0 not in shape:
            if stride < min_stride:  # The pickler keeps another order of the axes, or an overlap.
                return None
            min_stride = stride * (length - 1) + min_stride
    header = _PREFIX.pack(ARRAY_FORMAT, len(shape), dtype.str.encode())
    header += struct.pack(f"<{len(shape)}Q", *shape)
    return header.ljust(_compute_data_offset(dtype, shape), b"\0")


def _compute_data_offset(dtype: Any, shape: tuple[int, ...]) -> int:
    is_small = math.prod(shape) * dtype.itemsize < MIN_OUT_OF_BAND_SIZE
    size = _PREFIX.size + 8 * len(shape)
    return size + -size % (_SMALL_ALIGNMENT if is_small else BUFFER_ALIGNMENT)


def load_array(data: memoryview | bytes) -> Any:
    """The array aliases `data`, or a copy of it if that is read-only."""
    shape, dtype, offset = _parse_header(bytes(data[: _PREFIX.size + 8 * data[1]]))
    is_writable = type(data) is memoryview and not data.readonly
    return np.ndarray(shape, dtype, data if is_writable else bytearray(data), offset)


@functools.lru_cache(_CACHED_LAYOUT_COUNT)
def _parse_header(header: bytes) -> tuple[tuple[int, ...], Any, int]:
    _, dimension_count, dtype_text = _PREFIX.unpack_from(header)
    if not _DTYPE_PATTERN.fullmatch(dtype_text := dtype_text.rstrip(b"\0")):
        raise ValueError(f"{dtype_text=} of a stored array is not numeric")
    dtype = np.dtype(dtype_text.decode())
    shape = struct.unpack_from(f"<{dimension_count}Q", header, _PREFIX.size)
    return shape, dtype, _compute_data_offset(dtype, shape)
