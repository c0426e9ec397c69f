"""Gives tasks the client's environment variables, and undoes each task's assignments."""

import collections
import functools
import os
import re
import time
from collections.abc import Mapping
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.serialization.adapters.variables import SLOT_NAME
from caravel.serialization.context.client_variables import is_machine_variable
from caravel.serialization.context.observed_environ import (
    get_process_variable,
    get_process_variables,
    observe_bytes_environ,
    observe_environ,
    read_initial_variables,
)
from caravel.serialization.context.record import ClientContext
from caravel.serialization.context.user_code import is_importing_library
from caravel.serialization.context.variable_copies import (
    PrivateVariable,
    convert_exec_environments,
    convert_subprocess_environments,
)


def _redirect_home_paths(home_directory: str) -> None:
    """Keep `~/map.tif` out of the worker's home, which all users share. `~/.cache` stays there."""
    expand_user = os.path.expanduser

    @functools.wraps(expand_user)
    def expand_client_home(path: Any) -> Any:
        if isinstance(text := os.fspath(path), str) and re.match(r"~/[^.]", text):
            return os.path.join(home_directory, text[2:])
        return expand_user(path)

    vars(os.path)["expanduser"] = expand_client_home


class TaskVariables:
    def __init__(self, context: ClientContext) -> None:
        exported = {
            os.fsdecode(name): None if value is None else os.fsdecode(value)
            for name, value in context.variables
        }
        self._machine_variables = {
            os.fsdecode(name): os.fsdecode(value) for name, value in context.machine_variables
        }
        home_directory = self._machine_variables.get("HOME")
        # Libraries expand `~` too, but they also create their caches there.
        if home_directory and os.access(home_directory, os.W_OK):
            exported.setdefault("HOME", home_directory)
        elif home_directory and "HOME" not in exported:
            _redirect_home_paths(home_directory)
        if get_process_variable("CARAVEL_GPU_COUNT") is not None:  # The worker assigns devices.
            exported["CUDA_VISIBLE_DEVICES"] = get_process_variable("CUDA_VISIBLE_DEVICES")
        assign_variables({k: v for k, v in exported.items() if get_process_variable(k) != v})
        self._private_names = context.private_variable_names
        self._withheld_names = set(map(os.fsdecode, context.withheld_variable_names))
        self._assigned_names = set(exported)
        self._values_before_task: dict[str, str | None] = {}
        # The running task's assignments of each variable, and its reads of those.
        self.access_counts = collections.Counter[str]()
        observe_environ(self, is_task_context=True)
        observe_bytes_environ()
        convert_exec_environments(self._convert_environment)

    def read_variable(self, name: str, value: str | None, has_default: bool) -> str | None:
        self._count_access(name)
        if (
            self._private_names is None
            or name in self._assigned_names
            or name in self._values_before_task
        ):
            return value
        if name in self._machine_variables:
            return self._machine_variables[name]
        if os.fsencode(name) in self._private_names:
            PrivateVariable(name).raise_error()
        # The client lacks it. Without a default, the direct call has no result to differ from.
        return None if has_default and not SLOT_NAME.fullmatch(name) else value

    def check_library_read(self, name: str) -> None:
        """The direct call would have found a value. A library's import may set it here as well."""
        self._count_access(name)
        if name in self._withheld_names and not (
            name in self._assigned_names
            or name in self._values_before_task
            or is_importing_library()
            or get_process_variable(name) != read_initial_variables().get(name)
        ):
            PrivateVariable(name).raise_error()

    def list_missing_names(self) -> set[str]:
        """Return the client's unsent variables that a child process would find unset."""
        names = (name for name in self._private_names or () if not is_machine_variable(name))
        known_names = {*get_process_variables(), *self._assigned_names, *self._values_before_task}
        return set(map(os.fsdecode, names)) - known_names

    def _count_access(self, name: str) -> None:
        if name in self._values_before_task:
            self.access_counts[name] += 1

    def list_variables(self) -> list[str]:
        names = get_process_variables().keys()
        if self._private_names is None:
            return list(names)
        convert_subprocess_environments(self._convert_environment)
        assigned_names = self._assigned_names | self._values_before_task.keys()
        client_names = {*self._machine_variables, *map(os.fsdecode, self._private_names)}
        return sorted((client_names - assigned_names) | (assigned_names & names))

    def copy_variable(self, name: str, value: str | None) -> str | PrivateVariable | None:
        try:
            return self.read_variable(name, value, has_default=False)
        except SerializationError:
            return PrivateVariable(name)

    def resolve_copy(self, value: str | PrivateVariable) -> str | None:
        if isinstance(value, PrivateVariable):
            name = value.variable_name
            return self._values_before_task.get(name, get_process_variable(name))
        return value

    def _convert_environment(self, variables: Mapping[Any, Any]) -> Mapping[Any, Any]:
        """If `variables` is an edited copy of `os.environ`, apply its edits to the worker's."""
        process_variables = get_process_variables()
        if variables is os.environ or variables is os.environb:
            return process_variables
        copied_names = {
            name
            for name, value in variables.items()
            if value is self._machine_variables.get(name)
            or (isinstance(value, PrivateVariable) and value.variable_name == name)
        }
        visible_names = set(self.list_variables())
        has_private_value = bool(copied_names - self._machine_variables.keys())
        if not has_private_value and not visible_names <= variables.keys():
            return variables
        return {
            name: value
            for name, value in process_variables.items()
            if name in copied_names or name not in visible_names
        } | {name: value for name, value in variables.items() if name not in copied_names}

    def record_assignment(self, name: str, previous_value: str | None, value: str | None) -> None:
        if is_importing_library():  # The assignment lasts as long as the library stays imported.
            self._assigned_names.add(name)
        else:
            self._values_before_task.setdefault(name, previous_value)
            self._count_access(name)

    def list_task_assignments(self) -> dict[bytes, bytes | None]:
        return {name: os.environb.get(name) for name in map(os.fsencode, self._values_before_task)}

    def restore_variables(self) -> None:
        if self._values_before_task:
            assign_variables(dict(self._values_before_task))
            self._values_before_task.clear()
            self.access_counts.clear()

    def keep_changes(self) -> None:
        self._assigned_names.update(self._values_before_task)
        self._values_before_task.clear()


def assign_variables(variables: Mapping[str, str | None]) -> None:
    """Set environment variables, and delete those whose value is None."""
    for name, value in variables.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value
    if "TZ" in variables:
        time.tzset()  # The C library caches the time zone.
