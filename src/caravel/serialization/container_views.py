"""Reducers for views and weak containers, which cloudpickle detaches, empties or converts.

Stored pickles call the `build_` and `fill_` functions by name.
"""

import collections
import gc
import operator
import types
import weakref
from collections.abc import Callable
from typing import Any

from caravel.protocol.errors import SerializationError

_SCALAR_TYPES = frozenset({type(None), bool, int, float, complex, str, bytes})
_RETAINED_ITEMS_NAME = "_caravel_retained_items"


def reduce_dict_view(view: Any) -> Any:
    """Keep the view attached to its mapping."""
    (mapping,) = gc.get_referents(view)
    if type(view) is types.MappingProxyType:
        return types.MappingProxyType, (mapping,)
    return operator.methodcaller(type(view).__name__.partition("_")[2]), (mapping,)


def _reduce_partial_view(view: Any) -> Any:
    """The other half of the mapping may be impossible to send, unless it is plain data."""
    (mapping,) = gc.get_referents(view)
    hidden_items = (
        dict.values(mapping) if type(view).__name__ == "dict_keys" else dict.keys(mapping)
    )
    is_plain = _SCALAR_TYPES.issuperset(map(type, hidden_items))
    return reduce_dict_view(view) if is_plain and type(mapping) is dict else NotImplemented


def _reduce_whole_view(view: Any) -> Any:
    """Another mapping may hold more than its items, such as a connection."""
    (mapping,) = gc.get_referents(view)
    is_plain = type(mapping) in (dict, collections.OrderedDict, collections.Counter)
    return (
        reduce_dict_view(view)
        if is_plain or type(mapping) is collections.defaultdict
        else NotImplemented
    )


def _reduce_weak_container(container: Any) -> Any:
    items = list(container if type(container) is weakref.WeakSet else container.items())
    return type(container), (), items, None, None, fill_weak_container


def fill_weak_container(container: Any, items: list[Any]) -> None:
    """The objects that keep the original's items alive may not be in the pickle."""
    container.update(items)
    setattr(container, _RETAINED_ITEMS_NAME, items)


def _reduce_memory_view(view: memoryview) -> Any:
    with memoryview(view.obj) as whole_view:
        get_layout = operator.attrgetter("format", "shape", "strides", "readonly")
        is_whole = get_layout(whole_view) == get_layout(view)
    if is_whole and type(view.obj).__name__ in ("array", "bytearray", "bytes", "ndarray"):
        return memoryview, (view.obj,)
    data = view.tobytes() if view.readonly else bytearray(view)
    try:
        build_memory_view(data, view.format, view.shape)
    except (TypeError, ValueError) as error:
        raise SerializationError(
            f"cannot copy a memoryview with format={view.format!r} and shape={view.shape}: "
            f"{error}; use numpy.asarray(view) instead"
        ) from None
    return build_memory_view, (data, view.format, view.shape)


def build_memory_view(data: bytes | bytearray, item_format: Any, shape: Any) -> memoryview:
    view = memoryview(data)
    return view.cast(item_format) if len(shape) == 1 else view.cast(item_format, shape)


CONTAINER_REDUCERS: dict[type, Callable[[Any], Any]] = {
    memoryview: _reduce_memory_view,
    types.MappingProxyType: _reduce_whole_view,
    type({}.items()): _reduce_whole_view,
    type({}.keys()): _reduce_partial_view,
    type({}.values()): _reduce_partial_view,
    weakref.WeakKeyDictionary: _reduce_weak_container,
    weakref.WeakSet: _reduce_weak_container,
    weakref.WeakValueDictionary: _reduce_weak_container,
}
