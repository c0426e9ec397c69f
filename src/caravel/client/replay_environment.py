"""Applies a run's modules and context to the user's process, for the time of one replayed task."""

import contextlib
import importlib
import os
import pickle
import sys
import time
import types
from collections.abc import Iterator, Mapping

from caravel.executor.environment import Environment
from caravel.serialization.context.library_options import OptionSnapshot
from caravel.serialization.context.option_table import get_option_access
from caravel.serialization.context.time_zone import apply_time_zone, capture_time_zone
from caravel.serialization.modules.locations import SCRIPT_NAMES, get_namespace
from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.modules.stored_environment import EnvironmentSpec, StoredSetup

# A write through `os.environ` would count as the user's own, and be sent with later runs.
_process_variables: dict[bytes, bytes] = vars(os.environ)["_data"]


@contextlib.contextmanager
def enter_environment(spec: EnvironmentSpec) -> Iterator[None]:
    context = spec.context
    with contextlib.ExitStack() as stack:
        # It serves the modules that this process has not imported, and only during the task.
        sys.meta_path.insert(0, environment := Environment(spec))
        stack.callback(sys.meta_path.remove, environment)
        setup_module_names = {name for item in spec.setups for name in item.module_names}
        for name in spec.modules.keys() - sys.modules.keys() - setup_module_names:
            stack.callback(_remove_module, name)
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
                get_option_access(name).write(sys.modules[name], pickle.loads(data))
        _run_missing_setups(environment, spec)
        yield


def _remove_module(name: str) -> None:
    parent_name, _, child_name = name.rpartition(".")
    sys.modules.pop(name, None)
    get_namespace(sys.modules.get(parent_name)).pop(child_name, None)


def _run_missing_setups(environment: Environment, spec: EnvironmentSpec) -> None:
    own_names = [item.name for item in setups.entries.values() if isinstance(item, StoredSetup)]
    for setup in spec.setups:
        if setup.name not in own_names and not setup.is_deferred:
            environment.run_setup(setup)


def _replace_variables(variables: Mapping[bytes, bytes | None]) -> None:
    for name in _process_variables.keys() | variables.keys():
        if (value := variables.get(name)) is None:
            os.unsetenv(name)
            _process_variables.pop(name, None)
        elif value != _process_variables.get(name):
            os.putenv(name, value)
            _process_variables[name] = value
    time.tzset()
