"""Collects the globals of local modules, so that tasks see the client's changes to them."""

import contextlib
import enum
import gc
import inspect
import os
import pathlib
import sys
import types
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.protocol.limits import MAX_MODULE_VALUE_ITEM_COUNT, MAX_MODULE_VALUE_SIZE
from caravel.serialization.canonical import SCALAR_TYPES
from caravel.serialization.generators import is_generator
from caravel.serialization.modules.client_writes import ClientWrites, get_attributes
from caravel.serialization.modules.environment_spec import ShippedModule
from caravel.serialization.modules.indirect_writes import IndirectWrites
from caravel.serialization.modules.name_scan import classify_module_names
from caravel.serialization.modules.source_scan import scan_source
from caravel.serialization.modules.value_merge import (
    DEFAULTS_ATTRIBUTE_NAMES,
    AttributePath,
    ModuleObjects,
)
from caravel.serialization.pickler import CodeReferences
from caravel.serialization.values import serialize_value

_CONTAINER_TYPES = frozenset({tuple, list, set, frozenset, dict})
_PLAIN_TYPES = _CONTAINER_TYPES | SCALAR_TYPES | {range, pathlib.PosixPath, pathlib.PurePosixPath}
_CODE_TYPES = (type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType)
# Copies of a generator would all yield the same numbers, and a copy of a mapping has no file.
_RESOURCE_PREFIXES = ("mmap.", "os.")
_PER_PROCESS_PREFIXES = ("random.", "numpy.random.", *_RESOURCE_PREFIXES)


class ModuleValueCollector:
    """Selects the values that replace those of a worker's import. See docs/code-and-values.md."""

    def __init__(self, modules: dict[str, ShippedModule], references: CodeReferences) -> None:
        task_code = frozenset(code for code, _ in references.code_objects)
        self.has_mutable_values = False  # Among the plain data.
        self._references = references
        self._names = classify_module_names(
            tuple(modules),
            tuple(module.compressed_source for module in modules.values()),
            frozenset(references.module_names),
            frozenset(references.definition_names),
            task_code,
        )
        self._writes = ClientWrites(self._names, task_code)
        self._indirect_writes = IndirectWrites(self._names, self._writes.mentioned_names, task_code)
        self._modules = modules
        self._paths: list[AttributePath] = []
        self._objects: list[object] = []
        self._functions: list[tuple[str, str, Any]] = []  # Each with its module's and its own name.

    def collect_module(self, module_name: str) -> bytes:
        """Return the serialized dict of the module's plain data, and record its other objects."""
        module = sys.modules.get(module_name)
        plain_values = {}
        for name, value in list(get_attributes(module).items()):
            if name.startswith("__"):
                continue
            if type(value) in _PLAIN_TYPES and _is_small_plain_data(value):
                if not self._should_ship_plain_value(module_name, name):
                    continue
                if (
                    name in self._names.mutated_by_imports
                    and module_name in self._names.task_modules
                ):
                    # It is assigned after those imports, which would add their items again.
                    self._add_if_portable(
                        AttributePath(module_name, None, name, False), value, None
                    )
                else:
                    plain_values[name] = value
                    self.has_mutable_values |= not _is_hashable(value)
            elif not self._names.is_used_by_tasks(module_name, name):
                continue
            elif name in self._writes.assigned_names or not _is_definition(name, value):
                self._add_object(module_name, module, name, value)
            elif issubclass(type(value), type) and value.__module__ == module_name:
                self._add_class_attributes(module_name, value)
            elif callable(value) and value.__module__ == module_name:
                self._functions.append((module_name, name, value))
        return b"".join(serialize_value(plain_values)) if plain_values else b""

    def list_deleted_names(self, module_name: str) -> list[str]:
        namespace = get_attributes(sys.modules.get(module_name))
        names = scan_source(self._modules[module_name].compressed_source).bound_names
        return sorted((names & self._writes.assigned_names) - namespace.keys()) if namespace else []

    def serialize_objects(self) -> ModuleObjects | None:
        """Serialize the recorded objects. This adds the code that they need to the references."""
        if not self._paths:
            return None
        self._add_defaults()
        segments = serialize_value(self._objects, self._references)
        return ModuleObjects(self._paths, b"".join(segments), self._list_mutating_modules())

    def _list_mutating_modules(self) -> list[str]:
        """Return the loaded modules whose import may have mutated one of the recorded objects."""
        paths = (path for path in self._paths if path.name in self._names.mutated_by_imports)
        owner_names = {path.module_name.rpartition(".")[2] for path in paths}
        return [
            name
            for name in sorted(self._names.task_modules if owner_names else ())
            if name in sys.modules
            and owner_names.intersection(
                scan_source(self._modules[name].compressed_source).imported_names
            )
        ]

    def _should_ship_plain_value(self, module_name: str, name: str) -> bool:
        return (
            name not in self._names.per_process
            or name in self._writes.names
            or self._indirect_writes.may_be_written(module_name, name)
        )

    def _add_defaults(self) -> None:
        """A default argument may be an assigned global's current object, or its previous one."""
        rows = zip(self._paths, self._objects, strict=True)
        assigned_types = {type(value) for path, value in rows if path.is_assigned}
        for module_name, function_name, function in self._functions:
            for name in DEFAULTS_ATTRIBUTE_NAMES:
                defaults = getattr(inspect.unwrap(function), name, None)
                if not assigned_types.isdisjoint(map(type, gc.get_referents(defaults))):
                    path = AttributePath(module_name, function_name, name, False)
                    self._add_if_portable(path, defaults, None)

    def _add_class_attributes(self, module_name: str, cls: type) -> None:
        for name, value in [] if issubclass(cls, enum.Enum) else list(vars(cls).items()):
            is_method = hasattr(type(value), "__get__")
            if not name.startswith(("__", "_abc_")) and (
                not is_method or name in self._writes.assigned_names
            ):
                self._add_object(module_name, cls, name, value)

    def _add_object(self, module_name: str, owner: Any, name: str, value: Any) -> None:
        names, writes = self._names, self._writes
        class_name = owner.__name__ if isinstance(owner, type) else None
        is_assigned = name in writes.assigned_names
        if value is os.environ or (name in names.installed and not is_assigned):
            return
        path = AttributePath(module_name, class_name, name, is_assigned)
        if writes.is_written(owner, name, value) and name not in names.written_by_tasks:
            _require_serializable(".".join(filter(None, (module_name, class_name, name))), value)
            self._paths.append(path)
            self._objects.append(value)
        elif (
            writes.may_be_written(name, value)
            or (class_name and writes.may_be_written(class_name, owner))
            or (
                not (
                    names.per_process_objects.isdisjoint((name, class_name))
                    and self._add_if_portable(path, value, MAX_MODULE_VALUE_SIZE)
                )
                and self._indirect_writes.may_be_written(module_name, name)
            )
        ):
            self._add_changed_object(path, value)

    def _add_changed_object(self, path: AttributePath, value: object) -> None:
        """A local class's instance travels without its locks and generators."""
        if self._add_if_portable(path, value, None) or path.owner_name or path.is_assigned:
            return
        attributes = {
            name: item
            for name, item in get_attributes(value).items()
            if type(item).__module__ not in ("_thread", "threading") and not is_generator(item)
        }
        # All or none: `is_connected` must not travel without its connection.
        if type(value).__module__ in self._modules and _can_ship(attributes, None):
            for name, item in attributes.items():
                self._paths.append(AttributePath(path.module_name, path.name, name, False))
                self._objects.append(item)
        elif attributes and not is_generator(value) and _can_ship(value, None, _RESOURCE_PREFIXES):
            # A fitted model, for example. A draw from its generator is refused.
            self._paths.append(path)
            self._objects.append(value)

    def _add_if_portable(self, path: AttributePath, value: object, size_limit: int | None) -> bool:
        if can_ship := _can_ship(value, size_limit):
            self._paths.append(path)
            self._objects.append(value)
        return can_ship


