"""NumPy reductions. Imported only by processes that have loaded NumPy."""

import functools
import itertools
import operator
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Literal

import numpy as np

from caravel.serialization.memory import array_memory
from caravel.serialization.memory.array_memory import (
    Array,
    build_map_copy,
    build_view,
    can_be_base,
    describe_position,
    find_overlapping_ranges,
    get_bounds,
    get_layout,
    is_writable_map,
    may_overlap,
)
from caravel.serialization.memory.arrays import build_array, build_masked_array, build_scalar
from caravel.serialization.memory.frames import list_inner_arrays

_X87_MANTISSA_BITS = 63
_X87_VALUE_SIZE = 10
_MAX_PAIRWISE_ARRAY_COUNT = 128
# Views that fill less of their range than this are not worth a copy of the whole range.
_MIN_FILLED_FRACTION = 0.125


def reduce_array(
    value: Any, wrap_buffer: Callable[[memoryview], object], protects_maps: bool
) -> Any:
    """Return a reduction that omits writability, strides and padding, or `NotImplemented`."""
    value_type = type(value)
    if value.dtype.hasobject or not value.dtype.itemsize:
        return NotImplemented
    if value_type is np.ndarray or value_type is np.memmap:
        order: Literal["C", "F"] = "F" if value.flags.fnc else "C"
        data = _clear_padding(np.asarray(value).ravel(order).view(np.uint8), value.dtype)
        dtype = get_dtype_code(value.dtype) or value.dtype
        build = build_map_copy if protects_maps and is_writable_map(value) else build_array
        return build, (wrap_buffer(data.data), dtype, order, *value.shape)
    if isinstance(value, np.generic):
        return operator.getitem, (np.asarray(value), ())
    if value_type is np.recarray or value_type is np.matrix:
        return np.ndarray.view, (np.asarray(value), value_type)
    if value_type is np.ma.MaskedArray:
        # The public `fill_value` is a default that may not fit the dtype, such as 999999 in uint8.
        return build_masked_array, (value.data, value.mask, value._fill_value, value.hardmask)
    return NotImplemented


def reduce_scalar(value: np.generic) -> tuple[Any, ...] | None:
    """Return a reduction whose arguments identify an immutable scalar, or None for other ones."""
    if (code := get_dtype_code(value.dtype)) is None:
        return None
    if isinstance(value, str):
        return np.str_, (str.__str__(value),)
    if isinstance(value, bytes):
        return np.bytes_, (bytes(memoryview(value)),)
    data = _clear_padding(np.frombuffer(value.tobytes(), np.uint8), value.dtype)
    return build_scalar, (data.tobytes(), code)


def get_dtype_code(dtype: np.dtype[Any]) -> str | None:
    """Return the string that describes `dtype` completely, if there is one."""
    is_user_defined = dtype.isbuiltin == 2
    if dtype.kind in "biufcmMSUO" and dtype.metadata is None and not is_user_defined:
        return dtype.str
    return None


def _clear_padding(data: Array, dtype: np.dtype[Any]) -> Array:
    """Zero the bytes of `data` that belong to no field: NumPy leaves them uninitialized."""
    if dtype.names is None and dtype.char not in "gG":
        return data
    mask = _build_value_mask(dtype)
    return data if mask.all() else (data.reshape(-1, dtype.itemsize) * mask).ravel()


@functools.lru_cache
def _build_value_mask(dtype: np.dtype[Any]) -> Array:
    """Return, for each byte of an item of `dtype`, whether it is part of the value."""
    if dtype.subdtype is not None:
        return np.resize(_build_value_mask(dtype.subdtype[0]), dtype.itemsize)
    if dtype.fields is not None:
        mask = np.zeros(dtype.itemsize, bool)
        for field_dtype, offset, *_ in dtype.fields.values():
            mask[offset : offset + field_dtype.itemsize] |= _build_value_mask(field_dtype)
        return mask
    if dtype.char in "gG" and dtype.isnative and np.finfo(dtype).nmant == _X87_MANTISSA_BITS:
        return np.arange(dtype.itemsize) % np.dtype("g").itemsize < _X87_VALUE_SIZE
    return np.ones(dtype.itemsize, bool)


class AliasTable(array_memory.AliasTable):
    def __init__(self, arrays: Iterable[Array], frame_objects: Iterable[object]) -> None:
        super().__init__(())
        self._arrays = list(arrays)
        if groups := list(_find_overlapping_groups(self._arrays)):
            self._independent_ids = set(map(id, list_inner_arrays(frame_objects)))
        self._add_groups(groups, _find_overlapping_groups)

    def _add_group(self, group: list[Array]) -> None:
        bounds = list(map(get_bounds, group))
        start, stop = min(bounds)[0], max(item[1] for item in bounds)
        is_sparse = sum(item.nbytes for item in group) < (stop - start) * _MIN_FILLED_FRACTION
        if is_sparse or any(type(item) is not np.ndarray or item.dtype.hasobject for item in group):
            for item in group:
                self._add_read_only_array(item)
            return
        bases = (item for item in group if item.nbytes == stop - start and can_be_base(item))
        existing_base = next(bases, None)
        # A new base has zeros in its gaps, where the original may have unrelated data.
        base = np.zeros(stop - start, np.uint8) if existing_base is None else existing_base
        self._independent_ids.add(id(base))
        for item in group:
            layout = describe_position(item, start)
            if existing_base is None:
                np.ndarray(item.shape, item.dtype, base, layout[0], item.strides)[...] = item
            self._reductions[get_layout(item)] = build_view, (base, *layout)


def _find_overlapping_groups(arrays: Iterable[Any]) -> Iterator[list[Any]]:
    for group in find_overlapping_ranges(arrays):
        pairs = itertools.combinations(group, 2)
        if len(group) > _MAX_PAIRWISE_ARRAY_COUNT or any(itertools.starmap(may_overlap, pairs)):
            yield group
