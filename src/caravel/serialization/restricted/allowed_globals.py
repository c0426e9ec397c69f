"""The functions and classes that a restricted load allows, by their package and name.

Each of `_DATA_NAMES` only builds data, whatever data it is called with. The others have guards.
"""

import datetime
import enum
import functools
import importlib
import io
import pickle
import struct
import types
import zoneinfo
from collections.abc import Callable
from typing import Any

from caravel.protocol.stored_names import DEFINING_MODULES
from caravel.serialization.pickling.columns import load_dict_items
from caravel.serialization.pickling.instances import create_object, fill_object, set_raw_attributes
from caravel.serialization.restricted.placeholders import (
    GuardedGlobal,
    get_global_value,
    refuse_value,
    require_data,
)
from caravel.serialization.restricted.reader_classes import (
    find_imported_global,
    find_token_class,
    guard_class,
)

# Of numcodecs, and their wrappers in Zarr 3. `Pickle` is omitted, since it decodes by unpickling.
_CODEC_NAMES = (
    "Adler32 AsType BZ2 Base64 BitRound Blosc CRC32 CRC32C Categorize Delta FixedScaleOffset "
    "Fletcher32 GZip JenkinsLookup3 LZ4 LZMA PackBits Quantize Shuffle VLenBytes VLenUTF8 Zlib Zstd"
)
_DATA_NAMES = {
    "_io": "BytesIO StringIO",
    "array": "array _array_reconstructor",
    "builtins": "bool bytearray bytes complex dict float frozenset int list map range set slice "
    "str tuple zip",
    "collections": "ChainMap Counter OrderedDict defaultdict deque",
    "datetime": "date datetime time timedelta timezone tzinfo",
    "decimal": "Decimal",
    "fractions": "Fraction",
    "ipaddress": "IPv4Address IPv4Interface IPv4Network IPv6Address IPv6Interface IPv6Network",
    "itertools": "starmap",
    "pathlib": "Path PosixPath PurePosixPath PureWindowsPath",
    "time": "struct_time",
    "uuid": "UUID",
    "caravel": "build_arrow_buffer build_masked_array build_memory_view build_read_only_view "
    "build_record_array build_scalar build_tensor_storage load_dates load_datetimes load_dicts "
    "load_geometry load_interleaved load_linked_column load_nan load_rows load_scalars "
    "load_storage refuse_gradient wrap_storage TaskFailure",
    "affine": "Affine",
    "cftime": "_create_datetime",
    "cloudpickle": "_make_dict_items _make_dict_keys _make_dict_values",
    "dateutil": "_ttinfo relativedelta tzlocal tzoffset tzutc",
    "geopandas": "GeoDataFrame GeoSeries GeometryArray GeometryDtype",
    "numpy": "MaskedConstant _convert_to_stringdtype_kwargs",
    "pandas": "BlockIndex BlockManager BlockPlacement DataFrame IntIndex Interval Period Series "
    "SingleBlockManager Timedelta Timestamp __nat_unpickle __pyx_unpickle_IntervalMixin "
    "__pyx_unpickle_NDArrayBacked _nat_unpickle _new_DatetimeIndex _new_Index _new_IntervalIndex "
    "_new_TimedeltaIndex _timedelta_unpickle _unpickle_block _unpickle_timestamp",
    "PIL": "IFDRational Image iTXt",
    "polars": "DataFrame Series",
    "pyarrow": "_reconstruct_record_batch _reconstruct_table binary chunked_array decimal128 "
    "decimal256 dictionary duration field large_list list_ map_ py_buffer scalar schema struct "
    "time32 time64 timestamp type_for_alias",
    "pyproj": "CRS",
    "pytz": "FixedOffset _UTC _p",
    "rasterio": "BoundingBox CRS Window",
    "rioxarray": "RasterArray RasterDataset",
    "scipy": "",
    "shapely": "_unpickle_linearring from_wkb set_precision",
    "torch": "Size _get_layout _rebuild_parameter _rebuild_tensor_v2 _rebuild_tensor_v3",
    "xarray": "DataArray DataTree Dataset Frozen IndexVariable MemoryCachedArray "
    "NumpyIndexingAdapter PandasExtensionArray PandasIndex PandasIndexingAdapter PandasMultiIndex "
    "PandasMultiIndexingAdapter Variable",
    # The `encoding` of a variable from a Zarr store has these.
    "numcodecs": _CODEC_NAMES,
    "zarr": f"{_CODEC_NAMES} BloscCodec BytesCodec Crc32cCodec GzipCodec TransposeCodec "
    "VLenBytesCodec VLenUTF8Codec ZstdCodec",
}
# So do the subclasses of these, if they are in the package of the key.
_DATA_BASE_NAMES = {
    "builtins": "BaseException",
    "caravel": "CaravelError",
    "cftime": "datetime",
    "numpy": "generic",
    "pandas": "BaseOffset ExtensionArray ExtensionDtype Index",
    "scipy": "_spbase spmatrix",
    "xarray": "CFTimeIndex",
}
_CONSTANT_TYPE_NAMES = {"builtins": "ellipsis", "pandas": "NAType", "torch": "dtype"}
_IMAGE_FORMATS = "Bmp", "Gif", "Jpeg", "Jpeg2K", "Mpo", "Png", "Ppm", "Tiff", "WebP"
_IMAGE_CLASS_NAMES = {f"PIL.{name}ImageFile" for name in _IMAGE_FORMATS}
# A pickle selects no module to import: some, such as a `__main__`, act at their import.
_IMPORTED_NAMES = {
    *_DATA_NAMES,
    *(
        "PIL.Image",
        "dateutil.relativedelta",
        "dateutil.tz",
        "numpy.ma",
        "numpy.rec",
        "scipy.sparse",
    ),
    *(f"PIL.{name}ImagePlugin" for name in _IMAGE_FORMATS),
    "zarr.codecs",
}
_MARSHAL_HEADER = struct.Struct("<cI")


