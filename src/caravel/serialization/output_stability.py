"""Decides whether a recomputation of an output is known to give the same bytes.

Many objects pickle caches, counters or random IDs of the process that built them. No list of
reducers covers them all, so a worker stores each output that has an unlisted type durably.
"""

import functools
import re
from collections.abc import Iterable
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT, MIB
from caravel.serialization.classes import get_copied_class_token, get_package_name
from caravel.serialization.custom_states import omits_attributes
from caravel.serialization.modules.locations import SCRIPT_NAMES, USER_KINDS, get_module_kind
from caravel.serialization.reducers import get_global_name

_MAX_SEARCHED_BUFFER_SIZE = 1 * MIB
_STABLE_PACKAGE_NAMES = frozenset(
    {"builtins", "caravel", "numpy", "pyarrow", "shapely"}
    | {"abc", "array", "collections", "datetime", "decimal", "enum", "fractions", "ipaddress"}
    | {"pathlib", "pickle", "re", "types", "uuid", "zoneinfo"}
)
# Each instance of a masked pandas dtype is a singleton that pickles its cache, so none is listed.
_STABLE_CLASS_NAMES = {
    "pandas": {
        *("DataFrame", "Series", "BlockManager", "SingleBlockManager"),
        *("NumpyBlock", "ExtensionBlock", "DatetimeLikeBlock"),
        *("Index", "RangeIndex", "MultiIndex", "DatetimeIndex", "TimedeltaIndex"),
        *("CategoricalIndex", "Categorical", "CategoricalDtype"),
        *("DatetimeArray", "TimedeltaArray", "DatetimeTZDtype", "Timestamp", "Timedelta"),
        *("ArrowStringArray", "StringArray", "StringDtype", "NAType", "NaTType"),
        *("Day", "Hour", "Minute", "Second"),
    },
    "xarray": {
        *("DataArray", "Dataset", "Variable", "IndexVariable"),
        *("PandasIndex", "PandasIndexingAdapter"),
    },
    "scipy": {f"{name}_{kind}" for name in ("coo", "csc", "csr") for kind in ("array", "matrix")},
    "torch": {"Tensor", "Parameter", "TypedStorage", "UntypedStorage", "Size", "dtype"},
    "typing": {"Generic"},
    "functools": {"partial"},
}


class OutputStability:
    def __init__(self) -> None:
        self.is_verified = True  # Of the output that this executor has serialized last.
        self.has_globals = False  # Likewise. See `TaskOutput`.
        self._package_pattern: re.Pattern[bytes] | None = None

    def set_package_directories(self, directories: Iterable[bytes]) -> None:
        """These have the data of local packages. Other executors may have them at other paths."""
        pattern = b"|".join(map(re.escape, directories))
        self._package_pattern = re.compile(pattern) if pattern else None

    def check_objects(self, object_types: Iterable[type], definitions: Iterable[Any]) -> None:
        """`definitions` are the classes and functions in the output."""
        if not (
            all(map(_has_stable_instances, object_types))
            and all(map(_is_stable_definition, definitions))
        ):
            self.is_verified = False

    def check_segments(self, segments: list[bytes | memoryview]) -> None:
        if (pattern := self._package_pattern) and any(
            pattern.search(segment)
            for segment in segments
            if type(segment) is bytes or len(segment) <= _MAX_SEARCHED_BUFFER_SIZE
        ):
            self.is_verified = False


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _has_stable_instances(cls: type) -> bool:
    if get_module_kind(cls.__module__) in USER_KINDS or get_copied_class_token(cls):
        # Such a class's constructor may assign a timestamp, which is no part of its value.
        return not omits_attributes(cls) and all(map(_has_stable_instances, cls.__bases__))
    package_name = get_package_name(cls)
    if cls.__name__ == "MaskedArray":  # The bytes below its mask may be uninitialized.
        return False
    return (
        package_name in _STABLE_PACKAGE_NAMES
        or cls.__name__ in _STABLE_CLASS_NAMES.get(package_name, ())
        or cls.__name__ == "cython_function_or_method"  # It pickles as its name.
    )


def _is_stable_definition(definition: Any) -> bool:
    """Code that is pickled by value has a list of the imported submodules, and random IDs."""
    is_class = isinstance(definition, type)
    if is_class and not _has_stable_instances(definition):  # A column names only the class.
        return False
    if is_class and (definition.__module__ == "builtins" or get_copied_class_token(definition)):
        return True
    return get_global_name(definition) is not None and definition.__module__ not in SCRIPT_NAMES


output_stability = OutputStability()
