"""The attributes of the user's classes. Stored pickles call these functions by name."""

import abc
import collections
import contextlib
import enum
import gc
import operator
import re
import sys
import types
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.serialization.adapters.interface import FieldAccess
from caravel.serialization.adapters.names import DERIVED_ATTRIBUTE_PATTERN
from caravel.serialization.adapters.registry import get_adapter, list_base_adapters
from caravel.serialization.modules.locations import (
    USER_KINDS,
    ModuleKind,
    get_module_kind,
    get_registered_name,
)
from caravel.serialization.pickling.reducers import CACHED_FUNCTION_TYPE
from caravel.serialization.task_state.live_state import (
    ABSENT,
    get_active_state,
    get_class_namespace,
    remove_other_names,
    resolve_namespace,
)
from caravel.serialization.user_classes.classes import (
    active_classes,
    copy_class,
    describe_class_layout,
    get_class_token,
    get_package_name,
    get_task_class_token,
    is_copied_class,
    is_native_class,
    setup_classes,
)

_NATIVE_DESCRIPTOR_TYPES = types.MemberDescriptorType, types.GetSetDescriptorType
_METHOD_PACKAGE_NAMES = frozenset({"builtins", "functools", "caravel", "abc"})
_DERIVED_NAME = re.compile(
    rf"annotat|^__(dataclass_\w+|orig_\w+|\w*proto\w*|slot\w*)__$|{DERIVED_ATTRIBUTE_PATTERN}"
)
_CONSTRUCTOR_NAMES = "__init__", "__new__"


def resolve_module_class(
    module_name: str, qualified_name: str, layout: str, copy_arguments: Any = None
) -> Any:
    """Return the class of a module that this executor has imported, as for a setup function."""
    namespace = types.SimpleNamespace(**resolve_namespace(module_name))
    try:
        cls = operator.attrgetter(qualified_name)(namespace)
    except AttributeError:
        cls = None
    if not isinstance(cls, type) or describe_class_layout(cls) != layout:
        if copy_arguments is not None:
            return copy_class(*copy_arguments)
        raise SerializationError(
            f"the top level of module {module_name!r} does not define the client's class "
            f"{qualified_name}{layout:.300} on this worker; if the file was edited after its "
            "import, restart the client"
        )
    return cls


def select_attributes(cls: type) -> dict[str, Any]:
    """Return the user's attributes of `cls`, without those that Python or a framework derives."""
    framework_name = get_package_name(type(cls))
    members = cls.__members__ if issubclass(cls, enum.Enum) else {}
    attributes = {}
    for name, value in vars(cls).items():
        package_name = get_package_name(type(value))
        if name.startswith(("_abc_", "_sa_")) or name in members:
            continue
        if name[:1] == name[-1:] == "_":
            is_selected = not _DERIVED_NAME.search(name) and (
                is_user_function(get_plain_function(value))
                or type(value) is CACHED_FUNCTION_TYPE
                or (_is_user_data(value) and not _is_framework_data(cls, name, value))
            )
        elif get_module_kind(type(value).__module__) in USER_KINDS:
            is_selected = True
        elif package_name in _METHOD_PACKAGE_NAMES:
            is_selected = type(value) not in _NATIVE_DESCRIPTOR_TYPES
        else:
            is_selected = package_name != framework_name and not hasattr(type(value), "__get__")
        if is_selected:
            attributes[name] = value
    return attributes


def _is_user_data(value: object) -> bool:
    """Return whether `value` is mutable, and of a type that no framework derives for a class."""
    cls: type = type(value)
    is_user_instance = get_module_kind(cls.__module__) in USER_KINDS and not issubclass(cls, type)
    is_container = issubclass(cls, dict | list | set | bytearray | collections.deque)
    is_data = get_package_name(cls) == "numpy" or get_adapter(cls.__module__).frames is not None
    return is_user_instance or is_container or is_data


def _is_framework_data(cls: type, name: str, value: Any) -> bool:
    """Return whether an installed metaclass owns that attribute, or has objects in it."""
    metaclasses = [item for item in type.mro(type(cls))[:-2] if _is_framework_class(item)]
    if not metaclasses:
        return False
    owners = [*metaclasses, *filter(_is_framework_class, cls.__mro__)]
    # A metaclass derives the same names for the framework's own base class.
    if any(map(is_native_class, metaclasses)) or any(name in vars(item) for item in owners):
        return True
    package_names = set(map(get_package_name, owners)) - sys.stdlib_module_names
    items = dict.values(value) if issubclass(type(value), dict) else gc.get_referents(value)
    return not package_names.isdisjoint(map(get_package_name, {type(value), *map(type, items)}))


