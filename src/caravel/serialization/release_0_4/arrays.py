"""NumPy reductions. Imported only by processes that have loaded NumPy."""

import functools
import itertools
import operator
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Literal

import numpy as np

from caravel.serialization.memory.array_memory import (
    Array,
    build_map_copy,
    build_read_only_view,
    build_view,
    get_bounds,
    is_writable_map,
    may_overlap,
)
from caravel.serialization.memory.arrays import build_array, build_masked_array, build_scalar
from caravel.serialization.memory.frames import list_inner_arrays
from caravel.serialization.task_state.buffers import group_by_owner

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


class AliasTable:
    """The reductions with which the overlapping ones of `arrays` still overlap after a load.

    It identifies an array by its layout, since a reducer may create a new view at each call.
    """

    def __init__(self, arrays: Iterable[Array], frame_objects: Iterable[object]) -> None:
        self._reductions: dict[object, tuple[Any, ...]] = {}
        self._arrays = list(arrays)  # Keeps their addresses in use.
        self._independent_ids: set[int] = set()
        if groups := list(find_overlapping_groups(self._arrays)):
            self._independent_ids = set(map(id, list_inner_arrays(frame_objects)))
        for group in groups:
            members = [item for item in group if id(item) not in self._independent_ids]
            wrapped_arrays = [item for item in group if id(item) in self._independent_ids]
            if members and len(wrapped_arrays) == 1:  # No write makes pandas copy this one.
                self._independent_ids.remove(id(wrapped_arrays[0]))
                members = group
            for subgroup in find_overlapping_groups(members):
                self._add_group(subgroup)

    def __bool__(self) -> bool:
        return bool(self._reductions)

    def find_reduction(self, array: Any) -> tuple[Any, ...] | None:
        if not isinstance(array, np.ndarray) or id(array) in self._independent_ids:
            return None
        return self._reductions.get(_get_layout(array))

    def _add_read_only_array(self, array: Array) -> None:
        self._independent_ids.add(id(substitute := array.view()))
        self._reductions[_get_layout(array)] = build_read_only_view, (substitute,)

    def _add_group(self, group: list[Array]) -> None:
        bounds = list(map(get_bounds, group))
        start, stop = min(bounds)[0], max(item[1] for item in bounds)
        is_sparse = sum(item.nbytes for item in group) < (stop - start) * _MIN_FILLED_FRACTION
        if is_sparse or any(type(item) is not np.ndarray or item.dtype.hasobject for item in group):
            for item in group:
                self._add_read_only_array(item)
            return
        bases = (item for item in group if item.nbytes == stop - start and _can_be_base(item))
        existing_base = next(bases, None)
        # A new base has zeros in its gaps, where the original may have unrelated data.
        base = np.zeros(stop - start, np.uint8) if existing_base is None else existing_base
        self._independent_ids.add(id(base))
        for item in group:
            layout = _describe_layout(item, start)
            if existing_base is None:
                np.ndarray(item.shape, item.dtype, base, layout[0], item.strides)[...] = item
            self._reductions[_get_layout(item)] = build_view, (base, *layout)


def _can_be_base(array: Array) -> bool:
    is_plain = array.dtype.names is None and array.dtype.kind not in "OT"  # A copy has every byte.
    return bool(is_plain and array.flags.forc and array.flags.writeable)


def _describe_layout(view: Array, base_address: int) -> tuple[Any, ...]:
    offset = view.ctypes.data - base_address
    return offset, view.dtype, view.shape, view.strides, view.flags.writeable


def find_overlapping_groups(arrays: Iterable[Any]) -> Iterator[list[Any]]:
    """Yield the groups in which a write through one array may change another."""
    for views in group_by_owner(arrays).values():
        if len(views) < 2:
            continue
        entries = [
            (*get_bounds(item), index, item)
            for index, item in enumerate(views)
            if item.nbytes and not is_writable_map(item)
        ]
        groups: list[list[Any]] = []
        group_stop = 0
        for start, stop, _, array in sorted(entries):
            if start >= group_stop:
                groups.append([])
            groups[-1].append(array)
            group_stop = max(group_stop, stop)
        for group in groups:
            pairs = itertools.combinations(group, 2)
            if any(item.flags.writeable for item in group) and (
                len(group) > _MAX_PAIRWISE_ARRAY_COUNT or any(itertools.starmap(may_overlap, pairs))
            ):
                yield group


def _get_layout(array: Array) -> object:
    address, is_read_only = array.__array_interface__["data"]
    return type(array), address, is_read_only, array.dtype, array.shape, array.strides
