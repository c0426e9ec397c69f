"""Applies a client's globals and class attributes to this process, and undoes that.

Stored pickles call the functions of this module by name.
"""

import contextlib
import contextvars
import copyreg
import gc
import importlib
import re
import threading
import types
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any

from caravel.serialization.adapters.names import LAZY_ATTRIBUTE_PATTERN
from caravel.serialization.adapters.registry import get_adapter
from caravel.serialization.modules.locations import (
    USER_KINDS,
    get_module_kind,
    get_namespace,
    get_registered_name,
)
from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.task_state.other_threads import list_other_threads
from caravel.serialization.user_classes.classes import is_copied_class

# Python and frameworks add these names to a class on first use.
_LAZY_NAME = re.compile(
    rf"__(annotat\w+|abstractmethods|\w*proto\w*|signature|slotnames)__$|{LAZY_ATTRIBUTE_PATTERN}"
)


class ABSENT:
    """The value of a name that is not bound."""


Owner = Any
"""A module's namespace or another dict, a class, or an object of an installed package."""


class LiveState:
    """The assignments of one load of a function."""

    def __init__(self) -> None:
        self.assignments: list[tuple[Owner, str, object]] = []
        self.namespaces: list[dict[str, Any]] = []  # Those that have exactly the client's names.
        self.cached_results: list[object] = []
        self.instances: list[object] = []  # Arguments refer to these by index.
        self.task_classes: dict[str, type] = {}  # Those that a task has defined, by token.
        self.constants: dict[str, object] = {}  # The argument of a `ConstantTable`.
        self.table: Any = None  # The `ConstantTable` of the running task.
        self.is_captured_in_task = False
        self.resources: list[tuple[Any, object]] = []  # A `RebuiltResource` or None, and its value.
        self.errors: list[Exception] = []  # Of the unavailable resources that a task has used.
        self._object_assignments: list[tuple[Owner, str, object]] = []  # No snapshot has them.
        # By `id`, an owner whose new names `undo_assignments` removes, and its earlier names.
        self._guarded_owners: dict[int, tuple[Owner, set[str]]] = {}
        self._class_bases: list[tuple[type, tuple[type, ...]]] = []
        # The globals that the task may assign. Another thread's assignment to any other one stays.
        self.stored_names: Collection[str] | None = None
        self._originals: dict[tuple[int, str], tuple[Owner, object]] = {}

    def assign_value(self, owner: Owner, name: str, value: object) -> None:
        self.assignments.append((owner, name, value))
        if not isinstance(owner, dict | type):
            self._object_assignments.append((owner, name, value))
        self._write_value(owner, name, value)

    def has_names(self, namespace: dict[str, Any], names: Iterable[str]) -> bool:
        """Return whether this active state has assigned all those globals."""
        return all((id(namespace), name) in self._originals for name in names)

    def guard_names(self, owner: Owner) -> None:
        """`owner` is a class or an instance's dict that outlasts this state."""
        self._guarded_owners.setdefault(id(owner), (owner, _list_names(owner)))

    def guard_bases(self, cls: type) -> None:
        self._class_bases.append((cls, cls.__bases__))

    def _restore_bases(self) -> None:
        for cls, bases in self._class_bases:
            if cls.__bases__ is not bases:
                type.__setattr__(cls, "__bases__", bases)

    def get_original(self, owner: Owner, name: str) -> object:
        entry = self._originals.get((id(owner), name))
        return read_value(owner, name) if entry is None else entry[1]

    def list_originals(self) -> list[tuple[Owner, str, object]]:
        """Another thread may call this."""
        return [(owner, key[1], value) for key, (owner, value) in self._originals.copy().items()]

    def activate(self) -> None:
        if active.state is not self:
            deactivate_state()
            active.state = self
            for assignment in self.assignments:
                self._write_value(*assignment)
            for key, (owner, _) in self._guarded_owners.items():
                self._guarded_owners[key] = owner, _list_names(owner)
            return
        self._restore_bases()
        for owner, name, value in self._object_assignments:
            if [read_value(owner, name)] != [value]:
                self._write_value(owner, name, value)

    def keep_assignments(self) -> None:
        """Make the present values those to which later states return."""
        self._originals.clear()
        active.state = None

    def undo_assignments(self) -> None:
        self._restore_bases()
        for owner, names in self._guarded_owners.values():
            for name in _list_names(owner) - names:
                _write_value(owner, name, ABSENT)
        foreign_keys = self._collect_foreign_assignments()
        for key, (owner, value) in self._originals.items():
            if key not in foreign_keys:
                _write_value(owner, key[1], value)
        self._originals.clear()

    def _collect_foreign_assignments(self) -> set[tuple[int, str]]:
        if (stored_names := self.stored_names) is None:
            return set()
        values = {(id(owner), name): (owner, value) for owner, name, value in self.assignments}
        return {
            key
            for key, (owner, value) in values.items()
            if type(owner) is dict
            and key[1] not in stored_names
            and get_module_kind(get_registered_name(owner)) in USER_KINDS
            and read_value(owner, key[1]) is not value
        }

    def _write_value(self, owner: Owner, name: str, value: object) -> None:
        if not (isinstance(owner, type) and is_copied_class(owner)):
            self._originals.setdefault((id(owner), name), (owner, read_value(owner, name)))
        _write_value(owner, name, value)


