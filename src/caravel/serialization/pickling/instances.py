"""Copies an instance without calling its class's hooks, which have already run for the original.

Pickle calls `__new__`, `__init__`, `__setitem__`, `append` or `__setattr__`, depending on the base
class, and looks up `__setstate__` on the empty instance. Stored pickles call `create_object`,
`fill_object`, `load_interned` and `set_raw_attributes` by name.
"""

import collections
import contextlib
import copyreg
import datetime
import enum
import functools
import gc
import inspect
import types
import weakref
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.modules.locations import ModuleKind, get_module_kind
from caravel.serialization.pickling.optional_attributes import is_picklable
from caravel.serialization.user_classes.classes import is_native_class

PICKLING_METHOD_NAMES = frozenset(
    {"__reduce__", "__reduce_ex__", "__getstate__", "__setstate__"}
    | {"__getnewargs__", "__getnewargs_ex__"}
)
_LOOKUP_HOOK_NAMES = frozenset({"__getattr__", "__getattribute__"})
_OBJECT_HOOK_NAMES = _LOOKUP_HOOK_NAMES | {"__new__", "__setattr__", "__hash__"}
_CONTAINER_HOOK_NAMES = _OBJECT_HOOK_NAMES | {
    *("__init__", "__iter__", "__setitem__", "append", "extend", "items")
}
_IMMUTABLE_BASES = bytes, complex, float, int, str, tuple
_MAPPING_BASES = dict, collections.OrderedDict, collections.defaultdict
_SEQUENCE_BASES = list, set, bytearray, collections.deque
_BASES = frozenset({object, frozenset, *_IMMUTABLE_BASES, *_MAPPING_BASES, *_SEQUENCE_BASES})
_SCALAR_TYPES = frozenset({type(None), bool, bytes, float, int, str, datetime.date})
_REGISTRY_TYPES = dict, collections.OrderedDict, weakref.WeakValueDictionary
_DEFAULT_FACTORY = vars(collections.defaultdict)["default_factory"]
_ATTRIBUTELESS_BASES = collections.defaultdict, collections.Counter  # Their pickles omit those.


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _inspect_class(cls: type) -> tuple[Any, frozenset[str]]:
    """Return the native base class, and the hooks to bypass unless `cls` has its own pickle."""
    base = next(filter(is_native_class, cls.__mro__))
    is_exception = issubclass(base, BaseException) and base.__module__ == "builtins"
    names: set[str] = set()
    for item in cls.__mro__:
        if is_native_class(item):
            if not issubclass(base, item):
                return base, frozenset()
        elif item is collections.Counter or {"_fields", "_make"} <= vars(item).keys():
            names |= vars(item).keys() & _LOOKUP_HOOK_NAMES  # Their own methods are no hooks.
        else:
            names |= {name for name, value in vars(item).items() if value is not None}
    if not names.isdisjoint(PICKLING_METHOD_NAMES) or issubclass(base, BaseExceptionGroup):
        return base, frozenset()
    if is_exception:
        return base, frozenset(names & {"__init__", *_OBJECT_HOOK_NAMES})
    if base not in _BASES or base is cls:
        return base, frozenset()
    if get_module_kind(cls.__module__) is ModuleKind.INSTALLED:  # Its load may rely on the others.
        return base, frozenset(names & {"__getattr__"} if base in (object, dict) else ())
    if issubclass(cls, _ATTRIBUTELESS_BASES):
        return base, frozenset({"__init__"})
    return base, frozenset(
        names & (_OBJECT_HOOK_NAMES if base is object else _CONTAINER_HOOK_NAMES)
    )


def reduce_without_hooks(value: Any, keeps_interning: bool = False) -> Any:
    """Return `NotImplemented` if pickle's own reduction calls no hook, or is the class's choice."""
    cls: Any = type(value)
    base, hook_names = _inspect_class(cls)
    if not hook_names or cls in copyreg.dispatch_table:
        return NotImplemented
    may_be_interned = "__new__" in hook_names and hook_names.isdisjoint(_LOOKUP_HOOK_NAMES)
    if keeps_interning and may_be_interned and _is_interned(value, base):
        _, (_, *new_arguments), *remainder = value.__reduce_ex__(2)
        return (
            load_interned,
            (cls, tuple(new_arguments), _split_content(value, base)[0]),
            *remainder,
        )
    state: Any = object.__getstate__(value)
    slots = state[1] if type(state) is tuple else {}
    # Another object may refer to the dict itself, or it may be `value`.
    attributes = object.__getattribute__(value, "__dict__") if cls.__dictoffset__ else None
    if issubclass(cls, _ATTRIBUTELESS_BASES) and not _is_picklable(attributes, value):
        return NotImplemented  # Its `__init__` then creates them again.
    is_proxy = keeps_interning and "__getattribute__" in hook_names
    if is_proxy and not _is_picklable(dict(attributes or ()) | slots, value):
        return NotImplemented  # It may forward `__reduce_ex__` to its target.
    hashed_attributes = None
    if "__hash__" in hook_names:  # A set inside its attributes may hash it before they are set.
        all_attributes = dict(() if attributes is None else dict.items(attributes)) | slots
        hashed_attributes = {k: item for k, item in all_attributes.items() if _is_plain(item)}
        if len(hashed_attributes) == len(all_attributes):
            if hook_names <= {"__hash__", "__setattr__"} and not slots:
                return NotImplemented
            hashed_attributes = None
    arguments, content = _split_content(value, base)
    # A tuple would add a level of recursion for each object of a chain.
    state = attributes if content is None and not slots else (attributes, slots or None, content)
    return create_object, (cls, arguments, hashed_attributes), state, None, None, fill_object


