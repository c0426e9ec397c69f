"""The base pickler: cloudpickle, with tokens for classes and a hook for the user's code."""

import abc
import enum
import io
import sys
import types
from collections.abc import Callable
from typing import Any, Protocol

import cloudpickle

from caravel.protocol.errors import GraphError, SerializationError
from caravel.serialization.finalization.finalizers import guard_finalizers
from caravel.serialization.modules.locations import SCRIPT_NAMES, ModuleKind, get_module_kind
from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.pickling.annotations import evaluate_annotations, get_annotations
from caravel.serialization.pickling.container_views import PARTIAL_VIEW_TYPES, reduce_partial_view
from caravel.serialization.pickling.custom_states import reduce_custom_state
from caravel.serialization.pickling.function_values import reduce_function_value
from caravel.serialization.pickling.instances import reduce_without_hooks
from caravel.serialization.pickling.lazy_calls import LAZY_CALL_TYPES, reduce_lazy_calls
from caravel.serialization.pickling.optional_attributes import cache_pickle_results
from caravel.serialization.pickling.reducers import (
    SINGLE_DISPATCH_CODE,
    extend_enum_reduction,
    get_global_name,
    is_installed,
    list_reducers,
    reduce_single_dispatch,
)
from caravel.serialization.task_state.sentinels import loaded_sentinels, reduce_loaded_sentinel
from caravel.serialization.user_classes.classes import (
    HEAP_TYPE_FLAG,
    create_empty_class,
    get_copied_class_token,
    get_task_class_token,
    resolve_class,
    resolve_global_class,
)
from caravel.serialization.user_classes.enum_classes import needs_lookup_by_name
from caravel.serialization.user_classes.task_classes import fill_task_class, load_task_class

PICKLE_PROTOCOL = 5


class Dependency:
    """Stands for another task's output in the arguments of a task."""

    __slots__ = ("output_roots",)
    output_roots: Any  # The `RootSet` of the code that the output may refer to, or None.


class CodeReferences(Protocol):
    """Reduces the user's code for a client, and records what must be sent with the pickle."""

    def reduce_value(self, value: Any) -> Any: ...


class CodePickler(cloudpickle.Pickler):  # type: ignore[misc]
    """`references` is None for a task's output, which can add no code to its run."""

    linker: Any = None  # The `OutputLinker` of a task's output.
    has_globals = False  # Whether it has copied a global of the user's with a function.

    def __init__(
        self,
        write: Callable[[bytes], object],
        references: CodeReferences | None,
        buffer_callback: Callable[[Any], object] | None = None,
    ) -> None:
        super().__init__(types.SimpleNamespace(write=write), PICKLE_PROTOCOL, buffer_callback)
        self.references = references

    def dump(self, value: Any) -> None:
        with cache_pickle_results(self.references is not None):
            super().dump(value)

    def reducer_override(self, value: Any) -> Any:
        if self.linker and (reduction := self.linker.reduce_constant(value)) is not NotImplemented:
            return reduction
        references = self.references
        if references is None:
            if id(value) in loaded_sentinels:
                return reduce_loaded_sentinel(value)
        elif (reduction := references.reduce_value(value)) is not NotImplemented:
            return reduction
        if issubclass(type(value), type):
            return self._reduce_class(value)
        if issubclass(type(value), enum.Enum) and needs_lookup_by_name(value):
            return getattr, (type(value), value._name_)
        if isinstance(value, Dependency):
            raise GraphError(
                f"{value!r} is inside a closure, a global variable, an array or a task's output, "
                "where it cannot be replaced by its value; pass it as an argument of bind()"
            )
        if type(value) in LAZY_CALL_TYPES:
            return reduce_lazy_calls(value)
        if type(value) is types.GeneratorType:
            raise SerializationError("cannot pickle 'generator' object; use a list of its items")
        # cloudpickle would silently replace a readable file with a copy of its text.
        if type(value) is io.TextIOWrapper and value not in (sys.stdout, sys.stderr):
            raise TypeError(f"cannot pickle the file object {value!r}")
        cls: type = type(value)
        for reducer in list_reducers(cls, references is None):
            if (reduction := reducer(value)) is not NotImplemented:
                return reduction
        if type(value) is not types.FunctionType:
            if type(value) in PARTIAL_VIEW_TYPES:
                return reduce_partial_view(value, self.has_pickled_dict)
            is_output = references is None or self.linker is not None
            reduction = reduce_without_hooks(value, keeps_interning=is_output)
            if reduction is NotImplemented:
                reduction = reduce_custom_state(value)
            return guard_finalizers(value, reduction, PICKLE_PROTOCOL)
        if get_global_name(value) and value.__module__ not in SCRIPT_NAMES:
            return NotImplemented
        if value.__code__ is SINGLE_DISPATCH_CODE:
            return reduce_single_dispatch(value)
        return self._reduce_function_value(value)

    def has_pickled_dict(self, mapping: object) -> bool:
        return False

    def _reduce_function_value(self, function: types.FunctionType) -> Any:
        reduction = self._dynamic_function_reduce(evaluate_annotations(function))
        if self.references is None and not self.has_globals:
            self.has_globals = _has_private_globals(function, reduction[2][1]["__globals__"])
        return reduce_function_value(function, reduction, self.linker)

    def _reduce_class(self, cls: type) -> Any:
        if (token := get_task_class_token(cls)) is None:
            if (token := get_copied_class_token(cls)) is not None:
                return reduce_class_reference(cls, token)
            if _is_importable_class(cls):
                return cloudpickle.Pickler.reducer_override(None, cls)
            if (token := self._assign_class_token(cls)) is None:
                return self._reduce_class_by_value(cls)
        constructor, arguments, content, _, _, set_content = self._reduce_class_by_value(cls)
        arguments, state = (token, constructor, arguments), (set_content, content)
        return load_task_class, arguments, state, None, None, fill_task_class

    def _reduce_class_by_value(self, cls: type) -> Any:
        return _reduce_by_value(cls)

    def _assign_class_token(self, cls: type) -> str | None:
        """Return the identity of an unregistered `cls`, or None if each load creates a copy."""
        return None


