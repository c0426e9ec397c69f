"""Keeps what an object shares although its own pickling methods copy or consume it.

Stored pickles call `set_shared_state` by name.
"""

import copyreg
import gc
from typing import Any

from caravel.serialization.modules.locations import USER_KINDS, get_module_kind

_CONTAINER_TYPES = frozenset({dict, list, set, tuple})
_MAX_COMPARED_DEPTH = 8


def reduce_custom_state(value: Any) -> Any:
    """Return `NotImplemented` unless `value` has a `__getstate__` of the user's."""
    cls: Any = type(value)
    module_name = getattr(cls.__getstate__, "__module__", None)
    if module_name is None or get_module_kind(module_name) not in USER_KINDS:
        return NotImplemented
    has_own_reduction = any(
        getattr(cls, name) is not getattr(object, name) for name in ("__reduce__", "__reduce_ex__")
    )
    if has_own_reduction or not cls.__dictoffset__ or cls in copyreg.dispatch_table:
        return NotImplemented
    constructor, arguments, state, *items = value.__reduce_ex__(2)
    attributes = object.__getattribute__(value, "__dict__")
    if type(state) is not dict or state is attributes:
        return constructor, arguments, state, *items
    if any(item is state for item in attributes.values()):
        setter = set_shared_state if hasattr(cls, "__setstate__") else None
        return constructor, arguments, state, *items, setter
    # The original stands in for its copy, so that it loads as one object with its other holders'.
    originals = {
        name: attributes[name]
        for name, item in state.items()
        if type(item) in _CONTAINER_TYPES and _is_copy(item, attributes.get(name))
    }
    return constructor, arguments, state | originals, *items


def _is_copy(first: Any, second: Any, depth: int = 0) -> bool:
    if first is second:
        return True
    if (cls := type(first)) is not type(second) or depth == _MAX_COMPARED_DEPTH:
        return False
    if cls not in _CONTAINER_TYPES or len(first) != len(second):
        return False
    if cls is set:
        return set(map(id, first)) == set(map(id, second))
    pairs = zip(*(item.items() if cls is dict else item for item in (first, second)), strict=True)
    return all(_is_copy(item, other, depth + 1) for item, other in pairs)


def set_shared_state(value: Any, state: dict[Any, Any]) -> None:
    """`state` was an attribute, so other objects may hold it. `__setstate__` may empty it."""
    items = state.copy()
    value.__setstate__(state)
    attributes = object.__getattribute__(value, "__dict__")
    if not any(item is state for item in (attributes, *gc.get_referents(attributes))):
        state.clear()
        state.update(items)
