"""Gives the globals that a worker's import created the content that they have in the client."""

import importlib
import inspect
import itertools
import sys
import types
from typing import Any

from caravel.protocol.structs import Record
from caravel.serialization.canonical import SCALAR_TYPES
from caravel.serialization.values import deserialize_value, serialize_value

DEFAULTS_ATTRIBUTE_NAMES = ("__defaults__", "__kwdefaults__")

_ABSENT = object()
_PICKLING_METHOD_NAMES = ("__reduce__", "__reduce_ex__", "__getstate__", "__setstate__")


class AttributePath(Record):
    """A global of a module, or an attribute of one of its classes, functions or objects."""

    module_name: str
    owner_name: str | None
    name: str
    is_assigned: bool  # The client may have bound it to another object, and kept the original.


class ModuleObjects(Record):
    paths: list[AttributePath]
    values: bytes  # One serialized list, which preserves aliases between modules.
    module_names: list[str] = []  # Their imports mutate the objects, so they precede the merge.


def assign_globals(namespace: dict[str, Any], values: dict[str, Any]) -> None:
    merger = _ValueMerger()
    for name, value in values.items():
        namespace[name] = merger.merge_value(namespace.get(name, _ABSENT), value)


def assign_objects(objects: ModuleObjects) -> None:
    """Import the modules of `objects`, and change the values that differ from the client's."""
    for module_name in objects.module_names:
        importlib.import_module(module_name)
    owners = []
    current_values = []
    for path in objects.paths:
        module = importlib.import_module(path.module_name)
        owner: Any = getattr(module, path.owner_name) if path.owner_name else module
        if path.name in DEFAULTS_ATTRIBUTE_NAMES:
            owner = inspect.unwrap(owner)
            current_values.append(getattr(owner, path.name))
        else:
            current_values.append(vars(owner).get(path.name, _ABSENT))
        owners.append(owner)
    if _try_serialize(current_values) == objects.values:
        return
    merger = _ValueMerger()
    values = deserialize_value(objects.values)
    rows = zip(objects.paths, owners, current_values, values, strict=True)
    # In `ACTIVE = PRESETS["a"]`, the assigned name must become an alias of the merged preset.
    for path, owner, current, value in sorted(rows, key=lambda row: row[0].is_assigned):
        merged = merger.merge_value(current, value, may_mutate=not path.is_assigned)
        if merged is not current:
            setattr(owner, path.name, merged)


class _ValueMerger:
    """Keeps existing objects: default arguments, closures and `is` comparisons refer to them."""

    def __init__(self) -> None:
        # Entries hold their objects, so that no `id` is reused.
        self._used_objects: dict[int, object] = {id(_ABSENT): _ABSENT}
        self._results: dict[int, tuple[object, object]] = {}

    def merge_value(self, current: Any, value: Any, may_mutate: bool = True) -> Any:
        """Return `current` if it equals `value` or could be changed to, and otherwise `value`."""
        if type(value) in SCALAR_TYPES:
            return value
        if id(value) in self._results:
            return self._results[id(value)][0]
        if type(current) is type(value) is tuple and len(current) == len(value):
            return tuple(map(self.merge_value, current, value, itertools.repeat(may_mutate)))
        if type(current) is type(value) and id(current) not in self._used_objects:
            self._results[id(value)] = current, value
            self._used_objects[id(current)] = current
            if current is value or (may_mutate and self._copy_content(current, value)):
                return current
            if _is_equivalent(current, value):
                return current
            del self._used_objects[id(current)]
        self._results[id(value)] = value, value
        return value

    def _copy_content(self, current: Any, value: Any) -> bool:
        """Return False if the type cannot be changed in place."""
        value_type = type(value)
        if value_type is list:
            items = itertools.chain(current[:], itertools.repeat(_ABSENT))
            current[:] = map(self.merge_value, items, value)
        elif value_type is dict:
            merged = {}
            keys = itertools.chain(list(current), itertools.repeat(_ABSENT))
            for current_key, (key, item) in zip(keys, value.items(), strict=False):
                merged_key = self.merge_value(current_key, key, may_mutate=False)
                merged[merged_key] = self.merge_value(current.get(merged_key, _ABSENT), item)
            current.clear()
            current.update(merged)
        elif value_type is set:
            if not _is_equivalent(current, value):
                current.clear()
                current.update(value)
        elif _is_state_in_dict(value_type):
            self._copy_content(vars(current), vars(value))
        elif _can_copy_array(current, value):
            current[...] = value
        else:
            return False
        return True


def _is_state_in_dict(cls: type) -> bool:
    return cls is types.SimpleNamespace or (
        cls.__basicsize__ == _ValueMerger.__basicsize__  # No slot and no built-in base class.
        and cls.__dictoffset__ != 0
        and all(
            getattr(cls, name, None) is getattr(object, name, None)
            for name in _PICKLING_METHOD_NAMES
        )
    )


def _can_copy_array(current: Any, value: Any) -> bool:
    return (
        type(value) is getattr(sys.modules.get("numpy"), "ndarray", None)
        and (current.shape, current.dtype) == (value.shape, value.dtype)
        and current.flags.writeable
    )


def _is_equivalent(current: Any, value: Any) -> bool:
    data = _try_serialize(_omit_globals(current))
    return data is not None and data == _try_serialize(_omit_globals(value))


def _omit_globals(value: Any) -> Any:
    """A loaded lambda has copies of its globals, so the original is better also if they differ."""
    if type(value) is not types.FunctionType:
        return value
    return value.__code__, value.__defaults__, value.__kwdefaults__, value.__closure__


def _try_serialize(value: object) -> bytes | None:
    try:
        return b"".join(serialize_value(value))
    except Exception:
        return None
