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
from caravel.serialization.adapters.interface import AllowedGlobals
from caravel.serialization.adapters.registry import (
    ALIASES,
    NO_ADAPTER,
    get_adapter,
    get_defining_adapter,
    list_base_adapters,
)
from caravel.serialization.pickling.columns import load_dict_items
from caravel.serialization.pickling.instances import create_object, fill_object, set_raw_attributes
from caravel.serialization.restricted.placeholders import (
    GuardedGlobal,
    get_global_value,
    refuse_value,
    require_data,
    require_plain_names,
)
from caravel.serialization.restricted.reader_classes import (
    find_imported_global,
    find_token_class,
    guard_class,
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
    "caravel": (
        "build_masked_array build_memory_view build_read_only_view build_record_array "
        "build_scalar load_dates load_datetimes load_dicts load_interleaved "
        "load_linked_column load_nan load_rows load_scalars TaskFailure"
    ),
    "cloudpickle": "_make_dict_items _make_dict_keys _make_dict_values",
    "numpy": "MaskedConstant _convert_to_stringdtype_kwargs",
}
_FURTHER_NAMES = {
    "builtins": AllowedGlobals(base_names="BaseException", constant_type_name="ellipsis"),
    "caravel": AllowedGlobals(base_names="CaravelError"),
    "numpy": AllowedGlobals(base_names="generic", module_names="numpy.ma numpy.rec"),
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
    libraries = (adapter.allowed_globals for adapter, _ in list_base_adapters(cls))
    is_dict = any(
        item and item.has_dict_subclasses and _has_data_base(cls, item) for item in libraries
    )
    if not (base is datetime.tzinfo or (base is dict and is_dict)):
        refuse_value("copyreg._reconstructor")
    return function(cls, base, state)


def _build_exception(function: Callable[..., Any], cls: Any, *arguments: Any) -> Any:
    require_data(arguments)
    require_plain_names(arguments[1])
    return function(get_instance_class(cls), *arguments)


def _import_numpy_guards() -> Any:
    return importlib.import_module("caravel.serialization.restricted.numpy_guards")


def _guard_numpy_call(guard_name: str, *options: Any) -> Callable[..., Any]:
    return lambda *arguments: getattr(_import_numpy_guards(), guard_name)(*options, *arguments)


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
    "caravel.set_raw_attributes": lambda _, *arguments: set_raw_attributes(*arguments),
    "cloudpickle._builtin_type": _get_builtin_type,
    "marshal.loads": _load_marshalled_strings,
    "numpy.dtype": _guard_numpy_call("start_dtype"),
    "numpy.scalar": _guard_numpy_call("build_from_buffer", 0),
    "operator.methodcaller": _create_method_caller,
}
_PLACEHOLDER_GUARDS: dict[str, Callable[..., Any]] = {
    "builtins.getattr": _get_method,
    "caravel.build_exception": _build_exception,
    "caravel.build_masked_subclass": _guard_numpy_call("build_masked_subclass"),
    "caravel.build_transposed_array": _guard_numpy_call("build_transposed_array"),
    "caravel.create_object": _create_object,
    "caravel.load_constant": _create_constant,
    "copyreg._reconstructor": _reconstruct_object,
    "numpy._mareconstruct": _guard_numpy_call("start_masked_array"),
    "numpy._reconstruct": _guard_numpy_call("start_array"),
}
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


def _find_allowed_globals(package_name: str) -> AllowedGlobals | None:
    if package_name not in _DATA_NAMES:
        return None if package_name in ALIASES else get_adapter(package_name).allowed_globals
    allowed = _FURTHER_NAMES.get(package_name, AllowedGlobals())
    return allowed._replace(data_names=_DATA_NAMES[package_name])


def resolve_global(module_name: str, name: str) -> Any:
    """Return an allowed global, or its placeholder."""
    package_name = module_name.partition(".")[0]
    key, defining_name = f"{package_name}.{name}", DEFINING_MODULES.get(module_name, {}).get(name)
    # A pickle selects no module to import: some, such as a `__main__`, act at their import.
    if allowed := _find_allowed_globals(package_name):
        for imported_name in package_name, *allowed.module_names.split():
            if f"{module_name}.".startswith(f"{imported_name}."):
                importlib.import_module(imported_name)
    entry_name, adapter = name, get_defining_adapter(defining_name or "")
    if adapter is not NO_ADAPTER:
        entry_name, allowed = key, adapter.allowed_globals
    allowed = allowed or AllowedGlobals()
    placeholder_guard = _PLACEHOLDER_GUARDS.get(key) or allowed.placeholder_guards.get(entry_name)
    guard = _GUARDS.get(key) or allowed.guards.get(entry_name) or placeholder_guard
    is_data = entry_name in allowed.data_names.split()
    if defining_name and (guard or is_data):
        importlib.import_module(defining_name)
    value = find_imported_global(module_name, name)
    if allowed.constant_type_name and type(value).__name__ == allowed.constant_type_name:
        return value
    if callable(value) and str(value.__module__).partition(".")[0] == package_name:
        if guard:
            call = functools.partial(guard, value)
            return GuardedGlobal(key, value, call, takes_placeholders=guard is placeholder_guard)
        if build := allowed.builders.get(name):
            return GuardedGlobal(key, value, build=functools.partial(build, value))
        if key in _ARGUMENT_CLASS_NAMES:
            return GuardedGlobal(key, value)
        if is_data or _has_data_base(value, allowed):
            return value
    return guard_class(value) or refuse_value(f"{module_name}.{name}")


def _has_data_base(value: object, allowed: AllowedGlobals) -> bool:
    base_names = allowed.base_names.split()
    return isinstance(value, type) and any(base.__name__ in base_names for base in value.__mro__)
