"""pandas: added attributes, nullable types, blocks under copy-on-write, options and accessors."""

import copy
import operator
import warnings
from collections.abc import Iterator
from typing import Any

from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter, OptionAccess
from caravel.serialization.adapters.pandas_blocks import FRAME_ACCESS
from caravel.serialization.context.option_helpers import Options, select_changes
from caravel.serialization.pickling.optional_attributes import is_picklable
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL

_NULLABLE_TYPE_NAMES = (
    *(f"{prefix}{size}" for prefix in ("Int", "UInt") for size in (8, 16, 32, 64)),
    *("Float32", "Float64", "Boolean"),
)
_NULLABLE_DTYPE_NAMES = frozenset(f"{name}Dtype" for name in _NULLABLE_TYPE_NAMES)
_NULLABLE_ARRAY_NAMES = frozenset({"IntegerArray", "FloatingArray", "BooleanArray"})
_BACKED_ARRAY_NAMES = frozenset({"Categorical", "DatetimeArray", "StringArray", "TimedeltaArray"})
_FRAME_FIELD_NAMES = "_attrs", "_geometry_column_name", "_sindex", "_crs"
_STABLE_CLASS_NAMES = {
    *("DataFrame", "Series", "BlockManager", "SingleBlockManager"),
    *("NumpyBlock", "ExtensionBlock", "DatetimeLikeBlock"),
    *("Index", "RangeIndex", "MultiIndex", "DatetimeIndex", "TimedeltaIndex"),
    *("CategoricalIndex", "Categorical", "CategoricalDtype"),
    *("DatetimeArray", "TimedeltaArray", "DatetimeTZDtype", "Timestamp", "Timedelta"),
    *("ArrowStringArray", "StringArray", "StringDtype", "NAType", "NaTType"),
    *("Day", "Hour", "Minute", "Second", "Week", "MonthBegin", "MonthEnd"),
    *("QuarterBegin", "QuarterEnd", "YearBegin", "YearEnd"),
    *_NULLABLE_ARRAY_NAMES,
    *_NULLABLE_DTYPE_NAMES,
}
_read_pandas_options = operator.attrgetter("_config.config._global_config")


def reduce_data_frame(frame: Any) -> Any:
    """The pickle of pandas omits an attribute that the user has added, such as `frame.sensor`."""
    attributes = {
        name: value
        for name, value in vars(frame).items()
        if name not in frame._internal_names_set
        and name not in _FRAME_FIELD_NAMES
        and not hasattr(type(frame), name)
        and (not name.startswith("_") or is_picklable(value))  # Such as a subclass's lock.
    }
    return _reduce_with_attributes(frame, attributes)


def reduce_data_frame_0_4(frame: Any) -> Any:
    attributes = {
        name: value
        for name, value in vars(frame).items()
        if not name.startswith("_") and not hasattr(type(frame), name)
    }
    return _reduce_with_attributes(frame, attributes)


def _reduce_with_attributes(frame: Any, attributes: dict[str, Any]) -> Any:
    if not attributes:
        return NotImplemented
    constructor, arguments, state, *_ = frame.__reduce_ex__(PICKLE_PROTOCOL)
    return constructor, arguments, attributes | state


def _reduce_output(pickler: Any, value: Any) -> Any:
    name = type(value).__name__
    if name in _NULLABLE_ARRAY_NAMES:
        pickler.masked_arrays.append((value._data, value._mask))
    if name in _NULLABLE_ARRAY_NAMES or name in _NULLABLE_DTYPE_NAMES:
        # Their pickles have caches. That of a dtype is filled by all tasks of the process.
        if pickler.format_version:
            state = {key: item for key, item in vars(value).items() if key != "_cache"}
            return *value.__reduce_ex__(PICKLE_PROTOCOL)[:2], state or None
        pickler.unverified_name = "a nullable pandas dtype"
    elif name in _BACKED_ARRAY_NAMES and pickler.format_version:
        # A cached function's frame outlasts its task, so any earlier read may have filled it.
        uncached_array = copy.copy(value)
        vars(uncached_array).pop("_cache", None)
        return uncached_array.__reduce_ex__(PICKLE_PROTOCOL)
    return NotImplemented


def _flatten_options(options: Options, prefix: str = "") -> Iterator[tuple[str, Any]]:
    for name, value in options.items():
        if isinstance(value, dict):
            yield from _flatten_options(value, f"{prefix}{name}.")
        else:
            yield prefix + name, value


def _write_pandas_options(pandas: Any, options: Options) -> None:
    current = dict(_flatten_options(_read_pandas_options(pandas)))
    with warnings.catch_warnings(action="ignore"):  # The client has seen the deprecations.
        for name, value in select_changes(current, dict(_flatten_options(options))).items():
            pandas.set_option(name, value)


def _has_default_options(pandas: Any, options: object) -> bool:
    config = pandas._config.config
    return all(
        root[key] == option.defval
        for name, option in config._registered_options.items()
        if not name.startswith("compute.")  # pandas sets these by the installed accelerators.
        for root, key in [config._get_root(name)]
    )


_PROGRESS_PATHS = [
    f"pandas:{owner}.progress_{name}"
    for owner in ("DataFrame", "Series", "api.typing.DataFrameGroupBy", "api.typing.SeriesGroupBy")
    for name in ("apply", "map", "aggregate", "transform")
]


ADAPTER = LibraryAdapter(
    stable_reducers={"pandas.core.generic:NDFrame": reduce_data_frame},
    stable_reducers_0_4={"pandas.core.generic:NDFrame": reduce_data_frame_0_4},
    stable_classes=_STABLE_CLASS_NAMES,
    reduce_output=_reduce_output,
    traits={
        "frame": ["NDFrame"],
        "immutable": ["NAType"],
        "indexed": ["DataFrame"],
        "constant": [
            *("BaseMultiIndexCodesEngine", "BlockPlacement", "BlockValuesRefs"),
            *("IndexEngine", "SharedEngine"),
        ],
    },
    traversable_modules=["pandas._libs.arrays", "pandas._libs.internals"],
    disposable_caches=["_cache", "_dtypes_cache", "_interleaved_dtype", "_item_cache"],
    cache_fillers={"BlockManager": lambda manager: manager.blknos},
    frames=FRAME_ACCESS,
    options={
        "pandas": OptionAccess(
            _read_pandas_options, _write_pandas_options, is_default=_has_default_options
        )
    },
    option_objects=["pandas:options"],
    option_prefixes=("pandas.options.",),
    registries={"tqdm": _PROGRESS_PATHS},
    accessor_classes=["pandas:DataFrame", "pandas:Series", "pandas:Index"],
    listed_calls=(
        r"(re)?set_option|option_context|set_eng_float_format|.*register_\w+_accessor"
        r"|describe_option|plotting\.\w+"
    ),
    allowed_globals=AllowedGlobals(
        data_names=(
            "BlockIndex BlockManager BlockPlacement DataFrame IntIndex Interval Period Series "
            "SingleBlockManager Timedelta Timestamp __nat_unpickle __pyx_unpickle_IntervalMixin "
            "__pyx_unpickle_NDArrayBacked _nat_unpickle _new_DatetimeIndex _new_Index "
            "_new_IntervalIndex _new_TimedeltaIndex _timedelta_unpickle _unpickle_block "
            "_unpickle_timestamp"
        ),
        base_names="BaseOffset ExtensionArray ExtensionDtype Index",
        constant_type_name="NAType",
    ),
)
