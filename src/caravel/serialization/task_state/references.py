"""Records which of the user's code a client's pickle refers to."""

import abc
import contextlib
import copyreg
import functools
import inspect
import sys
import threading
import types
import typing
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.adapters.generated_classes import normalize_code
from caravel.serialization.modules.code_paths import GlobalPath, scan_function
from caravel.serialization.modules.locations import (
    USER_KINDS,
    ModuleKind,
    get_module_kind,
    get_namespace,
    get_registered_name,
)
from caravel.serialization.pickling.instances import reduce_without_hooks
from caravel.serialization.pickling.pickler import (
    PICKLE_PROTOCOL,
    is_class_pickled_by_value,
    reduce_class_reference,
)
from caravel.serialization.pickling.reducers import (
    get_global_name,
    is_installed,
    is_process_singleton,
    reduce_cell,
)
from caravel.serialization.randomness.generators import (
    compute_generator_key,
    is_generator,
    reduce_generator,
)
from caravel.serialization.task_state.live_state import (
    resolve_global,
    resolve_instance,
    resolve_namespace,
)
from caravel.serialization.task_state.sentinels import (
    find_sentinel_key,
    reduce_library_sentinel,
    reduce_sentinel,
)
from caravel.serialization.task_state.state_reducers import (
    Call,
    find_state_reducer,
    has_default_pickling,
    reduce_function,
    reduce_instance,
    reduce_slots,
)
from caravel.serialization.user_classes.classes import is_native_class, register_class
from caravel.serialization.values import deserialize_value, serialize_value

Root = GlobalPath | type | str
"""A global, a class, or the name of a module that a task may import."""

_PLAIN_BASE_CLASSES = frozenset({object, dict, abc.ABC, typing.Generic})


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _serialize_code(code: types.CodeType, file_name: str) -> bytes:
    """`file_name` is part of the cache key, since the equality of code ignores it."""
    return b"".join(serialize_value(normalize_code(code)))


class ReferenceCollector:
    """Pickles the user's code as references. Their state is sent with the task's function."""

    def __init__(self, instance_indices: dict[int, int] | None = None) -> None:
        """`instance_indices` has, by `id`, the objects that the task's function holds too."""
        self.roots: dict[Root, None] = {}
        self.lookups: list[tuple[dict[str, Any], str]] = []  # The bindings that the pickle assumes.
        self.instances: dict[int, object] = {}  # By `id`, the objects that compare by identity.
        self.generators: list[tuple[int, object]] = []  # Since `take_generators`, with keys.
        self.argument_type_name = ""
        self.has_code = False  # Whether the pickle has the bytecode of a function.
        self._instance_indices = instance_indices or {}

    def is_empty(self) -> bool:
        return not (self.roots or self.instances or self.generators or self.has_code)

    def take_generators(self) -> dict[int, tuple[int, object]]:
        """Return each generator after its key, by its `id`."""
        generators = {id(generator): (key, generator) for key, generator in self.generators}
        self.generators.clear()
        return generators

    def reduce_value(self, value: Any) -> Any:
        """Return a reduction, or `NotImplemented` to leave `value` to the pickler."""
        cls = type(value)
        if issubclass(cls, type):
            return self._reduce_class(value)
        if cls is types.FunctionType:
            return self._reduce_function(value)
        if cls is types.CodeType:
            return deserialize_value, (_serialize_code(value, value.co_filename),)
        if cls is types.CellType:
            return reduce_cell(value)
        if issubclass(cls, types.ModuleType):
            return self._reduce_module(value)
        if is_generator(value) and not is_process_singleton(value):
            return self._reduce_generator(value)
        if cls is object or get_module_kind(cls.__module__) in USER_KINDS:
            return self._reduce_instance(value)
        return self._reduce_library_object(value)

    def _add_root(self, root: Root) -> None:
        self.roots[root] = None

    def _reduce_class(self, cls: type) -> Any:
        if is_class_pickled_by_value(cls):
            self._add_root(cls)
            return reduce_class_reference(cls, register_class(cls))
        is_local = get_module_kind(cls.__module__) is ModuleKind.LOCAL
        if is_local or cls.__module__.partition(".")[0] not in sys.stdlib_module_names:
            self._add_root(cls if is_local else cls.__module__)
        return NotImplemented

    def _reduce_module(self, module: types.ModuleType) -> Any:
        if name := get_registered_name(get_namespace(module)):
            self._add_root(GlobalPath(name))
        return NotImplemented

    def _reduce_generator(self, generator: object) -> Any:
        key = compute_generator_key(generator, self.argument_type_name)
        self.generators.append((key, generator))
        return reduce_generator(generator, key)

    def _reduce_function(self, function: types.FunctionType) -> Any:
        if is_installed(function):
            if not function.__module__.startswith("caravel."):
                self._add_root(function.__module__)
            return NotImplemented
        return self._reduce_user_function(function)

    def _reduce_user_function(self, function: types.FunctionType) -> Any:
        if (reduction := self._reduce_global(function)) is not NotImplemented:
            return reduction
        module_name = get_registered_name(function.__globals__)
        self.has_code = True
        code_paths = scan_function(function, module_name or "")
        for root in (module_name or "", *code_paths.paths, *code_paths.imported_names):
            self._add_root(root)  # type: ignore[arg-type]
        if module_name is None:
            return NotImplemented  # cloudpickle copies the globals that it uses.
        return reduce_function(function, Call(resolve_namespace, module_name), None)

    def _reduce_global(self, value: object) -> Any:
        name = get_global_name(value)
        if name is None or get_module_kind(name[0]) not in USER_KINDS or "." in name[1]:
            return NotImplemented
        self._add_root(GlobalPath(name[0], (name[1],)))
        self.lookups.append((resolve_namespace(name[0]), name[1]))
        return resolve_global, name

    def _reduce_library_object(self, value: object) -> Any:
        reduction = self._reduce_global(value) if callable(value) else NotImplemented
        return reduce_proxy(value) if reduction is NotImplemented else reduction

    def _reduce_instance(self, value: object) -> Any:
        cls = type(value)
        if cls.__eq__ is object.__eq__ and has_default_pickling(cls):
            if (key := find_sentinel_key(value)) is not None:
                self._add_root(key[0])
                return reduce_sentinel(value, key)
            if (index := self._instance_indices.get(id(value))) is not None:
                return resolve_instance, (index,)
            self.instances[id(value)] = value
        if issubclass(cls, threading.local) and (reducer := find_state_reducer(cls)):
            return reducer(value)
        if (reduction := reduce_without_hooks(value)) is not NotImplemented:
            return reduction
        return reduce_instance(value) if self._should_bypass_hooks(cls) else NotImplemented

    def _should_bypass_hooks(self, cls: type) -> bool:
        return False


