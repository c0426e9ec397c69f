"""Decides whether a recomputation of an output is known to give the same bytes.

Many objects pickle caches, counters or random IDs of the process that built them. No list of
reducers covers them all, so of an output that has an unlisted type only the arrays are recomputed.
"""

import functools
import itertools
import re
from collections.abc import Iterable
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT, MIB
from caravel.protocol.output_forms import MAX_TYPE_NAME_LENGTH
from caravel.serialization.adapters.registry import get_adapter, list_base_adapters
from caravel.serialization.modules.locations import SCRIPT_NAMES, USER_KINDS, get_module_kind
from caravel.serialization.pickling.custom_states import omits_attributes
from caravel.serialization.pickling.reducers import get_global_name
from caravel.serialization.user_classes.classes import get_copied_class_token, get_package_name

_MAX_SEARCHED_BUFFER_SIZE = 1 * MIB
_STABLE_PACKAGE_NAMES = frozenset(
    {"builtins", "caravel", "numpy"}
    | {"abc", "array", "collections", "datetime", "decimal", "enum", "fractions", "ipaddress"}
    | {"pathlib", "pickle", "re", "types", "uuid", "zoneinfo"}
)
_STABLE_CLASS_NAMES = {
    "functools": {"partial"},
    "operator": {"methodcaller"},
    "typing": {"Generic"},
}


class OutputStability:
    def __init__(self) -> None:
        # Of the output that this executor has serialized last. See `TaskOutput`.
        self.unverified_name = ""
        self.has_globals = False  # Likewise.
        # Whether the running task can reach values of a cached or a setup function. They outlast
        # it, so what they have cached depends on the executor's earlier tasks.
        self.has_persistent_values = False
        self._package_pattern: re.Pattern[bytes] | None = None

    def set_package_directories(self, directories: Iterable[bytes]) -> None:
        """These have the data of local packages. Other executors may have them at other paths."""
        pattern = b"|".join(map(re.escape, directories))
        self._package_pattern = re.compile(pattern) if pattern else None

    def check_objects(self, object_types: Iterable[type], definitions: Iterable[Any]) -> None:
        """`definitions` are the classes and functions in the output."""
        # The definitions are in the order of the pickle, so an outer object's class comes first.
        unverified_items = itertools.chain(
            itertools.filterfalse(_is_stable_definition, definitions),
            itertools.filterfalse(has_stable_instances, object_types),
        )
        if (item := next(unverified_items, None)) is not None:
            self.mark_unverified(f"{item.__module__}.{item.__qualname__}"[:MAX_TYPE_NAME_LENGTH])

    def check_source_paths(self, object_types: Iterable[type]) -> None:
        """The output has the `source` of a dataset. A raster's is often a temporary file."""
        if _has_geospatial_type(object_types):
            self.mark_unverified("the source path of a raster")

    def check_lazy_attributes(self, object_types: Iterable[type], has_masked_arrays: bool) -> None:
        """A read fills `.rio`, a column's cache, or a `fill_value`, which slices inherit."""
        if self.has_persistent_values and (has_masked_arrays or _has_geospatial_type(object_types)):
            self.mark_unverified("masked or geospatial data, beside a cached or setup function")
        if self.has_persistent_values and any(map(has_unstable_arrays, object_types)):
            # A read sorts the indices of a sparse matrix in place.
            self.mark_unverified("a sparse matrix, beside a cached or setup function")

    def mark_unverified(self, name: str) -> None:
        self.unverified_name = self.unverified_name or name

    def check_segments(self, segments: list[bytes | memoryview]) -> None:
        if (pattern := self._package_pattern) and any(
            pattern.search(segment)
            for segment in segments
            if type(segment) is bytes or len(segment) <= _MAX_SEARCHED_BUFFER_SIZE
        ):
            self.mark_unverified("a path of package data")


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def has_unstable_arrays(cls: type) -> bool:
    return any(adapter.has_unstable_arrays for adapter, _ in list_base_adapters(cls))


def _has_geospatial_type(object_types: Iterable[type]) -> bool:
    return any(get_adapter(cls.__module__).is_geospatial for cls in object_types)


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def has_stable_instances(cls: type) -> bool:
    if get_module_kind(cls.__module__) in USER_KINDS or get_copied_class_token(cls):
        # Such a class's constructor may assign a timestamp, which is no part of its value.
        return not omits_attributes(cls) and all(map(has_stable_instances, cls.__bases__))
    package_name = get_package_name(cls)
    class_names = _STABLE_CLASS_NAMES.get(package_name) or get_adapter(package_name).stable_classes
    return (
        package_name in _STABLE_PACKAGE_NAMES
        or class_names is True
        or cls.__name__ in class_names
        or cls.__name__ == "cython_function_or_method"  # It pickles as its name.
    )


def _is_stable_definition(definition: Any) -> bool:
    """Code that is pickled by value has a list of the imported submodules, and random IDs."""
    is_class = isinstance(definition, type)
    if is_class and not has_stable_instances(definition):  # A column names only the class.
        return False
    if is_class and (definition.__module__ == "builtins" or get_copied_class_token(definition)):
        return True
    return get_global_name(definition) is not None and definition.__module__ not in SCRIPT_NAMES


output_stability = OutputStability()