def _has_private_globals(function: types.FunctionType, own_globals: dict[str, Any]) -> bool:
    """A pickle only names modules, top-level classes and installed functions."""
    module_name = str(function.__globals__.get("__name__"))
    if (
        module_name.startswith("namedtuple_")
        or get_module_kind(module_name) is ModuleKind.INSTALLED
    ):
        return False
    return not all(
        issubclass(type(value), types.ModuleType | type) or is_installed(value)
        for value in own_globals.values()
    )


def _is_importable_class(cls: type) -> bool:
    if get_global_name(cls):
        return cls.__module__ not in SCRIPT_NAMES
    return not cls.__flags__ & HEAP_TYPE_FLAG


def is_class_pickled_by_value(cls: type) -> bool:
    """Return whether a client must send the definition of `cls`."""
    is_local = get_module_kind(cls.__module__) is ModuleKind.LOCAL
    return (is_local and cls.__module__ not in setups.module_names) or not _is_importable_class(cls)


def reduce_class_reference(cls: type, token: str) -> Any:
    """Only the token of a local module's class has a colon."""
    is_global = ":" in token and get_global_name(cls)
    return resolve_global_class if is_global else resolve_class, (token,)


def _reduce_by_value(cls: type) -> Any:
    reduction = cloudpickle.cloudpickle._dynamic_class_reduce(cls)
    constructor, (*arguments, _tracking_id, extra), state, *remainder = reduction
    state[0].pop("__slotnames__", None)  # A cache that pickling an instance fills.
    state[0].pop("__annotations_cache__", None)
    # cloudpickle sorts the attributes by name, and omits those that a base class has too.
    attributes = {
        name: state[0].pop(name, value)
        for name, value in vars(cls).items()
        if name in state[0] or _is_repeated_attribute(cls, name)
    }
    state = attributes | state[0], state[1]
    # The tracking ID is random, and a load with it overwrites the class of an earlier load.
    reduction = constructor, (*arguments, None, extra), state, *remainder
    return extend_enum_reduction(cls, reduction) if issubclass(cls, enum.Enum) else reduction


def _is_repeated_attribute(cls: type, name: str) -> bool:
    values = (vars(base)[name] for base in cls.__bases__ if name in vars(base))
    return not name.startswith("_") and any(value is vars(cls)[name] for value in values)


def reduce_class_definition(cls: type) -> tuple[Any, ...]:
    """Return `(constructor, arguments, state, None, None, setter)`."""
    constructor, arguments, state, *remainder = _reduce_by_value(cls)
    if issubclass(cls, enum.Enum):
        return constructor, arguments, state, *remainder
    namespace = arguments[3]
    namespace["__qualname__"] = cls.__qualname__
    if type(cls) in (type, abc.ABCMeta) and vars(cls).get("__slots__"):
        namespace["__slots__"] = vars(cls)["__slots__"]
    state[0]["__annotations__"] = get_annotations(cls)
    return create_empty_class, arguments[:4], state, *remainder
