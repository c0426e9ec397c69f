"""Objects that cannot be pickled, such as connections. A worker uses its own equivalent.

The equivalent is what the worker's import of the module left at the same path. If that differs from
the client's object, a task that uses it fails.
"""

import contextlib
import functools
import operator
import pkgutil
import threading
import types
from typing import Any, NamedTuple, NoReturn

from caravel.protocol.errors import SerializationError
from caravel.protocol.identifiers import compute_digest
from caravel.serialization.classes import has_base_class
from caravel.serialization.modules.code_paths import ANY_ITEM
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind
from caravel.serialization.reducers import CACHED_FUNCTION_TYPE
from caravel.serialization.task_state.live_state import (
    ABSENT,
    LiveState,
    Owner,
    get_active_state,
    read_value,
)
from caravel.serialization.task_state.snapshot import UntrackedState
from caravel.serialization.task_state.state_reducers import (
    has_default_pickling,
    list_cache_entries,
)

Step = tuple[str, Any]
"""`("attribute", name)`, `("item", key)` or `("call", (args, kwargs))`."""

_IDENTIFYING_ATTRIBUTES = (
    *("name", "mode", "filename", "url", "base_url", "host", "port", "dsn"),
    *("bind.url", "engine.url", "meta.endpoint_url", "meta.region_name"),
)
_ATTRIBUTE_NAMES: dict[type, tuple[str, ...]] = {
    types.FunctionType: ("__closure__", "__defaults__", "__kwdefaults__"),
    types.CellType: ("cell_contents",),
    types.MethodType: ("__self__", "__func__"),
    functools.partial: ("func", "args", "keywords"),
    staticmethod: ("__func__",),
    classmethod: ("__func__",),
    types.SimpleNamespace: (),
    threading.local: (),
}
_SPECIAL_METHOD_NAMES = (
    *("getattribute", "setattr", "call", "enter", "exit", "iter", "next", "len", "bool", "eq"),
    *("getitem", "setitem", "contains", "repr", "str", "fspath", "add", "radd", "mul", "rmul"),
)


class Resource(NamedTuple):
    owner: Owner
    name: str
    steps: tuple[Step, ...]
    description: str
    message: str  # For a task that needs it on a worker without an equivalent.

    def get_stored_name(self) -> str:
        """Return the name that code assigns if it creates the object on first use."""
        kind, key = self.steps[-1] if self.steps else ("attribute", self.name)
        return str(key) if kind == "attribute" else ANY_ITEM


def list_children(value: Any) -> list[tuple[Step, object]] | None:
    """Return the parts of `value`, or None if it travels whole or not at all."""
    cls = type(value)
    if cls is CACHED_FUNCTION_TYPE:
        entries = list_cache_entries(value)
        results = [(("call", (args, kwargs)), result) for args, kwargs, result in entries]
        return [*results, (("attribute", "__wrapped__"), value.__wrapped__)]
    if issubclass(cls, dict):
        return [(("item", key), item) for key, item in dict.items(value)]
    if cls is list or issubclass(cls, tuple):
        return [(("item", index), item) for index, item in enumerate(value)]
    is_user_instance = get_module_kind(cls.__module__) in USER_KINDS and has_default_pickling(cls)
    if not (is_user_instance or cls in _ATTRIBUTE_NAMES or hasattr(cls, "reduce_by_value")):
        return None
    names = [*_ATTRIBUTE_NAMES.get(cls, ()), *getattr(cls, "__slots__", ())]
    names += getattr(value, "__dict__", ())
    steps = [("attribute", name) for name in names]
    return [(step, _follow_steps(value, (step,))) for step in steps]


