"""Finds the `ResourceType` of a class. Stored pickles have its name, as "package.Class"."""

import functools

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.adapters.registry import get_adapter, has_trait
from caravel.serialization.resource_types import files, pools
from caravel.serialization.resource_types.base import ResourceType
from caravel.serialization.user_classes.classes import get_package_name

_STANDARD_TYPES = files.RESOURCE_TYPES | pools.RESOURCE_TYPES


def get_resource_type(type_name: str) -> ResourceType:
    return _STANDARD_TYPES.get(type_name) or get_adapter(type_name).resource_types[type_name]


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def find_type_name(cls: type) -> str | None:
    """Return the argument of `get_resource_type`, if a worker can rebuild an instance of `cls`."""
    is_generated = str(cls.__module__).startswith(get_adapter(cls.__module__).generating_modules)
    for base in cls.__mro__ if is_generated else (cls,):
        name = f"{get_package_name(base)}.{base.__name__}"
        if name in _STANDARD_TYPES or name in get_adapter(name).resource_types:
            return name
    return None


def is_stateful_type(cls: type) -> bool:
    return has_trait(cls, "stateful")