def _can_ship(
    value: object,
    size_limit: int | None,
    excluded_prefixes: tuple[str, ...] = _PER_PROCESS_PREFIXES,
) -> bool:
    # Nothing proves that `value` has changed, so an error leaves the worker's own object.
    with contextlib.suppress(Exception):
        if _is_portable(value, size_limit, excluded_prefixes):
            size = sum(map(len, serialize_value(value)))
            return size_limit is None or size <= size_limit
    return False


def _is_hashable(value: object) -> bool:
    try:
        hash(value)
    except TypeError:
        return False
    return True


def _is_definition(name: str, value: object) -> bool:
    """Return whether an `import`, `def` or `class` statement binds `name` to `value`."""
    if issubclass(type(value), types.ModuleType):
        return True
    if issubclass(type(value), _CODE_TYPES) or "__wrapped__" in get_attributes(value):
        return getattr(value, "__name__", None) == name and value.__module__ != "__main__"
    return False


def _require_serializable(full_name: str, value: object) -> None:
    try:
        serialize_value(value)
        if type(value) is types.FunctionType and value.__module__ != "__main__":
            attribute = getattr(sys.modules.get(value.__module__), value.__qualname__, None)
            if value.__globals__.get("__name__") == "__main__" and attribute is value:
                raise TypeError("a script's wrapper has the name of the function that it replaces")
    except Exception as error:
        raise SerializationError(
            f"tasks use {full_name} and would not see this program's change to it, because it "
            f"cannot be serialized ({error}); pass the setting as an argument, or create the "
            "object in the task"
        ) from error


def _is_portable(value: object, size_limit: int | None, excluded_prefixes: tuple[str, ...]) -> bool:
    """Return whether `value` has no type of an excluded module, and its estimated size fits."""
    items: list[Any] = [value]
    item_ids = {id(value)}
    size = 0
    for item in items:
        item_type = type(item)
        if issubclass(item_type, _CODE_TYPES):
            continue
        if f"{item_type.__module__}.".startswith(excluded_prefixes):
            return False
        size += sys.getsizeof(item)
        if size > MAX_MODULE_VALUE_SIZE:
            return size_limit is None
        for referent in gc.get_referents(item):
            if id(referent) not in item_ids:
                item_ids.add(id(referent))
                items.append(referent)
    return True


def _is_small_plain_data(value: object) -> bool:
    """The item limit also ends the traversal of a cyclic container."""
    items: list[Any] = [value]
    item_count = string_length = 0
    for item in items:
        item_type = type(item)
        if item_type in _CONTAINER_TYPES:
            item_count += len(item)
            if item_count > MAX_MODULE_VALUE_ITEM_COUNT:
                return False
            items.extend([*item, *item.values()] if item_type is dict else item)
        elif item_type is str or item_type is bytes:
            string_length += len(item)
        elif item_type not in _PLAIN_TYPES:
            return False
    return string_length <= MAX_MODULE_VALUE_SIZE
