"""Objects that cannot be pickled, such as connections. A worker rebuilds one or refuses its use.

Stored pickles refer to `Resource`, `UnavailableValue` and the public functions by name.
"""

import contextlib
import functools
import pkgutil
import threading
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple, NoReturn

from caravel.protocol.errors import SerializationError
from caravel.serialization.modules.code_paths import ANY_ITEM
from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.resource_types.base import Settings, UncommittedWritesError
from caravel.serialization.resource_types.table import find_type_name, get_resource_type
from caravel.serialization.task_state.live_state import (
    ABSENT,
    LiveState,
    get_active_state,
    read_value,
)
from caravel.serialization.task_state.snapshot import UntrackedState

_SPECIAL_METHOD_NAMES = (
    *("getattribute", "setattr", "call", "enter", "exit", "iter", "next", "len", "bool", "eq"),
    *("getitem", "setitem", "contains", "repr", "str", "fspath", "add", "radd", "mul", "rmul"),
)


def describe_resource(value: Any) -> object:
    """Return a value that changes whenever the result of sending `value` does."""
    cls: type = type(value := unwrap_resource(value))
    type_name = find_type_name(cls)
    change = setups.describe_resource_change(value)
    return change or (type_name and _describe_state(type_name, value))


def _describe_state(type_name: str, value: object) -> Settings | str:
    try:
        return get_resource_type(type_name).read_settings(value)
    except Exception as error:
        return str(error)


class UnavailableValue(UntrackedState):
    """Stands for an object that this process lacks. Any use fails the task."""

    def __init__(self, message: str, errors: list[Exception] | None = None) -> None:
        object.__setattr__(self, "message", message)
        object.__setattr__(self, "errors", get_active_state().errors if errors is None else errors)


def _raise_unavailable_error(value: UnavailableValue, *args: object, **kwargs: object) -> NoReturn:
    error = SerializationError(object.__getattribute__(value, "message"))
    object.__getattribute__(value, "errors").append(error)  # The task may catch it.
    raise error


for _name in _SPECIAL_METHOD_NAMES:
    setattr(UnavailableValue, f"__{_name}__", _raise_unavailable_error)


class RebuiltResource:
    """One load's copy of a client's resource."""

    def __init__(self, type_name: str, settings: Settings, path: str) -> None:
        self._type_name = type_name
        self._settings = settings
        self._path = path
        self._lock = threading.Lock()
        self._errors = get_active_state().errors
        self._value: Any = None
        self._initial_state: object = None

    def resolve_value(self) -> Any:
        with self._lock:
            if self._value is None:
                try:
                    settings = {
                        name: unwrap_resource(item) for name, item in self._settings.items()
                    }
                    self._value = get_resource_type(self._type_name).create(**settings)
                except Exception as error:
                    self._value = UnavailableValue(
                        f"cannot rebuild the {self._type_name} {self._path} on this worker: "
                        f"{type(error).__name__}: {error}",
                        self._errors,  # The task's other threads have no active state.
                    )
                else:
                    self._initial_state = _describe_state(self._type_name, self._value)
        return self._value

    def is_unchanged(self) -> bool:
        """The next task must not see a session setting or a file position of the previous one."""
        if self._initial_state is None:  # After a failed use, the next task tries again.
            return not self._errors
        return _describe_state(self._type_name, self._value) == self._initial_state

    def discard_uncommitted_writes(self) -> SerializationError | None:
        """After a direct call, the client could still commit them."""
        if self._initial_state is None or not get_resource_type(self._type_name).has_transactions:
            return None
        try:
            get_resource_type(self._type_name).read_settings(self._value)
        except Exception as error:
            with contextlib.suppress(Exception):  # The task may have closed it.
                self._value.rollback()
            if type(error) is UncommittedWritesError:
                return SerializationError(
                    f"the task left an uncommitted transaction on {self._path}, which was rolled "
                    "back; commit inside the task"
                )
        return None


class LazyResource(UntrackedState):
    """A proxy whose first use creates the resource."""

    def __init__(self, resource: RebuiltResource) -> None:
        object.__setattr__(self, "resource", resource)

    def __getattribute__(self, name: str) -> Any:
        return getattr(unwrap_resource(self), name)

    def __setattr__(self, name: str, value: object) -> None:
        setattr(unwrap_resource(self), name, value)

    def __enter__(self) -> Any:
        return unwrap_resource(self).__enter__()

    def __exit__(self, *arguments: object) -> Any:
        return unwrap_resource(self).__exit__(*arguments)

    def __repr__(self) -> str:
        return repr(unwrap_resource(self))