@functools.lru_cache
def is_plain_class(cls: type) -> bool:
    """Return whether an instance's state is its `__dict__`, and its items if it is a dict."""
    return (
        bool(cls.__dictoffset__)
        and has_default_pickling(cls)
        and cls not in copyreg.dispatch_table
        and all(
            not is_native_class(base) and not vars(base).get("__slots__")
            for base in set(cls.__mro__) - _PLAIN_BASE_CLASSES
        )
    )


def is_plain_user_class(cls: type) -> bool:
    return get_module_kind(cls.__module__) in USER_KINDS and is_plain_class(cls)


def reduce_proxy(value: object) -> Any:
    """Pickle would call the `__getattr__` of an empty instance, which often recurses endlessly."""
    cls: type = type(value)
    if not hasattr(cls, "__getattr__"):
        return reduce_library_sentinel(value) if is_plain_class(cls) else NotImplemented
    if is_plain_class(cls):
        return reduce_instance(value)
    has_only_slots = has_default_pickling(cls) and not any(map(is_native_class, cls.__mro__[:-1]))
    return (
        reduce_slots(value)
        if has_only_slots and cls not in copyreg.dispatch_table
        else NotImplemented
    )


def reduce_wrapper(value: Any) -> Any:
    """A library's decorator may pickle as its name, which would omit its cache."""
    cls: type = type(value)
    name = get_global_name(value) if callable(value) else None
    if name is None or get_module_kind(name[0]) not in USER_KINDS:
        return NotImplemented
    has_only_dict = not any(
        is_native_class(base) or vars(base).get("__slots__") for base in cls.__mro__[:-1]
    )
    return reduce_instance(value) if has_only_dict and is_pickled_by_name(value) else NotImplemented


def is_pickled_by_name(value: Any) -> bool:
    """Return whether the pickle of `value` only refers to the global that holds it."""
    reduction = value.__reduce_ex__(PICKLE_PROTOCOL)
    return type(reduction) is str or any(
        type(item) is str and item.startswith(f"{value.__module__}:") for item in reduction[1]
    )


def unwrap_function(value: Any) -> types.FunctionType | None:
    with contextlib.suppress(Exception):  # A proxy's attribute access may raise anything.
        value = inspect.unwrap(value)
    return value if type(value) is types.FunctionType else None
