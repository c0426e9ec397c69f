"""The base pickler: cloudpickle, plus a record of the code that a pickle needs in order to load."""

import enum
import io
import sys
import types
from collections.abc import Callable
from typing import Any

import cloudpickle

from caravel.protocol.errors import GraphError
from caravel.serialization.classes import (
    get_active_token,
    get_registered_token,
    register_class,
    resolve_class,
)
from caravel.serialization.generators import is_generator, reduce_generator
from caravel.serialization.reducers import (
    OUTPUT_REDUCERS_BY_TYPE_NAME,
    REDUCERS,
    REDUCERS_BY_TYPE_NAME,
    SINGLE_DISPATCH_CODE,
    extend_enum_reduction,
    reduce_single_dispatch,
)

PICKLE_PROTOCOL = 5
# cloudpickle reduces a class by value to (constructor, arguments, state, None, None, setter).
_BY_VALUE_REDUCTION_LENGTH = 6


class Dependency:
    """Stands for another task's output in the arguments of a task."""

    __slots__ = ()


class CodeReferences:
    """The code that the pickles of one run refer to."""

    def __init__(self) -> None:
        self.module_names: set[str] = set()
        self.definition_names: set[str] = set()  # Of functions and classes pickled by name.
        self.code_objects: set[tuple[types.CodeType, str]] = set()  # Each with its `__package__`.
        self.class_tokens: dict[type, str] = {}
        self.generators: list[object] = []  # The random generators since `take_generators`.

    def count_references(self) -> int:
        return sum(map(len, vars(self).values())) - len(self.generators)

    def is_empty(self) -> bool:
        """A definition or a generator also adds the name of its module."""
        return not (self.module_names or self.code_objects or self.class_tokens)

    def add_references(self, other: "CodeReferences") -> None:
        self.module_names |= other.module_names
        self.definition_names |= other.definition_names
        self.code_objects |= other.code_objects
        self.class_tokens |= other.class_tokens
        self.generators += other.generators

    def take_generators(self) -> dict[int, object]:
        generators = {id(generator): generator for generator in self.generators}
        self.generators.clear()
        return generators


class CodePickler(cloudpickle.Pickler):  # type: ignore[misc]
    """`references` is None for a task's output, which can add no code to its run."""

    def __init__(
        self,
        write: Callable[[bytes], object],
        references: CodeReferences | None,
        buffer_callback: Callable[[Any], object] | None = None,
    ) -> None:
        super().__init__(types.SimpleNamespace(write=write), PICKLE_PROTOCOL, buffer_callback)
        self.references = references

    def reducer_override(self, value: Any) -> Any:
        if issubclass(type(value), type):
            return self._reduce_class(value)
        if isinstance(value, Dependency):
            raise GraphError(
                f"{value!r} is inside a closure, a global variable, an array or a task's output, "
                "where it cannot be replaced by its value; pass it as an argument of bind()"
            )
        # cloudpickle would silently replace a readable file with a copy of its text.
        if type(value) is io.TextIOWrapper and value not in (sys.stdout, sys.stderr):
            raise TypeError(f"cannot pickle the file object {value!r}")
        by_name = OUTPUT_REDUCERS_BY_TYPE_NAME if self.references is None else REDUCERS_BY_TYPE_NAME
        reducer = REDUCERS.get(type(value)) or by_name.get(type(value).__name__)
        if reducer is not None and (reduction := reducer(value)) is not NotImplemented:
            return reduction
        if self.references is not None and is_generator(value):
            self.references.generators.append(value)
            return reduce_generator(value)
        reduction = super().reducer_override(value)
        if reduction is not NotImplemented and value.__code__ is SINGLE_DISPATCH_CODE:
            return reduce_single_dispatch(value)
        if self.references is not None:
            _record_references(self.references, value, reduction is NotImplemented)
        return reduction

    def _reduce_class(self, cls: type) -> Any:
        references = self.references
        token = get_active_token(cls) if references is None else references.class_tokens.get(cls)
        if token is None and references is not None and (token := get_registered_token(cls)):
            references.class_tokens[cls] = token
        if token is not None:
            return resolve_class, (token,)
        reduction = self._define_class(cls)
        if references is not None and cls in references.class_tokens:
            return resolve_class, (references.class_tokens[cls],)
        return reduction

    def _define_class(self, cls: type) -> Any:
        """Reduce `cls` to its name if it is importable, and otherwise to its definition."""
        reduction = super().reducer_override(cls)
        if reduction is NotImplemented or len(reduction) != _BY_VALUE_REDUCTION_LENGTH:
            if self.references is not None:
                self.references.module_names.add(cls.__module__)
                self.references.definition_names.update(cls.__qualname__.split("."))
            return reduction
        if self.references is not None:
            self.references.class_tokens[cls] = register_class(cls)
        constructor, (*arguments, _tracking_id, extra), state, *remainder = reduction
        state[0].pop("__slotnames__", None)  # A cache that pickling an instance fills.
        # The tracking ID is random, and a load with it overwrites the class of an earlier load.
        reduction = constructor, (*arguments, None, extra), state, *remainder
        return extend_enum_reduction(cls, reduction) if issubclass(cls, enum.Enum) else reduction


class _ClassDefinitionPickler(CodePickler):
    def _reduce_class(self, cls: type) -> Any:
        return self._define_class(cls)


def serialize_classes(references: CodeReferences) -> bytes:
    """Return the definitions of `references.class_tokens`, for `classes.load_classes`."""
    if not references.class_tokens:
        return b""
    chunks: list[bytes] = []
    pickler = _ClassDefinitionPickler(chunks.append, references)
    # The first pickle discovers the classes that these refer to. The second names them all.
    pickler.dump(list(references.class_tokens))
    pickler.dump({token: cls for cls, token in references.class_tokens.items()})
    return b"".join(chunks)


def _record_references(references: CodeReferences, value: Any, is_importable: bool) -> None:
    if isinstance(value, types.ModuleType):
        references.module_names.add(value.__name__)
    elif not is_importable:
        references.code_objects.add((value.__code__, value.__globals__.get("__package__") or ""))
    elif callable(value) and isinstance(name := getattr(value, "__module__", None), str):
        references.module_names.add(name)
        references.definition_names.update(str(getattr(value, "__qualname__", "")).split("."))