def has_plain_instances(cls: type) -> bool:
    """Return whether the attributes of an instance are its whole state."""
    bases = cls.__mro__[:-1]
    has_own_pickle = not all(map(PICKLING_METHOD_NAMES.isdisjoint, map(vars, bases)))
    return not (has_own_pickle or any(map(is_native_class, bases)))


def _is_plain(value: Any) -> bool:
    if type(value) is tuple or type(value) is frozenset:
        return all(map(_is_plain, value))
    return type(value) in _SCALAR_TYPES or issubclass(type(value), enum.Enum)


def _is_interned(value: Any, base: Any) -> bool:
    """Return whether a registry has `value` under what pickle passes to `__new__`.

    That call then gives the reader's own object. A trial call could change the output.
    """
    if base is not object and base not in _IMMUTABLE_BASES:
        return False
    cls: Any = type(value)
    holders = [item for owner in cls.__mro__[:-1] for item in vars(owner).values()]
    if type(function := cls.__new__) is types.FunctionType:
        holders += map(function.__globals__.get, function.__code__.co_names)
        holders += gc.get_referents(*function.__closure__ or ())
    elif base is not object:
        return hasattr(function, "cache_info")
    if base is object:
        # The instances of a "Borg" class have one `__dict__`, which `__new__` assigns.
        state = object.__getattribute__(value, "__dict__") if cls.__dictoffset__ else value
        if any(item is value or item is state for item in holders):
            return True
    arguments = _split_content(value, base)[0]
    keys = [*arguments, arguments, (cls, *arguments)] if arguments else [cls, (), (cls,)]
    registries = [item for item in holders if type(item) in _REGISTRY_TYPES]
    try:
        return any(registry.get(key) is value for registry in registries for key in keys)
    except TypeError:  # A tuple has an unhashable item.
        return False


def _is_picklable(attributes: Any, owner: object) -> bool:
    if attributes is None or attributes is owner:
        return True
    return all(_is_plain(item) or is_picklable(item) for item in dict.values(attributes))


def _split_content(value: Any, base: Any) -> tuple[tuple[Any, ...], Any]:
    """Return the arguments of `base.__new__`, and the `content` of `fill_object`."""
    if base in _IMMUTABLE_BASES:
        return base.__getnewargs__(value), None
    if base is frozenset:
        return (frozenset(base.__iter__(value)),), None
    if base in _MAPPING_BASES:
        factory = _DEFAULT_FACTORY.__get__(value) if base is collections.defaultdict else None
        return (), (factory, dict(list(base.items(value))))
    if base is collections.deque:
        return (), (list(base.__iter__(value)), base.maxlen.__get__(value))
    if base in _SEQUENCE_BASES:
        return (), (base(base.__iter__(value)),)
    if base is object:
        return (), None
    fields = {name: getattr(base, name).__get__(value) for name in _list_exception_fields(base)}
    return (), {name: item for name, item in fields.items() if item is not None}


@functools.cache
def _list_exception_fields(base: type) -> list[str]:
    """Like pickle, omit the `obj` of an `AttributeError`, and the traceback, cause and context."""
    names = [name for name, _ in inspect.getmembers(base, inspect.ismemberdescriptor)]
    return ["args", *(name for name in names if name != "obj" and not name.startswith("_"))]


def load_interned(cls: Any, new_arguments: tuple[Any, ...], arguments: tuple[Any, ...]) -> Any:
    """Return the reader's own instance, unless `__new__` refuses or converts `new_arguments`."""
    base: Any = next(filter(is_native_class, cls.__mro__))
    with contextlib.suppress(Exception):
        value = cls.__new__(cls, *new_arguments)
        if type(value) is cls and _split_content(value, base)[0] == arguments:
            return value
    return base.__new__(cls, *arguments)


def create_object(cls: type, arguments: tuple[Any, ...], attributes: dict[str, Any] | None) -> Any:
    base: Any = next(filter(is_native_class, cls.__mro__))
    value = base.__new__(cls, *arguments)
    set_raw_attributes(value, attributes or {})
    return value


def fill_object(value: Any, state: Any) -> None:
    attributes, slots, content = state if type(state) is tuple else (state, None, None)
    base: Any = next(filter(is_native_class, type(value).__mro__))
    if attributes is not None:
        # The copy of a class may have a `__dict__` where the original has slots.
        slot_names = copyreg._slotnames(type(value))  # type: ignore[attr-defined]
        if type(value).__dictoffset__ and dict.keys(attributes).isdisjoint(slot_names):
            base.__setattr__(value, "__dict__", attributes)
        else:
            set_raw_attributes(value, attributes)
    set_raw_attributes(value, slots or {})
    if base in _MAPPING_BASES:
        for key, item in content[1].items():
            base.__setitem__(value, key, item)
        if base is collections.defaultdict:
            _DEFAULT_FACTORY.__set__(value, content[0])
    elif base in _SEQUENCE_BASES:
        base.__init__(value, *content)
    elif content:
        for name, item in content.items():
            getattr(base, name).__set__(value, item)


def set_raw_attributes(value: object, attributes: dict[str, Any]) -> None:
    """Call no setter but that of a slot."""
    for name, item in attributes.items():
        descriptor = next((vars(x)[name] for x in type(value).__mro__ if name in vars(x)), None)
        if type(descriptor) is types.MemberDescriptorType:
            descriptor.__set__(value, item)
        else:
            object.__getattribute__(value, "__dict__")[name] = item


keep_stored_names(__name__)
