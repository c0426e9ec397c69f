"""Gives tasks the client's environment variables, and undoes each task's assignments."""

import os
import re
import time
from collections.abc import Mapping

from caravel.protocol.errors import SerializationError
from caravel.serialization.context.client_variables import compute_name_checksum
from caravel.serialization.context.observed_environ import observe_environ
from caravel.serialization.context.record import ClientContext
from caravel.serialization.context.user_code import is_importing_library

# These describe the slot that runs the task, so user code may read the worker's values.
_SLOT_NAME = re.compile(r"\w+_NUM_THREADS|GDAL_CACHEMAX|CUDA_VISIBLE_DEVICES|CARAVEL_\w+")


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
        assign_variables(exported)
        self._private_checksums = context.private_variable_checksums
        self._assigned_names = set(exported)
        self._values_before_task: dict[str, str | None] = {}
        observe_environ(self)

    def read_variable(self, name: str, value: str | None, has_default: bool) -> str | None:
        if (
            self._private_checksums is None
            or name in self._assigned_names
            or name in self._values_before_task
        ):
            return value
        if name in self._machine_variables:
            return self._machine_variables[name]
        if compute_name_checksum(os.fsencode(name)) in self._private_checksums:
            raise SerializationError(
                f"the client's environment variable {name!r} is private, because the client's "
                "code did not set, read or name it; pass "
                f"environment_variables={{{name!r}: os.environ[{name!r}]}} to submit"
            )
        # The client lacks it. Without a default, the direct call has no result to differ from.
        return None if has_default and not _SLOT_NAME.fullmatch(name) else value

    def record_assignment(self, name: str, previous_value: str | None, value: str | None) -> None:
        if is_importing_library():  # The assignment lasts as long as the library stays imported.
            self._assigned_names.add(name)
        else:
            self._values_before_task.setdefault(name, previous_value)

    def list_task_assignments(self) -> dict[bytes, bytes | None]:
        return {name: os.environb.get(name) for name in map(os.fsencode, self._values_before_task)}

    def restore_variables(self) -> None:
        if self._values_before_task:
            assign_variables(dict(self._values_before_task))
            self._values_before_task.clear()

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
