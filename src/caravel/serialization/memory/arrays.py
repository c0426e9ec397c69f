"""Byte-stable reductions of NumPy objects. Imported only by processes that have loaded NumPy."""

import operator
from collections.abc import Callable
from typing import Any, Literal

import numpy as np

from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.memory.array_memory import Array, build_map_copy, is_writable_map
from caravel.serialization.pickling.instances import set_raw_attributes

_X87_MANTISSA_BITS = 63
_X87_VALUE_SIZE = 10
_PICKLING_METHOD_NAMES = "__reduce__", "__reduce_ex__", "__getstate__", "__setstate__"
_MASKED_ARRAY_FIELDS = frozenset(
    {"_baseclass", "_basedict", "_fill_value", "_hardmask", "_isfield", "_mask", "_optinfo"}
    | {"_sharedmask"}
)


def reduce_array(value: Any, wrap_buffer: Callable[[memoryview], object]) -> Any:
    """Return a reduction that omits writability, strides and padding, or `NotImplemented`."""
    value_type = type(value)
    if value.dtype.hasobject or not value.dtype.itemsize:
        return reduce_masked_array(value)
    if value_type is np.ndarray or value_type is np.memmap:
        if axes := list_axes_in_memory_order(value):
            build, arguments = reduce_array(value.transpose(axes), wrap_buffer)
            return build_transposed_array, (tuple(np.argsort(axes).tolist()), build, *arguments)
        order: Literal["C", "F"] = "F" if value.flags.fnc else "C"
        data = _clear_padding(np.asarray(value).ravel(order).view(np.uint8), value.dtype)
        dtype = get_dtype_code(value.dtype) or value.dtype
        build = build_map_copy if is_writable_map(value) else build_array
        return build, (wrap_buffer(data.data), dtype, order, *value.shape)
    if isinstance(value, np.generic):
        return operator.getitem, (np.asarray(value), ())
    if value_type is np.recarray:  # Its module, `numpy.rec`, may not be imported.
        return build_record_array, (np.asarray(value),)
    if value_type is np.matrix:
        return np.ndarray.view, (np.asarray(value), value_type)
    return reduce_masked_array(value)


def reduce_masked_array(value: Any) -> Any:
    """NumPy's own pickle omits the attributes of an instance, and whether its mask is hard."""
    cls: Any = type(value)
    if not issubclass(cls, np.ma.MaskedArray) or any(
        getattr(cls, name) is not getattr(np.ma.MaskedArray, name)
        for name in _PICKLING_METHOD_NAMES
    ):
        return NotImplemented
    if cls is not np.ma.MaskedArray and cls.__module__.startswith("numpy."):
        return NotImplemented
    # The public `fill_value` is a default that may not fit the dtype, such as 999999 in uint8.
    arguments = value.data, value.mask, value._fill_value, value.hardmask
    attributes = {k: item for k, item in vars(value).items() if k not in _MASKED_ARRAY_FIELDS}
    if value._optinfo:
        attributes["_optinfo"] = attributes["_basedict"] = value._optinfo
    if cls is np.ma.MaskedArray and not attributes:
        return build_masked_array, arguments
    return build_masked_subclass, (cls, *arguments), attributes, None, None, set_raw_attributes


def list_axes_in_memory_order(array: Array) -> list[int] | None:
    """Return None if C or Fortran order has them so. The order decides how NumPy rounds a sum."""
    if array.flags.forc:
        return None
    # The strides of the other axes have no effect, so those keep their positions.
    axes = [axis for axis, size in enumerate(array.shape) if size > 1 and array.strides[axis]]
    sorted_axes = sorted(axes, key=lambda axis: -abs(array.strides[axis]))
    replacements = dict(zip(axes, sorted_axes, strict=True))
    order = [replacements.get(axis, axis) for axis in range(array.ndim)]
    return None if axes == sorted_axes else order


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


def build_scalar(data: bytes, dtype_code: str) -> Any:
    return np.frombuffer(data, dtype_code)[0]


def build_array(buffer: Any, dtype: Any, order: Literal["C", "F"], *shape: int) -> Array:
    return np.ndarray(shape, dtype, buffer, 0, None, order)


def build_record_array(array: Array) -> Any:
    return array.view(np.recarray)


def build_transposed_array(
    axes: tuple[int, ...], build: Callable[..., Array], *arguments: Any
) -> Array:
    return build(*arguments).transpose(axes)


def build_masked_array(data: Array, mask: Array, fill_value: Any, is_hard_mask: bool) -> Any:
    masked_array: Any = np.ma.MaskedArray(
        data, mask if mask.ndim or not data.ndim else np.ma.nomask, hard_mask=is_hard_mask
    )
    masked_array._fill_value = fill_value
    return masked_array


def build_masked_subclass(cls: type, *arguments: Any) -> Any:
    masked_array = build_masked_array(*arguments)
    view: Any = np.ndarray.view(masked_array, cls)
    vars(view).update(vars(masked_array))
    return view


def get_dtype_code(dtype: np.dtype[Any]) -> str | None:
    """Return the string that describes `dtype` completely, if there is one."""
    is_user_defined = dtype.isbuiltin == 2
    is_extended = dtype.metadata is not None or dtype.names is not None
    if dtype.kind in "biufcmMSUO" and not (is_extended or is_user_defined):
        return dtype.str
    return None


def _clear_padding(data: Array, dtype: np.dtype[Any]) -> Array:
    """Zero the bytes of `data` that belong to no field: NumPy leaves them uninitialized."""
    if not _is_structure(dtype) and dtype.char not in "gG":
        return data
    mask = _build_value_mask(dtype)
    return data if mask.all() else (data.reshape(-1, dtype.itemsize) * mask).ravel()


def _is_structure(dtype: np.dtype[Any]) -> bool:
    """A dtype with a base type may have fields too, but all of its bytes are its value."""
    return dtype.names is not None and dtype.kind == "V"


def _build_value_mask(dtype: np.dtype[Any]) -> Array:
    """Return, for each byte of an item of `dtype`, whether it is part of the value."""
    if dtype.subdtype is not None:
        return np.resize(_build_value_mask(dtype.subdtype[0]), dtype.itemsize)
    if dtype.fields is not None and _is_structure(dtype):
        mask = np.zeros(dtype.itemsize, bool)
        for field_dtype, offset, *_ in dtype.fields.values():
            mask[offset : offset + field_dtype.itemsize] |= _build_value_mask(field_dtype)
        return mask
    if dtype.char in "gG" and dtype.isnative and np.finfo(dtype).nmant == _X87_MANTISSA_BITS:
        return np.arange(dtype.itemsize) % np.dtype("g").itemsize < _X87_VALUE_SIZE
    return np.ones(dtype.itemsize, bool)


keep_stored_names(__name__)
