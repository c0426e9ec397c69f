"""Applies a run's modules and context to the user's process, for the time of one replayed task."""

import contextlib
import importlib.abc
import importlib.machinery
import os
import pickle
import sys
import time
import types
import zlib
from collections.abc import Iterator, Mapping

from caravel.serialization.context.library_options import OptionSnapshot
from caravel.serialization.context.option_table import OPTION_TABLE
from caravel.serialization.context.time_zone import apply_time_zone, capture_time_zone
from caravel.serialization.modules.locations import SCRIPT_NAMES
from caravel.serialization.modules.stored_environment import EnvironmentSpec, ShippedModule

# A write through `os.environ` would count as the user's own, and travel with later runs.
_process_variables: dict[bytes, bytes] = vars(os.environ)["_data"]


@contextlib.contextmanager
def enter_environment(spec: EnvironmentSpec) -> Iterator[None]:
    context = spec.context
    with contextlib.ExitStack() as stack:
        sys.meta_path.append(finder := _ShippedModuleFinder(spec.modules))
        stack.callback(sys.meta_path.remove, finder)
        for name in set(SCRIPT_NAMES) - sys.modules.keys():
            sys.modules[name] = types.ModuleType(name)
            stack.callback(sys.modules.pop, name)
        if os.name == "posix":  # A run's paths and variables are those of Linux workers.
            stack.callback(_replace_variables, _process_variables.copy())
            _replace_variables({**_process_variables, **dict(context.variables)})
            if context.time_zone and context.time_zone != capture_time_zone():
                apply_time_zone(context.time_zone)
            if context.working_directory and os.path.isdir(context.working_directory):
                stack.enter_context(contextlib.chdir(context.working_directory))
        for name in context.imported_modules:
            with contextlib.suppress(ImportError):
                importlib.import_module(name)
        stack.callback(OptionSnapshot(excluded_name="logging").restore_options)
        for name, data in context.library_options:
            if name in sys.modules:
                OPTION_TABLE[name].write(sys.modules[name], pickle.loads(data))
        yield


def _replace_variables(variables: Mapping[bytes, bytes | None]) -> None:
    for name in _process_variables.keys() | variables.keys():
        if (value := variables.get(name)) is None:
            os.unsetenv(name)
            _process_variables.pop(name, None)
        elif value != _process_variables.get(name):
            os.putenv(name, value)
            _process_variables[name] = value
    time.tzset()


class _ShippedModuleFinder:
    """Supplies the run's local modules that this process cannot import by itself."""

    def __init__(self, modules: dict[str, ShippedModule]) -> None:
        self._modules = modules

    def find_spec(
        self, name: str, path: object = None, target: object = None
    ) -> importlib.machinery.ModuleSpec | None:
        if (module := self._modules.get(name)) is None:
            return None
        loader, is_package = _ShippedModuleLoader(module), module.search_paths is not None
        origin = loader.get_filename(name)
        spec = importlib.machinery.ModuleSpec(name, loader, origin=origin, is_package=is_package)
        spec.has_location = module.file_path is not None
        return spec


class _ShippedModuleLoader(importlib.abc.SourceLoader):
    def __init__(self, module: ShippedModule) -> None:
        self._module = module

    def get_filename(self, fullname: str) -> str:
        return os.fsdecode(self._module.file_path or fullname)

    def get_data(self, path: str) -> bytes:
        return zlib.decompress(self._module.compressed_source)
