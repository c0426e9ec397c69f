"""Checks the calls with which a pickle could make NumPy read its bytes as object pointers."""

import functools
import math
from collections.abc import Callable
from typing import Any

import numpy as np

from caravel.serialization.restricted.placeholders import (
    IncompleteObject,
    call_global,
    get_global_value,
    refuse_value,
    require_data,
)

_DTYPE_FLAG_MASK = 0x7F  # All but that of an aligned structure.


def build_from_buffer(dtype_index: int, function: Callable[..., Any], *arguments: Any) -> Any:
    dtype = arguments[dtype_index]
    if not isinstance(dtype, str | np.dtype) or np.dtype(dtype).hasobject:
        refuse_value("an array of objects in a buffer")
    if any(isinstance(item, np.ndarray | np.void) and item.dtype.hasobject for item in arguments):
        refuse_value("a view of an array of objects")
    return function(*arguments)


def build_transposed_array(_function: object, axes: Any, build: Any, *arguments: Any) -> Any:
    require_data([axes])
    return np.ndarray.transpose(call_global(build, *arguments), axes)


def view_array(array: Any, cls: Any) -> Any:
    require_data([array])
    if (cls := get_global_value(cls)) not in (np.recarray, np.matrix):
        refuse_value("a subclass of numpy.ndarray")
    return np.ndarray.view(array, cls)


def build_masked_subclass(function: Callable[..., Any], cls: Any, *arguments: Any) -> Any:
    if get_global_value(cls) is not np.ma.MaskedArray:
        refuse_value("a subclass of numpy.ma.MaskedArray")
    return call_global(functools.partial(function, np.ma.MaskedArray), *arguments)


def start_dtype(_cls: object, code: Any, is_aligned: Any, is_copy: Any) -> IncompleteObject:
    if not (is_copy is True and (type(code) is str or code is np.record)):
        refuse_value("a change of an existing dtype")

    def build_dtype(state: Any) -> Any:
        dtype: Any = np.dtype(code, is_aligned, True)
        dtype.__setstate__(state)
        expected = _rebuild_dtype(dtype)
        has_other_flags = (dtype.flags ^ expected.flags) & _DTYPE_FLAG_MASK
        if has_other_flags or (dtype.kind, dtype.itemsize) != (expected.kind, expected.itemsize):
            refuse_value("a dtype whose size or flags contradict its type")
        return dtype

    return IncompleteObject("numpy.dtype", build_dtype)


def _rebuild_dtype(dtype: Any) -> Any:
    """Unlike `__setstate__`, the constructor validates the fields and derives the flags."""
    if dtype.subdtype is not None:
        return np.dtype(dtype.subdtype)
    if dtype.names is None:
        return np.dtype(dtype.str)
    formats, offsets = ([dtype.fields[name][index] for name in dtype.names] for index in (0, 1))
    if any(item[:2] not in zip(formats, offsets, strict=True) for item in dtype.fields.values()):
        refuse_value("a dtype with an unlisted field")
    layout: Any = {"names": dtype.names, "formats": formats, "offsets": offsets}
    layout["itemsize"] = dtype.itemsize
    structure = np.dtype(layout)
    return structure if dtype.kind == "V" else np.dtype((dtype.str, structure))


def start_array(function: Callable[..., Any], cls: Any, shape: Any, code: Any) -> IncompleteObject:
    if (cls := get_global_value(cls)) not in (np.ndarray, np.recarray, np.matrix):
        refuse_value("a subclass of numpy.ndarray")
    if (shape, code) != ((0,), b"b"):
        refuse_value("an array with uninitialized memory")

    def build_array(state: Any) -> Any:
        _, dimensions, _, _, items = state
        if type(items) is list and len(items) != math.prod(map(int, dimensions)):
            refuse_value("an array whose shape contradicts its items")
        array = function(cls, shape, code)
        array.__setstate__(state)
        return array

    return IncompleteObject("numpy.ndarray", build_array)


def start_masked_array(function: Callable[..., Any], *arguments: Any) -> IncompleteObject:
    """NumPy's own pickle of a masked array. Caravel 0.4.0 used it for the object dtype."""
    cls, base_class, shape, code = map(get_global_value, arguments)
    if (cls, base_class, shape, code) != (np.ma.MaskedArray, np.ndarray, (0,), "b"):
        refuse_value("a subclass of numpy.ma.MaskedArray")

    def build_array(state: Any) -> Any:
        if type(state[4]) is list and len(state[4]) != math.prod(map(int, state[1])):
            refuse_value("an array whose shape contradicts its items")
        array = function(cls, base_class, shape, code)
        array.__setstate__(state)
        return array

    return IncompleteObject("numpy.ma.MaskedArray", build_array)


def get_item(container: Any, key: Any) -> Any:
    """A scalar of a structured dtype is stored as the item of an array without dimensions."""
    if not (isinstance(container, np.ndarray) and key == ()):
        refuse_value("operator.getitem")
    return container[()]
