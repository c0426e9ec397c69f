"""A run's modules, classes and environment variables, and how an executor switches between them."""

import contextlib
import importlib.machinery
import importlib.util
import marshal
import os
import sys
import types
import zlib
from typing import Any

import msgspec

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.structs import Record
from caravel.serialization.classes import activate_classes, load_classes
from caravel.serialization.values import deserialize_value

# The format version, then the bytecode version.
_HEADER = b"\x01" + importlib.util.MAGIC_NUMBER


class ShippedModule(Record):
    """Paths are the client's, so data files beside a module open on a shared file system."""

    file_path: str | None  # None for a namespace package.
    search_paths: list[str] | None  # None unless this is a package.
    bytecode: bytes
    compressed_source: bytes


class EnvironmentSpec(Record):
    modules: dict[str, ShippedModule]
    class_definitions: bytes
    variables: dict[str, str]
    # By module name, the serialized dict of the client's plain globals.
    module_values: dict[str, bytes] = msgspec.field(default_factory=dict)


_decode_spec = msgspec.msgpack.Decoder(EnvironmentSpec).decode


class Environment:
    """One loaded `EnvironmentSpec`. While active, it is the finder and loader of its modules."""

    def __init__(self, spec: EnvironmentSpec) -> None:
        self._spec = spec
        self._package_names = {name.partition(".")[0] for name in spec.modules}
        self._requested_names: set[str] = set()
        self._inactive_modules: dict[str, types.ModuleType] = {}
        self._shadowed_modules: dict[str, types.ModuleType] = {}
        self._shadowed_variables: dict[str, str | None] = {}
        self._classes: dict[str, type] | None = None

    def activate(self) -> None:
        for name, value in self._spec.variables.items():
            self._shadowed_variables[name] = os.environ.get(name)
            os.environ[name] = value
        if not sys.modules.keys().isdisjoint(self._package_names):
            for name in list(sys.modules):
                if name.partition(".")[0] in self._package_names:
                    self._shadowed_modules[name] = sys.modules.pop(name)
        sys.modules.update(self._inactive_modules)
        sys.meta_path.insert(0, self)
        if self._classes is None:
            self._classes = load_classes(self._spec.class_definitions)
        activate_classes(self._classes)

    def deactivate(self) -> None:
        """Undo `activate`, also one that raised."""
        activate_classes({})
        with contextlib.suppress(ValueError):
            sys.meta_path.remove(self)
        self._inactive_modules = {
            name: sys.modules.pop(name) for name in self._requested_names if name in sys.modules
        }
        sys.modules.update(self._shadowed_modules)
        self._shadowed_modules.clear()
        while self._shadowed_variables:
            name, value = self._shadowed_variables.popitem()
            if value is None:
                os.environ.pop(name, None)
            else:
                os.environ[name] = value

    def find_spec(
        self, name: str, path: object = None, target: object = None
    ) -> importlib.machinery.ModuleSpec | None:
        # A submodule that was not shipped may load from the file system, and belongs here too.
        if name.partition(".")[0] in self._package_names:
            self._requested_names.add(name)
        module = self._spec.modules.get(name)
        if module is None:
            return None
        spec = importlib.machinery.ModuleSpec(
            name,
            self,  # type: ignore[arg-type]  # Importing `importlib.abc.Loader` takes milliseconds.
            origin=module.file_path,
        )
        spec.has_location = module.file_path is not None
        spec.submodule_search_locations = module.search_paths
        return spec

    def create_module(self, spec: importlib.machinery.ModuleSpec) -> None:
        """Select the default module type."""

    def exec_module(self, module: types.ModuleType) -> None:
        if bytecode := self._spec.modules[module.__name__].bytecode:
            exec(marshal.loads(bytecode), module.__dict__)
        if values := self._spec.module_values.get(module.__name__):
            _assign_globals(module.__dict__, deserialize_value(values))

    def get_source(self, name: str) -> str | None:
        """Supply the lines of tracebacks."""
        source = self._spec.modules[name].compressed_source
        return importlib.util.decode_source(zlib.decompress(source)) if source else None


def _assign_globals(namespace: dict[str, Any], values: dict[str, Any]) -> None:
    """Assign `values`. Containers change in place, since a default argument may alias them."""
    used_containers: dict[int, object] = {}
    replacements: dict[int, object] = {}
    for name, value in values.items():
        current: Any = namespace.get(name)
        is_container = type(value) in (list, dict, set) and type(current) is type(value)
        if is_container and id(value) not in replacements and id(current) not in used_containers:
            used_containers[id(current)] = replacements[id(value)] = current
            # An unchanged container keeps its nested objects. `==` would equate 1 and True.
            if repr(current) != repr(value):
                current.clear()
                (current.extend if type(value) is list else current.update)(value)
        namespace[name] = replacements.get(id(value), value)


_active_environment: Environment | None = None


def serialize_environment(spec: EnvironmentSpec) -> bytes:
    return _HEADER + msgspec.msgpack.encode(spec)


def load_environment(data: bytes) -> Environment:
    """Decode `data`. No user code runs before `activate_environment`."""
    if not data.startswith(_HEADER):
        raise IncompatibleVersionError(
            f"environment_header={data[: len(_HEADER)].hex()} differs from {_HEADER.hex()}; "
            f"use the workers' versions of Caravel and Python ({sys.version.split()[0]})"
        )
    return Environment(_decode_spec(data[len(_HEADER) :]))


def activate_environment(environment: Environment | None) -> None:
    """Replace the active environment of this process. None restores the process's own."""
    global _active_environment
    if _active_environment is not None:
        _active_environment.deactivate()
    _active_environment = environment
    if environment is not None:
        environment.activate()