def _load_plain_pickle(_function: object, data: Any) -> Any:
    class PlainUnpickler(pickle.Unpickler):
        def find_class(self, module_name: str, name: str) -> Any:
            refuse_value(f"{module_name}.{name}")

    return PlainUnpickler(io.BytesIO(data)).load()


def _load_marshalled_strings(function: Callable[[Any], Any], data: Any) -> Any:
    """`marshal` also loads code, so this first checks the type code of each item."""
    type_code, item_count = _MARSHAL_HEADER.unpack_from(data := bytes(data))
    offset, is_valid = _MARSHAL_HEADER.size, type_code in b"[("
    while is_valid and item_count:
        item_count -= 1
        if data[offset] == ord("N"):
            offset += 1
        else:
            type_code, size = _MARSHAL_HEADER.unpack_from(data, offset)
            offset, is_valid = offset + _MARSHAL_HEADER.size + size, type_code in b"su"
    return function(data) if is_valid else refuse_value("marshal.loads")


def _get_method(_function: object, owner: Any, name: Any) -> Any:
    require_data([name])
    cls = get_global_value(owner)
    if (cls, name) in ((list, "extend"), (set, "update")):
        return GuardedGlobal(name, method := getattr(cls, name), method)
    if isinstance(cls, enum.EnumType):  # As some versions of Python pickle a member.
        return cls[name]
    if (cls, name) == (zoneinfo.ZoneInfo, "_unpickle"):
        return GuardedGlobal(name, None, cls._unpickle)
    if isinstance(owner, GuardedGlobal) and (owner.name, name) == ("numpy.ndarray", "view"):
        return GuardedGlobal(name, None, _import_numpy_guards().view_array, takes_placeholders=True)
    refuse_value(f"getattr(..., {name!r:.80})")


def _get_item(_function: object, container: Any, key: Any) -> Any:
    is_column = type(container) in (list, tuple)
    return container[key] if is_column else _import_numpy_guards().get_item(container, key)


def _get_type(_function: object, value: Any, *definition: Any) -> type:
    return type(value) if value is None or value is ... else refuse_value("builtins.type")


def _view_memory(_function: object, owner: Any) -> memoryview:
    view = memoryview(owner)
    return refuse_value("a view of an array of objects") if "O" in view.format else view


def _get_builtin_type(_function: object, name: Any) -> GuardedGlobal:
    if name == "MappingProxyType":
        return GuardedGlobal(name, None, types.MappingProxyType)
    if name == "SimpleNamespace":
        cls = types.SimpleNamespace  # Its constructor could set special attributes.
        return GuardedGlobal(name, cls, lambda: cls(), has_instances=True)
    refuse_value(f"types.{name}")