def unwrap_resource(value: Any) -> Any:
    is_proxy = type(value) is LazyResource
    return object.__getattribute__(value, "resource").resolve_value() if is_proxy else value


def rebuild_resource(type_name: str, settings: Settings, path: str) -> object:
    resource = RebuiltResource(type_name, settings, path)
    is_lazy = get_resource_type(type_name).is_lazy
    value = LazyResource(resource) if is_lazy else resource.resolve_value()
    get_active_state().resources.append((resource, value))
    return value


def refuse_resource(message: str) -> object:
    get_active_state().resources.append((None, value := UnavailableValue(message)))
    return value


def resolve_deferred_value(module_name: str, name: str) -> object:
    """A task that only binds the readers of a deferred global does not run its setup function."""
    if (module_name, name) in setups.values:
        return setups.values[module_name, name]
    return refuse_resource(
        f"the setup function with in_client=False that assigns {name} has not run for this task; "
        f"read {name} in the task's own function, or call the task that reads it by its global name"
    )


def resolve_optional_import(name: str) -> object:
    """Import a global that no code names, and that workers may lack."""
    try:
        return pkgutil.resolve_name(name)
    except ImportError as error:
        return refuse_resource(f"{error}; install the package of {name!r} on every worker")


def guard_resources(function: Callable[..., Any], state: LiveState) -> Callable[..., Any]:
    """Return `function`, failing if a call uses an unavailable value or leaves a transaction."""
    return functools.partial(_call_with_resources, function, state) if state.resources else function


def _call_with_resources(
    function: Callable[..., Any], state: LiveState, /, *args: Any, **kwargs: Any
) -> Any:
    state.errors.clear()
    for _, value in state.resources:
        if type(value) is Resource:
            _remove_absent_entry(value)
    try:
        result = function(*args, **kwargs)
    except Exception as error:
        # Native code rejects a placeholder without calling any of its methods.
        for _, value in [] if error in state.errors else state.resources[:8]:
            if type(value) is UnavailableValue:
                error.add_note(f"A possible cause: {object.__getattribute__(value, 'message')}")
        raise
    finally:
        errors = [item.discard_uncommitted_writes() for item, _ in state.resources if item]
    for refusal in filter(None, (*state.errors, *errors)):
        raise refusal
    return result


class Resource(NamedTuple):
    """In a pickle of 0.3.0, the path of an object that the worker's import was to create."""

    owner: Any
    name: str
    steps: tuple[tuple[str, Any], ...]
    description: str
    message: str


def resolve_resource(resource: Resource, lazy_names: frozenset[str]) -> object:
    """Return what the checked top level has created, or None if the task's own code creates it."""
    state = get_active_state()
    value = _follow_steps(state.get_original(resource.owner, resource.name), resource.steps)
    if value is ABSENT or value is None:
        kind, key = resource.steps[-1] if resource.steps else ("attribute", resource.name)
        if kind != "call" and (str(key) if kind == "attribute" else ANY_ITEM) in lazy_names:
            if value is ABSENT and resource.steps:
                state.resources.append((None, resource))
            return None
    # 0.3.0 lists the settings of an object in these parentheses.
    elif resource.description == f"{type(value).__name__}()" and not isinstance(value, Iterator):
        state.resources.append((None, value))
        return value
    return refuse_resource(f"{resource.name} is from a run of Caravel 0.3; submit the run again")


def _follow_steps(value: Any, steps: tuple[tuple[str, Any], ...]) -> Any:
    try:
        for kind, key in steps:
            if kind == "call":  # The entry of a cache, whose function may have an effect.
                return ABSENT
            value = value[key] if kind == "item" else getattr(value, key)
    except Exception:
        return ABSENT
    return value


def _remove_absent_entry(resource: Resource) -> None:
    """Remove an entry, such as `CONNECTIONS[url]`, that the task will create again."""
    parent = _follow_steps(read_value(resource.owner, resource.name), resource.steps[:-1])
    kind, key = resource.steps[-1]
    if kind == "item" and isinstance(parent, dict):
        parent.pop(key, None)
    elif isinstance(parent, threading.local) or hasattr(type(parent), str(key)):
        getattr(parent, "__dict__", {}).pop(key, None)
