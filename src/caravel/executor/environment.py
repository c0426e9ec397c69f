"""Provides the local modules of one environment. They are empty until a function is loaded."""

import importlib.machinery
import importlib.util
import os
import sys
import traceback
import types
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from caravel.executor.package_files import (
    copy_missing_modules,
    iterate_distributions,
    map_package_directories,
)
from caravel.protocol.errors import SerializationError
from caravel.serialization.context.user_code import is_user_file
from caravel.serialization.finalization.copy_policy import copy_policy
from caravel.serialization.modules.locations import SCRIPT_NAMES, shipped_module_names
from caravel.serialization.modules.setup_registry import DeferredGlobal, setups
from caravel.serialization.modules.stored_environment import (
    ENVIRONMENT_VERSION,
    EnvironmentSpec,
    StoredSetup,
    initializing_module_names,
)
from caravel.serialization.randomness.generators import generator_tracker
from caravel.serialization.task_state.live_state import get_active_state
from caravel.serialization.task_state.private_function import PrivateFunction
from caravel.serialization.task_state.setup_classes import record_attributes
from caravel.serialization.user_classes.classes import (
    add_copied_classes,
    add_setup_class,
    load_classes,
    setup_classes,
)


class _RefusingLoader:
    """Its error is no `ImportError`, which a task may take for a missing optional module."""

    def create_module(self, spec: importlib.machinery.ModuleSpec) -> None:
        """Select the default module type."""

    def exec_module(self, module: types.ModuleType) -> None:
        frames = [item for item in traceback.extract_stack() if is_user_file(item.filename)]
        location = f"{frames[-1].filename}:{frames[-1].lineno}" if frames else "a task"
        raise SerializationError(
            f"{location} imports the local module {module.__name__!r}, whose top level workers "
            "do not run; import it before bind, and with an import statement in the task, or "
            "else in a caravel.setup function"
        )


class Environment:
    """The finder and loader of the modules of an `EnvironmentSpec`."""

    def __init__(self, spec: EnvironmentSpec) -> None:
        self.import_count = 0  # Of the top levels that have run.
        self._spec = spec
        self._directories: dict[bytes, bytes] = {}
        self._setup_module_names = {name for item in spec.setups for name in item.module_names}
        self._unimported_names: list[str] = []
        self._hidden_modules: dict[str, types.ModuleType] = {}

    def install_modules(self) -> None:
        """Bind this process to the environment for good. No user code runs."""
        spec = self._spec
        copy_policy.is_refusing = spec.refuses_unsafe_copies
        self._directories = map_package_directories(spec)
        package_names = {name.partition(".")[0] for name in spec.modules}
        # Iterating over `sys.modules` would copy the inherited page of each name.
        if any(name in sys.modules for name in package_names):
            for name in [name for name in sys.modules if name.partition(".")[0] in package_names]:
                del sys.modules[name]
        sys.meta_path.insert(0, self)
        shipped_module_names.update(spec.modules)
        setups.module_names.update(self._setup_module_names)
        setups.entries.update(enumerate(spec.setups))
        for setup in spec.setups:
            if setup.is_deferred:
                setups.deferred |= dict.fromkeys(dict(setup.assigned_names), DeferredGlobal())
        # They serve spawned children. Here a module's file would lack the client's values.
        paths = [path for path in map(os.fsdecode, spec.search_paths) if path not in sys.path]
        paths += copy_missing_modules(spec, self._directories)
        sys.path += paths
        sys.path_importer_cache.update(dict.fromkeys(paths))
        if spec.version_1 is None:
            self._main_module = sys.modules["__main__"]
            sys.modules.update({name: types.ModuleType(name) for name in SCRIPT_NAMES})

    def load_version_1_state(self) -> None:
        if (spec := self._spec.version_1) is not None:
            from caravel.executor.earlier_releases import assign_version_1_objects

            add_copied_classes(classes := load_classes(spec.class_definitions))
            self._classes = classes
            assign_version_1_objects(spec)
            generators = generator_tracker.take_generators()
            generator_tracker.run_generators = [generator for _, generator in generators]

    def run_setup(self, setup: StoredSetup) -> None:
        """Its globals stay assigned, since it may have given its functions to a library."""
        function = PrivateFunction(setup.function)
        function.set_literals(setup.literals)
        initializing_module_names.add(setup.name[0])
        try:
            function.import_modules()
            if setup.is_deferred or setup.name not in setups.called_names:
                self.hide_modules(function.unimported_names)
                function.prepare_call()()
                get_active_state().keep_assignments()
        finally:
            initializing_module_names.discard(setup.name[0])
        setups.record_values(dict(setup.assigned_names))
        for key, token, layout in setup.classes:
            add_setup_class(token, setups.values[key], layout)
        for cls in setup_classes:  # A task may bind a function that uses them.
            record_attributes(cls)

    def hide_modules(self, unimported_names: list[str]) -> None:
        """The next function has no values for these modules, though a later one may have."""
        if unimported_names != self._unimported_names and self._spec.version == ENVIRONMENT_VERSION:
            sys.modules.update(self._hidden_modules)
            self._unimported_names = unimported_names
            names = sys.modules.keys() & set(unimported_names) - self._setup_module_names
            self._hidden_modules = {name: sys.modules.pop(name) for name in names}

    def find_spec(
        self, name: str, path: Any = None, target: Any = None
    ) -> importlib.machinery.ModuleSpec | None:
        module = self._spec.modules.get(name)
        if name not in self._setup_module_names and self._is_refused(name, path):
            return importlib.machinery.ModuleSpec(name, _RefusingLoader())  # type: ignore[arg-type]
        if module is not None and target is not None:
            _RefusingLoader().exec_module(target)  # A reload would keep the client's values.
        if module is None:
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

    def _is_refused(self, name: str, path: Any) -> bool:
        if name in self._spec.modules:
            return name in self._unimported_names
        is_submodule = name.rpartition(".")[0] in self._spec.modules
        has_file = is_submodule and importlib.machinery.PathFinder.find_spec(name, path) is not None
        return has_file or name in self._spec.unsent_module_names

    def _map_path(self, path: bytes) -> str:
        for client_directory, directory in self._directories.items():
            if (path + b"/").startswith(client_directory + b"/"):
                return os.fsdecode(directory + path[len(client_directory) :])
        return os.fsdecode(path)

    def create_module(self, spec: importlib.machinery.ModuleSpec) -> None:
        """Select the default module type."""

    def exec_module(self, module: types.ModuleType) -> None:
        name, spec = module.__name__, self._spec
        if spec.version == ENVIRONMENT_VERSION and name not in self._setup_module_names:
            return
        self.import_count += 1
        initializing_module_names.add(name)
        try:
            if spec.version == ENVIRONMENT_VERSION:
                path = vars(module).get("__file__", name)
                exec(compile(self.get_source(name), path, "exec", dont_inherit=True), vars(module))
            else:
                from caravel.executor.earlier_releases import run_top_level

                run_top_level(module, self.get_source(name), spec.version_1)
        finally:
            initializing_module_names.discard(name)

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