def _create_method_caller(function: Callable[..., Any], name: Any, *arguments: Any) -> Any:
    if name not in ("from_epsg", "items", "keys", "values"):
        refuse_value(f"operator.methodcaller({name!r:.80})")
    return GuardedGlobal(name, None, function(name, *arguments))


def _resolve_class(_function: object, token: Any) -> Any:
    return find_token_class(token) or refuse_value(f"class {token.rsplit('-', 2)[0]}")


def get_instance_class(item: Any) -> type:
    """Return the class of which a pickle creates an empty instance."""
    if isinstance(item, GuardedGlobal) and item.has_instances:
        return item.value  # type: ignore[no-any-return]
    require_data([item])
    return item if isinstance(item, type) else refuse_value("an instance without a class")


def _create_object(_function: object, cls: Any, arguments: Any, attributes: Any) -> Any:
    require_data([arguments, attributes])
    require_plain_names(attributes)
    return create_object(get_instance_class(cls), arguments, attributes)


def _create_constant(_function: object, _name: Any, _digest: Any, _flag: Any, cls: Any) -> Any:
    return object.__new__(get_instance_class(cls))


def _reconstruct_object(function: Callable[..., Any], cls: Any, base: Any, state: Any) -> Any:
    require_data([state])
    cls = get_instance_class(cls)
    if not (base is datetime.tzinfo or (base is dict and _has_data_base(cls, "scipy"))):
        refuse_value("copyreg._reconstructor")
    return function(cls, base, state)


def _create_file_time_zone(cls: Callable[..., Any], file: Any, name: Any) -> Any:
    return cls(None, name) if file is None else refuse_value("a time zone that opens a file")


def _build_file_time_zone(function: Callable[..., Any], cls: Any, *arguments: Any) -> Any:
    """dateutil 4 pickles a `tzfile` so."""
    require_data(arguments)
    is_valid = isinstance(cls, GuardedGlobal) and cls.name == "dateutil.tzfile"
    return function(cls.value, *arguments) if is_valid else refuse_value("dateutil._unpickle")


def _build_opened_image(cls: Any, state: Any) -> Any:
    """Its constructor opens a file, and so does its `load` if it has the attribute `tile`."""
    (image := cls.__new__(cls)).__setstate__(state)
    return image


def _build_exception(function: Callable[..., Any], cls: Any, *arguments: Any) -> Any:
    require_data(arguments)
    require_plain_names(arguments[1])
    return function(get_instance_class(cls), *arguments)


def _set_column_state(function: Callable[..., None], column: Any, state: Any) -> None:
    if type(column).__name__ != "GeometryArray":
        refuse_value(f"a change of an existing {type(column).__name__}")
    require_plain_names(state[0])
    function(column, state)


def _restore_arrow_array(function: Callable[..., Any], data: Any) -> Any:
    (array := function(data)).validate(full=True)
    return array


def require_plain_names(attributes: Any) -> None:
    """A special attribute could replace the class of an instance, or point NumPy to an address."""
    if not isinstance(attributes, dict) and hasattr(type(attributes), "items"):
        refuse_value(f"a {type(attributes).__name__} of attributes")  # Its source can still change.
    for name in attributes if isinstance(attributes, dict) else ():
        if isinstance(name, str) and name[:2] == name[-2:] == "__" and name != "__notes__":
            refuse_value(f"the attribute {name}")


def _import_numpy_guards() -> Any:
    return importlib.import_module("caravel.serialization.restricted.numpy_guards")


def _guard_numpy_call(guard_name: str, *options: Any) -> Callable[..., Any]:
    return lambda *arguments: getattr(_import_numpy_guards(), guard_name)(*options, *arguments)


def _guard_torch_call(guard_name: str) -> Callable[..., Any]:
    module_name = "caravel.serialization.restricted.torch_guards"
    return lambda *arguments: getattr(importlib.import_module(module_name), guard_name)(*arguments)


