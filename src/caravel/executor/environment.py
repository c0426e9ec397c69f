"""Imports the local modules of the one environment that an executor serves."""

import contextlib
import importlib.machinery
import importlib.util
import marshal
import os
import sys
import traceback
import types
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from caravel.executor.file_protection import FileProtection
from caravel.executor.global_generators import swap_generator_states
from caravel.executor.library_writes import RepeatedWriteError
from caravel.executor.package_files import iterate_distributions, map_package_directories
from caravel.protocol.errors import SerializationError
from caravel.serialization.classes import add_copied_classes, load_classes
from caravel.serialization.generators import generator_tracker
from caravel.serialization.modules.locations import SCRIPT_NAMES, shipped_module_names
from caravel.serialization.modules.stored_environment import (
    EnvironmentSpec,
    initializing_module_names,
)
from caravel.serialization.modules.value_merge import assign_globals, assign_objects
from caravel.serialization.values import deserialize_value


class Environment:
    """The finder and loader of the modules of an `EnvironmentSpec`."""

    def __init__(self, spec: EnvironmentSpec) -> None:
        self.import_count = 0
        self._is_repeating_imports = False
        self._file_protection = FileProtection(self)
        self._spec = spec
        self._directories = map_package_directories(spec)
        self._task_module_names: list[str] = []  # Imported by tasks, and not by the client.
        self._has_missing_package = False
        self._error: Exception | None = None  # It propagates through the importing modules.
        self._generator_states: list[Any] | None = None
        package_names = {name.partition(".")[0] for name in spec.modules}
        # Iterating over `sys.modules` would copy the inherited page of each name.
        if any(name in sys.modules for name in package_names):
            for name in [name for name in sys.modules if name.partition(".")[0] in package_names]:
                del sys.modules[name]
        sys.meta_path.insert(0, self)
        shipped_module_names.update(spec.modules)
        # They serve spawned children. Here a module's file would lack the client's values.
        paths = [path for path in map(os.fsdecode, spec.search_paths) if path not in sys.path]
        sys.path += paths
        sys.path_importer_cache.update(dict.fromkeys(paths))
        if spec.version_1 is None:
            self._main_module = sys.modules["__main__"]
            sys.modules.update({name: types.ModuleType(name) for name in SCRIPT_NAMES})

    def load_version_1_state(self) -> None:
        if (spec := self._spec.version_1) is not None:
            add_copied_classes(classes := load_classes(spec.class_definitions))
            self._classes = classes
            if spec.module_objects is not None:
                assign_objects(spec.module_objects)
            generators = generator_tracker.take_generators()
            generator_tracker.run_generators = [generator for _, generator in generators]

    @contextlib.contextmanager
    def repeat_imports(self) -> Iterator[None]:
        """The client has made the imports of this block too, and its values replace theirs."""
        self._is_repeating_imports = is_repeating = not self._spec.version_1
        try:
            with (
                self._file_protection.protect_files() if is_repeating else contextlib.nullcontext()
            ):
                yield
        finally:
            self._is_repeating_imports = False

    def remove_task_modules(self) -> None:
        """The top level of a module that a task has imported saw that task's state."""
        while self._task_module_names:
            parent_name, _, child_name = (name := self._task_module_names.pop()).rpartition(".")
            sys.modules.pop(name, None)
            getattr(sys.modules.get(parent_name), "__dict__", {}).pop(child_name, None)

    def find_spec(
        self, name: str, path: object = None, target: object = None
    ) -> importlib.machinery.ModuleSpec | None:
        if (module := self._spec.modules.get(name)) is None:
            return None
        spec = importlib.machinery.ModuleSpec(
            name,
            self,  # type: ignore[arg-type]  # Importing `importlib.abc.Loader` takes milliseconds.
            origin=None if module.file_path is None else self._map_path(module.file_path),
        )
        spec.has_location = module.file_path is not None
        if module.search_paths is not None:
            spec.submodule_search_locations = list(map(self._map_path, module.search_paths))
        return spec

    def _map_path(self, path: bytes) -> str:
        for client_directory, directory in self._directories.items():
            if (path + b"/").startswith(client_directory + b"/"):
                return os.fsdecode(directory + path[len(client_directory) :])
        return os.fsdecode(path)

    def create_module(self, spec: importlib.machinery.ModuleSpec) -> None:
        """Select the default module type."""

    def exec_module(self, module: types.ModuleType) -> None:
        """A module's seed applies to later imports, and not to a task that imports it."""
        bytecode = zlib.decompress(self._spec.modules[module.__name__].compressed_bytecode)
        if initializing_module_names or self._spec.version_1 is None:
            return self._initialize_module(module, bytecode)
        task_states = swap_generator_states(self._generator_states)
        try:
            self._initialize_module(module, bytecode)
        finally:
            self._generator_states = swap_generator_states(task_states)

    def _initialize_module(self, module: types.ModuleType, bytecode: bytes) -> None:
        self.import_count += 1
        self._file_protection.install_hook_for(bytecode)
        initializing_module_names.add(name := module.__name__)
        try:
            exec(marshal.loads(bytecode) if bytecode else "", vars(module))
        finally:
            initializing_module_names.discard(name)
        if (spec := self._spec.version_1) is not None:
            if values := spec.module_values.get(name):
                assign_globals(vars(module), deserialize_value(values))
            for deleted_name in spec.deleted_names.get(name, ()):
                vars(module).pop(deleted_name, None)
        elif not self._is_repeating_imports:
            self._task_module_names.append(name)

    def skip_statement(self, is_configuration: bool) -> None:
        """Handle the exception of a top-level statement. `TopLevel` compiles in this call."""
        error, frame = sys.exception(), sys._getframe(1)
        assert error is not None
        if not self._is_repeating_imports or error is self._error or type(error) is MemoryError:
            raise error
        self._file_protection.trace_library_calls()
        self._has_missing_package |= isinstance(error, ImportError)
        cause = "".join(traceback.format_exception_only(error)).strip()
        text = f"{frame.f_code.co_filename}:{frame.f_lineno} fails on this worker ({cause:.500})"
        # A package that this worker lacks needs no configuration.
        is_unneeded = self._has_missing_package and isinstance(error, NameError)
        if is_configuration and not (is_unneeded or isinstance(error, RepeatedWriteError)):
            self._error = SerializationError(
                f"{text}, and may configure an installed package; move it into a function"
            )
            raise self._error from error
        print(f"caravel: {text}; the task uses the client's values", file=sys.stderr)

    def get_source(self, name: str) -> str:
        """Supply the lines of tracebacks."""
        source = zlib.decompress(self._spec.modules[name].compressed_source)
        return importlib.util.decode_source(source)

    def get_data(self, path: str) -> bytes:
        """Serve `pkgutil.get_data`."""
        for module in self._spec.modules.values():
            if module.file_path is not None and self._map_path(module.file_path) == path:
                return zlib.decompress(module.compressed_source)
        return Path(path).read_bytes()

    def get_resource_reader(self, name: str) -> object:
        """Serve `importlib.resources`."""
        module = self._spec.modules[name]
        path = module.file_path or os.path.join((module.search_paths or [b""])[0], b"__init__.py")
        readers = importlib.import_module("importlib.readers")
        return readers.FileReader(types.SimpleNamespace(path=self._map_path(path)))

    def find_distributions(self, context: Any = None) -> Iterator[object]:
        """Serve `importlib.metadata`."""
        return iterate_distributions(self._spec.distributions, getattr(context, "name", None))
