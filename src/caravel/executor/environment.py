"""Switches an executor between the modules, classes and environment variables of runs."""

import importlib.machinery
import importlib.util
import marshal
import os
import sys
import time
import types
import zlib
from collections.abc import Mapping
from typing import Any

from caravel.executor.global_generators import swap_generator_states
from caravel.executor.interpreter_settings import InterpreterSettings, settings_tracker
from caravel.serialization.classes import activate_classes, load_classes
from caravel.serialization.generators import generator_tracker
from caravel.serialization.modules.environment_spec import (
    EnvironmentSpec,
    initializing_module_names,
)
from caravel.serialization.modules.value_merge import assign_globals, assign_objects
from caravel.serialization.values import deserialize_value


class Environment:
    """One loaded `EnvironmentSpec`. While active, it is the finder and loader of its modules."""

    def __init__(self, spec: EnvironmentSpec) -> None:
        self.module_variables: dict[str, str | None] = {}  # Set during imports of its modules.
        self.modules: list[types.ModuleType] = []  # Those whose import has started.
        self.settings: InterpreterSettings | None = None  # As its modules' imports left them.
        self._spec = spec
        self._package_names = {name.partition(".")[0] for name in spec.modules}
        self._requested_names: set[str] = set()
        self._inactive_modules: dict[str, types.ModuleType] = {}
        self._shadowed_modules: dict[str, types.ModuleType] = {}
        self._shadowed_variables: dict[str, str | None] = {}
        self._classes: dict[str, type] | None = None
        self._generators: list[object] = []
        self._unassigned_objects = spec.module_objects
        self._should_swap_generators = not spec.is_stateless and any(
            b"seed" in module.bytecode for module in spec.modules.values()
        )
        self._generator_states: list[Any] | None = None

    def activate(self) -> None:
        if self._spec.variables:
            self._shadowed_variables = {name: os.environ.get(name) for name in self._spec.variables}
            assign_variables(self._spec.variables)
        modules = sys.modules
        for package_name in self._package_names:
            if package_name in modules:
                for name in list(modules):
                    if name.partition(".")[0] == package_name:
                        self._shadowed_modules[name] = modules.pop(name)
        modules.update(self._inactive_modules)
        sys.meta_path.insert(0, self)
        if self._classes is None and self._spec.class_definitions:
            generator_tracker.take_generators()
            self._classes = load_classes(self._spec.class_definitions)
            self._generators = [item for _, item in generator_tracker.take_generators()]
        if self._classes:
            activate_classes(self._classes)
        if self._unassigned_objects is not None:
            generator_tracker.take_generators()
            assign_objects(self._unassigned_objects)
            self._unassigned_objects = None
            self._generators += [item for _, item in generator_tracker.take_generators()]
        if self._generators:
            generator_tracker.run_generators = self._generators

    def deactivate(self) -> None:
        """Undo `activate`, also one that raised."""
        if self._classes:
            activate_classes({})
        if self._generators:
            generator_tracker.run_generators = []
        if self in sys.meta_path:
            sys.meta_path.remove(self)
        modules = sys.modules
        self._inactive_modules = {}
        for name in self._requested_names:
            if name in modules:
                self._inactive_modules[name] = modules.pop(name)
        if self._shadowed_modules:
            modules.update(self._shadowed_modules)
            self._shadowed_modules = {}
        if self._shadowed_variables:
            assign_variables(self._shadowed_variables)
            self._shadowed_variables = {}

    def list_classes(self) -> list[type]:
        return list(self._classes.values()) if self._classes else []

    def import_module(self, name: str) -> None:
        """Import `name` if it is shipped.

        This is the recipe "Approximating importlib.import_module()" of the `importlib` docs. In an
        executor it costs a fraction of the import system. See journal/code-versions.md.
        """
        if name in sys.modules or name not in self._spec.modules:
            return
        parent_name, _, child_name = name.rpartition(".")
        if parent_name:
            self.import_module(parent_name)
        if name in sys.modules or (spec := self.find_spec(name)) is None:
            return
        module = sys.modules[name] = types.ModuleType(name)
        namespace = vars(module)
        namespace.update(__spec__=spec, __loader__=self, __package__=parent_name)
        if spec.origin is not None:
            namespace.update(__file__=spec.origin, __cached__=None)
        if spec.submodule_search_locations is not None:
            namespace.update(__path__=spec.submodule_search_locations, __package__=name)
        try:
            self.exec_module(module)
        except BaseException:
            sys.modules.pop(name, None)
            raise
        if parent_name:
            setattr(sys.modules[parent_name], child_name, sys.modules[name])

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
        """A module's seed applies to later imports, and not to a task that imports it."""
        if not self._should_swap_generators:
            return self._initialize_module(module)
        self._should_swap_generators = False  # For nested imports.
        task_states = swap_generator_states(self._generator_states)
        try:
            self._initialize_module(module)
        finally:
            self._should_swap_generators = True
            self._generator_states = swap_generator_states(task_states)

    def _initialize_module(self, module: types.ModuleType) -> None:
        self.modules.append(module)
        if bytecode := self._spec.modules[module.__name__].bytecode:
            initializing_module_names.add(name := module.__name__)
            try:
                exec(marshal.loads(bytecode), module.__dict__)
            finally:
                initializing_module_names.discard(name)
        if values := self._spec.module_values.get(module.__name__):
            assign_globals(module.__dict__, deserialize_value(values))
        for name in self._spec.deleted_names.get(module.__name__, ()):
            module.__dict__.pop(name, None)
        if not self._spec.is_stateless:
            self.settings = settings_tracker.capture_changed_settings()

    def get_source(self, name: str) -> str | None:
        """Supply the lines of tracebacks."""
        source = self._spec.modules[name].compressed_source
        return importlib.util.decode_source(zlib.decompress(source)) if source else None


def assign_variables(variables: Mapping[str, str | None]) -> None:
    """Set environment variables, and delete those whose value is None."""
    for name, value in variables.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value
    if "TZ" in variables:
        time.tzset()  # The C library caches the time zone.