def describe_resource(value: Any) -> str:
    """Return text that differs between objects that would behave differently, as far as known."""
    details = {
        name: item
        for name, item in getattr(value, "__dict__", {}).items()
        if type(item) in (str, bool, float) and not name.startswith("_")
    }
    for name in _IDENTIFYING_ATTRIBUTES:
        with contextlib.suppress(Exception):
            if " at 0x" not in (text := str(operator.attrgetter(name)(value))):
                details[name] = text
    if has_base_class(type(value), frozenset({("sqlite3", "Connection")})):
        with contextlib.suppress(Exception):  # It is closed, or belongs to another thread.
            details["row_factory"] = getattr(value.row_factory, "__name__", None)
            cursor = value.cursor()
            cursor.row_factory = None
            paths = [row[2] for row in cursor.execute("PRAGMA database_list")]
            details["database"] = paths[0] or compute_digest(value.serialize()).hex()
    return f"{type(value).__name__}({', '.join(f'{k}={v!r}' for k, v in sorted(details.items()))})"


class UnavailableValue(UntrackedState):
    """Stands for a resource that has no equivalent here. Any use fails the task."""

    def __init__(self, message: str) -> None:
        object.__setattr__(self, "message", message)
        object.__setattr__(self, "errors", get_active_state().errors)


def _raise_unavailable_error(value: UnavailableValue, *args: object, **kwargs: object) -> NoReturn:
    error = SerializationError(object.__getattribute__(value, "message"))
    object.__getattribute__(value, "errors").append(error)  # The task may catch it.
    raise error


for _name in _SPECIAL_METHOD_NAMES:
    setattr(UnavailableValue, f"__{_name}__", _raise_unavailable_error)

# Tasks change a resource by using it, so it is compared once. Each entry keeps its `id` in use.
_verified_resources: dict[tuple[int, str], object] = {}


def resolve_resource(resource: Resource, lazy_names: frozenset[str]) -> object:
    """Stored pickles call this by name. Tasks create the resources of `lazy_names` on first use."""
    state = get_active_state()
    value = _follow_steps(state.get_original(resource.owner, resource.name), resource.steps)
    if value is ABSENT or value is None:
        if resource.get_stored_name() not in lazy_names:
            value = UnavailableValue(resource.message)
    elif (key := (id(value), resource.description)) not in _verified_resources:
        # A task would advance a generator for the executor's later tasks.
        is_reusable = type(value) is not types.GeneratorType
        if is_reusable and describe_resource(value) == resource.description:
            _verified_resources[key] = value
        else:
            value = UnavailableValue(resource.message)
    state.resources.append((resource, value))
    return None if value is ABSENT else value


def resolve_optional_import(name: str) -> object:
    """Import a global that no code names, and that workers may lack. Stored pickles call this."""
    try:
        return pkgutil.resolve_name(name)
    except ImportError as error:
        return UnavailableValue(f"{error}; install the package of {name!r} on every worker")


def remove_absent_resources(state: LiveState) -> None:
    """Remove the entries of caches, such as `CONNECTIONS[url]`, that tasks will create again."""
    for resource, value in state.resources:
        if value is ABSENT and resource.steps:
            parent = _follow_steps(read_value(resource.owner, resource.name), resource.steps[:-1])
            kind, key = resource.steps[-1]
            if kind == "item" and isinstance(parent, dict):
                parent.pop(key, None)
            elif kind == "attribute" and (
                isinstance(parent, threading.local) or hasattr(type(parent), key)
            ):
                getattr(parent, "__dict__", {}).pop(key, None)


def check_resources(state: LiveState) -> None:
    """Raise an error if a task has used a resource that differs from the client's."""
    if state.errors:
        raise state.errors[0]
    for resource, initial_value in state.resources:
        if initial_value is ABSENT or initial_value is None:
            value = _follow_steps(read_value(resource.owner, resource.name), resource.steps)
            is_created = value is not ABSENT and value is not None
            if is_created and describe_resource(value) != resource.description:
                raise SerializationError(resource.message)


def _follow_steps(value: Any, steps: tuple[Step, ...]) -> Any:
    try:
        for kind, key in steps:
            if kind == "call":
                value = value(*key[0], **key[1])
            else:
                value = value[key] if kind == "item" else getattr(value, key)
    except Exception:
        return ABSENT
    return value