# Each guard is called with the global, and then with the pickle's arguments.
_GUARDS: dict[str, Callable[..., Any]] = {
    "_operator.getitem": _get_item,
    "_pickle.loads": _load_plain_pickle,
    "builtins.memoryview": _view_memory,
    "builtins.type": _get_type,
    "caravel.build_array": _guard_numpy_call("build_from_buffer", 1),
    "caravel.build_buffer_view": _guard_numpy_call("build_from_buffer", 2),
    "caravel.build_map_copy": _guard_numpy_call("build_from_buffer", 1),
    "caravel.build_view": _guard_numpy_call("build_from_buffer", 2),
    "caravel.fill_constant": lambda _, *arguments: set_raw_attributes(*arguments),
    "caravel.fill_object": lambda _, *arguments: fill_object(*arguments),
    "caravel.load_dict_items": lambda _, *arguments: load_dict_items(*arguments),
    "caravel.resolve_class": _resolve_class,
    "caravel.resolve_global_class": _resolve_class,
    "caravel.set_autograd_state": _guard_torch_call("set_gradient"),
    "caravel.set_column_state": _set_column_state,
    "caravel.set_raw_attributes": lambda _, *arguments: set_raw_attributes(*arguments),
    "cloudpickle._builtin_type": _get_builtin_type,
    "dateutil.tzfile": _create_file_time_zone,
    "marshal.loads": _load_marshalled_strings,
    "numpy.dtype": _guard_numpy_call("start_dtype"),
    "numpy.scalar": _guard_numpy_call("build_from_buffer", 0),
    "operator.methodcaller": _create_method_caller,
    "pyarrow._restore_array": _restore_arrow_array,
    "torch._rebuild_sparse_tensor": _guard_torch_call("build_sparse_tensor"),
}
_PLACEHOLDER_GUARDS: dict[str, Callable[..., Any]] = {
    "builtins.getattr": _get_method,
    "caravel.build_exception": _build_exception,
    "caravel.build_masked_subclass": _guard_numpy_call("build_masked_subclass"),
    "caravel.build_transposed_array": _guard_numpy_call("build_transposed_array"),
    "caravel.create_object": _create_object,
    "caravel.load_constant": _create_constant,
    "copyreg._reconstructor": _reconstruct_object,
    "dateutil._unpickle": _build_file_time_zone,
    "numpy._mareconstruct": _guard_numpy_call("start_masked_array"),
    "numpy._reconstruct": _guard_numpy_call("start_array"),
}
_OWN_NAMES = {key.removeprefix("caravel.") for key in (*_GUARDS, *_PLACEHOLDER_GUARDS)}
_OWN_NAMES.update(_DATA_NAMES["caravel"].split())
# Only guards can use these.
_ARGUMENT_CLASS_NAMES = {
    *("numpy.MaskedArray", "numpy.matrix", "numpy.ndarray", "numpy.recarray", "zoneinfo.ZoneInfo"),
}
# These return a new instance, whichever its class.
CONSTRUCTOR_NAMES = {"caravel.load_constant", "copyreg._reconstructor"}
# These change their first argument.
SETTER_NAMES = {
    *("caravel.fill_constant", "caravel.fill_object", "caravel.load_dict_items"),
    *("caravel.set_column_state", "caravel.set_raw_attributes", "extend", "update"),
}


def resolve_global(module_name: str, name: str) -> Any:
    """Return an allowed global, or its placeholder."""
    package_name = module_name.partition(".")[0]
    for imported_name in _IMPORTED_NAMES:
        if f"{module_name}.".startswith(f"{imported_name}."):
            importlib.import_module(imported_name)
    if name in _OWN_NAMES and (defining_name := DEFINING_MODULES.get(module_name, {}).get(name)):
        importlib.import_module(defining_name)
    value = find_imported_global(module_name, name)
    if type(value).__name__ == _CONSTANT_TYPE_NAMES.get(package_name):
        return value
    if callable(value) and str(value.__module__).partition(".")[0] == package_name:
        key = f"{package_name}.{name}"
        if guard := _GUARDS.get(key) or _PLACEHOLDER_GUARDS.get(key):
            call = functools.partial(guard, value)
            return GuardedGlobal(key, value, call, takes_placeholders=key in _PLACEHOLDER_GUARDS)
        if key in _IMAGE_CLASS_NAMES:
            return GuardedGlobal(key, value, build=functools.partial(_build_opened_image, value))
        if key in _ARGUMENT_CLASS_NAMES:
            return GuardedGlobal(key, value)
        if name in _DATA_NAMES.get(package_name, "").split() or _has_data_base(value, package_name):
            return value
    return guard_class(value) or refuse_value(f"{module_name}.{name}")


def _has_data_base(value: object, package_name: str) -> bool:
    base_names = _DATA_BASE_NAMES.get(package_name, "").split()
    return isinstance(value, type) and any(base.__name__ in base_names for base in value.__mro__)
