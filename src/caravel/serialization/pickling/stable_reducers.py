"""Finds the byte-stable reducer of a class whose own pickles hold addresses or unused memory."""

import functools
import sys
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.adapters.interface import Reducer
from caravel.serialization.adapters.registry import get_adapter, has_trait
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind
from caravel.serialization.user_classes.classes import get_package_name

_PICKLING_METHOD_NAMES = "__reduce__", "__reduce_ex__", "__setstate__"


def _reduce_array_subclass(array: Any) -> Any:
    """NumPy's own pickle omits the attributes of an instance, such as a `nodata` value."""
    attributes = getattr(array, "__dict__", None) or None
    if attributes is None and array.flags.forc:  # Otherwise that pickle omits the order of axes.
        return NotImplemented
    array_class = sys.modules["numpy"].ndarray
    arguments = array_class.view(array, array_class), type(array)
    return array_class.view, arguments, attributes, None, None, set_attributes


def set_attributes(value: object, attributes: dict[str, Any]) -> None:
    vars(value).update(attributes)


def _reduce_array_subclass_0_4(array: Any) -> Any:
    return _reduce_array_subclass(array) if getattr(array, "__dict__", None) else NotImplemented


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def find_stable_reducer(cls: type, is_release_0_4: bool = False) -> Reducer | None:
    """A subclass from another package may pickle differently, so it gets none."""
    package_name = get_package_name(cls)
    array_class = getattr(sys.modules.get("numpy"), "ndarray", None)
    if array_class in cls.__mro__ and package_name != "numpy":
        if not _has_methods_of(cls, array_class, _PICKLING_METHOD_NAMES):
            return None
        return _reduce_array_subclass_0_4 if is_release_0_4 else _reduce_array_subclass
    is_user_frame = (
        not is_release_0_4
        and has_trait(cls, "frame")
        and get_module_kind(cls.__module__) in USER_KINDS
    )
    for base in cls.__mro__:
        adapter = get_adapter(base.__module__)
        reducers = adapter.stable_reducers_0_4 if is_release_0_4 else adapter.stable_reducers
        if (reducer := reducers.get(f"{base.__module__}:{base.__name__}")) and (
            get_package_name(base) == package_name
            or (
                is_user_frame
                and _has_methods_of(cls, base, ("__getstate__", *_PICKLING_METHOD_NAMES))
            )
        ):
            return reducer
    return None


def _has_methods_of(cls: type, base: object, names: tuple[str, ...]) -> bool:
    return all(getattr(cls, name, None) is getattr(base, name, None) for name in names)


keep_stored_names(__name__)