class _ActiveState(threading.local):
    state: LiveState | None = None


active = _ActiveState()
scope_constants = contextvars.ContextVar[Any]("scope_constants", default=None)
# While a client loads its own arguments to compare them: the originals of `LiveState.instances`.
client_instances = contextvars.ContextVar[list[object] | None]("client_instances", default=None)
# For `run_sequential`: the native functions that the client has replaced, by module and name.
replaced_functions: dict[tuple[str, str], object] = {}
isolation_lock = threading.RLock()  # All threads share the modules.
# While a task runs in this process, the other threads that existed at its start.
excluded_threads: list[threading.Thread] = []
running_states: list[tuple[LiveState]] = []  # Of those tasks. Each tuple stands for one call.


def find_constant_table() -> Any:
    """Return the `ConstantTable` of the outputs that a client loads, or of the running task."""
    return scope_constants.get() or (active.state and active.state.table)


def get_active_state() -> LiveState:
    assert active.state is not None
    return active.state


def deactivate_state() -> None:
    if active.state is not None:
        active.state.undo_assignments()
        active.state = None


@contextlib.contextmanager
def isolate_state() -> Iterator[Callable[[], None]]:
    """Undo the state that the block activates. The block may be inside a task.

    Yield a function that adds the state to `running_states`. Call it when that state is complete.
    """
    with isolation_lock:
        outer_state, active.state = active.state, None
        outer_count, outer_states = len(excluded_threads), running_states.copy()
        running_states.clear()  # No other thread may read a partial load.
        excluded_threads.extend(list_other_threads())
        try:
            yield lambda: running_states.extend([*outer_states, (get_active_state(),)])
        finally:
            running_states.clear()
            deactivate_state()
            running_states.extend((state,) for (state,) in outer_states)
            active.state = outer_state
            del excluded_threads[outer_count:]


def _list_names(owner: Owner) -> set[str]:
    items = list((owner if isinstance(owner, dict) else vars(owner)).items())
    return {
        name
        for name, value in items
        if not (name[:1] == "_" and (_LAZY_NAME.match(name) or _is_framework_state(name, value)))
    }


def _is_framework_state(name: str, value: object) -> bool:
    return get_adapter(type(value).__module__).is_lazy_attribute(name)


def read_value(owner: Owner, name: str) -> Any:
    if not isinstance(owner, dict | type):
        return getattr(owner, name, ABSENT)
    return (owner if isinstance(owner, dict) else vars(owner)).get(name, ABSENT)


def _write_value(owner: Owner, name: str, value: object) -> None:
    if isinstance(owner, dict):
        if value is ABSENT:
            owner.pop(name, None)
        else:
            owner[name] = value
    elif read_value(owner, name) is not value:
        # The hooks of a metaclass have already run in the client.
        cls: Any = type if isinstance(owner, type) else type(owner)
        if value is ABSENT:
            cls.__delattr__(owner, name)
        else:
            cls.__setattr__(owner, name, value)


def get_class_namespace(cls: type) -> dict[str, Any]:
    """Return the dict behind `vars(cls)`, to be read only."""
    # Pickling the first instance would otherwise add `__slotnames__` to it.
    copyreg._slotnames(cls)  # type: ignore[attr-defined]
    namespace: dict[str, Any] = gc.get_referents(vars(cls))[0]
    return namespace


def resolve_namespace(module_name: str) -> dict[str, Any]:
    return get_namespace(importlib.import_module(module_name))


def resolve_global(module_name: str, name: str) -> object:
    return resolve_namespace(module_name)[name]


def resolve_original(module_name: str, name: str) -> object:
    """Return a global as it is without the client's assignment."""
    original = get_active_state().get_original(resolve_namespace(module_name), name)
    return replaced_functions.get((module_name, name), original)


def resolve_setup_value(module_name: str, name: str) -> object:
    """Return what a setup function, or else its import of that module, has created here."""
    value = setups.values.get((module_name, name), ABSENT)
    return resolve_original(module_name, name) if value is ABSENT else value


def resolve_instance(index: int) -> object:
    """Return an object that an argument shares with its function, or outside a task `index`."""
    if (instances := client_instances.get()) is not None:
        return instances[index]
    return index if active.state is None else active.state.instances[index]


def assign_global(namespace: dict[str, Any], name: str, value: object) -> None:
    get_active_state().assign_value(namespace, name, value)


def remove_other_names(owner: Owner, names: Iterable[str]) -> None:
    """Remove what this process's import or an earlier task has bound, and the client has not."""
    state = get_active_state()
    namespace = owner if isinstance(owner, dict) else get_class_namespace(owner)
    state.namespaces.append(namespace)
    for name in namespace.keys() - names:
        is_method = type(namespace[name]) is types.FunctionType and "annotate" not in name
        if is_method or not name.startswith(("__", "_sa_")):
            state.assign_value(owner, name, ABSENT)
