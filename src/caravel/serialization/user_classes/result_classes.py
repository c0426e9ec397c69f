"""Class definitions with which a process that lacks the user's code can read a run's results."""

import importlib
import types
from collections.abc import Iterable
from typing import Any

import cloudpickle

from caravel.protocol.code_limits import MAX_RESULT_CLASSES_SIZE
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.modules.locations import ModuleKind, get_module_kind
from caravel.serialization.pickling.pickler import (
    CodePickler,
    is_class_pickled_by_value,
    reduce_class_definition,
)
from caravel.serialization.pickling.reducers import (
    CACHED_FUNCTION_TYPE,
    SINGLE_DISPATCH_CODE,
    reduce_empty_cache,
    reduce_single_dispatch,
)
from caravel.serialization.task_state.state_reducers import find_state_reducer
from caravel.serialization.user_classes.classes import register_class


class LazyModule(types.ModuleType):
    """Only a method that uses a local module imports it. Stored pickles refer to this by name."""

    def __getattr__(self, name: str) -> Any:
        return getattr(importlib.import_module(self.__name__), name)


class _ClassDefinitionPickler(CodePickler):
    def __init__(self) -> None:
        super().__init__(self._write_chunk, None)
        self.classes: dict[str, type] = {}
        self.data = bytearray()

    def _write_chunk(self, chunk: bytes) -> None:
        if len(self.data) + memoryview(chunk).nbytes > MAX_RESULT_CLASSES_SIZE:
            raise OverflowError(f"the definitions exceed max_size={MAX_RESULT_CLASSES_SIZE}")
        self.data += memoryview(chunk)

    def reducer_override(self, value: Any) -> Any:
        cls = type(value)
        if issubclass(cls, types.ModuleType) and _is_local(value.__name__):
            return LazyModule, (value.__name__,)
        if cls is types.FunctionType and _is_local(value.__module__):
            if value.__code__ is SINGLE_DISPATCH_CODE:
                return reduce_single_dispatch(value)
            return self._reduce_function_value(value)
        if cls is CACHED_FUNCTION_TYPE and _is_local(value.__module__):
            return reduce_empty_cache(value)
        if hasattr(cls, "reduce_by_value"):
            return value.reduce_by_value()
        return (find_state_reducer(cls) or super().reducer_override)(value)

    def _reduce_class(self, cls: type) -> Any:
        if not is_class_pickled_by_value(cls):
            return cloudpickle.Pickler.reducer_override(None, cls)
        self.classes[register_class(cls)] = cls
        return reduce_class_definition(cls)


class _ClassContentPickler(_ClassDefinitionPickler):
    """Omits the files and lines of code. The result is never loaded."""

    def reducer_override(self, value: Any) -> Any:
        if type(value) is types.CodeType:
            value = value.replace(co_filename="", co_firstlineno=1, co_linetable=b"")
        return super().reducer_override(value)

    def _reduce_function_value(self, function: types.FunctionType) -> Any:
        """Omit `__file__`, and which functions share their annotations."""
        constructor, (code, _, *arguments), state, *_ = super()._reduce_function_value(function)
        state[1]["__annotations__"] = dict(state[1]["__annotations__"])
        return constructor, (code, None, *arguments), state

    def _reduce_class(self, cls: type) -> Any:
        is_copied = is_class_pickled_by_value(cls)
        return reduce_class_definition(cls) if is_copied else super()._reduce_class(cls)


def serialize_class_content(cls: type) -> bytes | None:
    """Return a pickle of all that `cls` can reach, or None if that fails."""
    pickler = _ClassContentPickler()
    try:
        pickler.dump(cls)
    except Exception:
        return None
    return bytes(pickler.data)


def _is_local(module_name: str) -> bool:
    return get_module_kind(module_name) is ModuleKind.LOCAL


def serialize_classes(classes: Iterable[type]) -> bytes:
    """Return the input of `classes.load_classes`, without the classes that do not fit."""
    if (data := _try_serialize(classes := list(classes))) is None:
        # Tasks do not need them, and a reader imports a missing class or gets an error.
        data = _try_serialize([cls for cls in classes if _try_serialize([cls])])
    return data or b""


def _try_serialize(classes: list[type]) -> bytes | None:
    pickler = _ClassDefinitionPickler()
    try:
        # The first pickle discovers the classes that these refer to. The second names them all.
        pickler.dump(classes)
        pickler.dump(pickler.classes)
    except Exception:
        return None
    return bytes(pickler.data)


keep_stored_names(__name__)