def _is_framework_class(cls: type) -> bool:
    return cls is not abc.ABCMeta and get_module_kind(cls.__module__) is ModuleKind.INSTALLED


def list_virtual_subclasses(cls: type) -> list[type]:
    """Return the arguments of the abstract class's `register`, which has no public accessor."""
    references = sys.modules["_abc"]._get_dump(cls)[0]
    return sorted(filter(None, map(operator.call, references)), key=repr)


def collect_member_attributes(cls: type) -> dict[str, dict[str, Any]]:
    """Return the value and the user's attributes of each member, if `cls` is an enum."""
    return {
        name: {
            key: item
            for key, item in vars(member).items()
            if key == "_value_" or not key[0] == key[-1] == "_"
        }
        for name, member in (cls.__members__.items() if issubclass(cls, enum.Enum) else ())
    }


def collect_defaults(cls: type, attributes: dict[str, Any]) -> tuple[dict[str, Any], ...]:
    """Return the defaults of generated constructors, and the settings of a framework's fields."""
    constructors = {name: get_plain_function(vars(cls).get(name)) for name in _CONSTRUCTOR_NAMES}
    constructor_defaults = {
        name: (function.__defaults__, function.__kwdefaults__)
        for name, function in constructors.items()
        if function is not None and name not in attributes and not issubclass(cls, enum.Enum)
    }
    access = _find_field_access(cls)
    return constructor_defaults, access.read_settings(cls) if access else {}


def _find_field_access(cls: type) -> FieldAccess | None:
    return next((adapter.fields for adapter, _ in list_base_adapters(cls) if adapter.fields), None)


def ignore_state(value: object, state: object) -> None:
    """Loading `state` has already applied it."""


def set_class_state(cls: Any, state: tuple[Any, ...]) -> None:
    attributes, names, members, definition, defaults = state[:5]
    if definition is not None and is_copied_class(cls):
        definition[0](cls, definition[1])
    live_state = get_active_state()
    if (token := get_task_class_token(cls)) is not None:
        live_state.task_classes[token] = cls
    if (token := get_class_token(cls)) is not None:
        live_state.assign_value(active_classes, token, cls)
    is_own_class = cls in setup_classes and len(state) > 5  # The last item has the changed names.
    for name in state[5] if is_own_class else attributes:
        live_state.assign_value(cls, sys.intern(name), attributes.get(name, ABSENT))
    if is_own_class:
        live_state.namespaces.append(get_class_namespace(cls))  # Detects a task's assignment.
    else:
        remove_other_names(cls, names)
        live_state.guard_names(cls)
    live_state.guard_bases(cls)
    for member_name, member_attributes in members.items():
        for name, value in member_attributes.items():
            live_state.assign_value(vars(cls._member_map_[member_name]), name, value)
        namespace = vars(cls._member_map_[member_name])
        own_names = [name for name in namespace if name[0] == name[-1] == "_"]
        remove_other_names(namespace, [*own_names, *member_attributes])
        live_state.guard_names(namespace)
        with contextlib.suppress(TypeError):  # The value is not hashable.
            cls._value2member_map_[member_attributes["_value_"]] = cls._member_map_[member_name]
    if defaults is not None:
        _set_defaults(cls, *defaults)


def assign_class_tokens(classes: dict[str, type]) -> None:
    """Make the inputs of the function's tasks load with `classes`, by their tokens."""
    for token, cls in classes.items():
        get_active_state().assign_value(active_classes, token, cls)


def _set_defaults(
    cls: Any, constructor_defaults: dict[str, Any], field_defaults: dict[str, Any]
) -> None:
    for name, defaults in constructor_defaults.items():
        function = get_plain_function(vars(cls).get(name))
        if function and repr(defaults) != repr((function.__defaults__, function.__kwdefaults__)):
            function.__defaults__, function.__kwdefaults__ = defaults
    if field_defaults and (access := _find_field_access(cls)):
        access.write_settings(cls, field_defaults)


def get_plain_function(value: Any) -> types.FunctionType | None:
    function = value.__func__ if type(value) in (staticmethod, classmethod) else value
    return function if type(function) is types.FunctionType else None


def is_user_function(function: types.FunctionType | None) -> bool:
    module_name = function and get_registered_name(function.__globals__)
    return get_module_kind(module_name) in USER_KINDS
