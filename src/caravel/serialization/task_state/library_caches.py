"""Empties the caches that a read fills in a dataframe, so that a read counts as no change."""

import functools
import types
from typing import Any

from caravel.serialization.adapters.registry import get_adapter, list_base_adapters
from caravel.serialization.task_state.live_state import ABSENT
from caravel.serialization.task_state.snapshot import get_instance_dict


class LibraryCaches:
    """A cache may hold an object that a task has changed, so no later task gets its entries."""

    def __init__(self) -> None:
        self.has_objects = False
        self._absent_attributes: list[tuple[dict[str, Any], str]] = []
        self._none_attributes: list[tuple[object, str]] = []
        self._tables: list[tuple[dict[Any, Any], set[Any]]] = []  # With their keys after the load.

    def add_object(self, value: Any) -> None:
        cls: type = type(value)
        if not (names := _list_cache_names(cls)):
            return
        self.has_objects, attributes = True, get_instance_dict(value)
        if fill_caches := get_adapter(cls.__module__).cache_fillers.get(cls.__name__):
            fill_caches(value)
        for name in names:
            is_native = type(getattr(cls, name, None)) is types.GetSetDescriptorType
            cache = getattr(value, name) if is_native else (attributes or {}).get(name, ABSENT)
            if type(cache) is dict:
                self._tables.append((cache, set(cache)))
            elif cache is None:
                self._none_attributes.append((value, name))
            elif cache is ABSENT and attributes is not None:
                self._absent_attributes.append((attributes, name))

    def reset_caches(self) -> None:
        for attributes, name in self._absent_attributes:
            attributes.pop(name, None)
        for value, name in self._none_attributes:
            object.__setattr__(value, name, None)
        for table, initial_keys in self._tables:
            for key in table.keys() - initial_keys:
                del table[key]


@functools.lru_cache(1024)
def _list_cache_names(cls: type) -> set[str]:
    return {name for adapter, _ in list_base_adapters(cls) for name in adapter.disposable_caches}
