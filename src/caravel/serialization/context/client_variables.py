"""Selects the client's environment variables that are sent: those that its code reads or names."""

import os
import re
import sys
from collections.abc import Iterable
from typing import NamedTuple

from caravel.serialization.adapters.registry import list_active_adapters
from caravel.serialization.adapters.variables import (
    LIBRARY_OPTION,
    PRIVATE_OPTION_NAME,
    SETTINGS_PACKAGE_NAME,
)
from caravel.serialization.context.observed_environ import (
    get_process_variables,
    read_initial_variables,
)
from caravel.serialization.context.package_variables import list_variable_prefixes
from caravel.serialization.context.user_code import is_requested_by_user
from caravel.serialization.context.user_sources import is_named_in_sources

# An inherited value of these describes the client's machine, and could break a worker's libraries.
_MACHINE_NAME = re.compile(
    rb"PATH|HOME|USER|LOGNAME|SHELL|(OLD)?PWD|TMPDIR|TE?MP|HOSTNAME|DISPLAY|TERM|VIRTUAL_ENV"
    rb"|LANG|(LC_|LD_|DYLD_|XDG_|CONDA_|PYTHON).*"
)
_ACCOUNT_NAMES = frozenset({b"HOME", b"USER", b"LOGNAME"})  # For `Path.home` and `getpass`.
# Tools and imports set these, possibly before Caravel observes assignments.
_TOOL_NAME = re.compile(rb"(PYTEST_|KMP_|PYDEVD_|_).*|LC_CTYPE")
_KERNEL_NAME = re.compile(rb"MPLBACKEND|TERM|(GIT_)?PAGER|CLICOLOR(_FORCE)?|FORCE_COLOR")
_WORD = re.compile(rb"(\$\{(?:oc\.env:)?|[^A-Za-z_])([A-Za-z_]\w+)")


class VariableSelection(NamedTuple):
    """The fields of `ClientContext` that describe variables."""

    exported: dict[bytes, bytes | None]
    machine_variables: dict[bytes, bytes]
    private_names: list[bytes]
    withheld_names: list[bytes]


class ClientVariables:
    def __init__(self) -> None:
        self.is_stale = True
        self._read_names = set(_ACCOUNT_NAMES)
        self._named_prefixes: set[bytes] = set()
        self._module_names: set[str] = set()  # Those that serialized code refers to.
        self._library_values: dict[bytes, bytes | None] = {}

    def read_variable(self, name: str, value: str | None, has_default: bool) -> str | None:
        if value is not None and (encoded_name := os.fsencode(name)) not in self._read_names:
            self._read_names.add(encoded_name)
            self.is_stale = True
        return value

    def check_library_read(self, name: str) -> None:
        pass

    def list_variables(self) -> list[str]:
        return list(get_process_variables())

    def copy_variable(self, name: str, value: str | None) -> str | None:
        return value

    def resolve_copy(self, value: str) -> str:
        return value

    def record_assignment(self, name: str, previous_value: str | None, value: str | None) -> None:
        if not is_requested_by_user():
            self._library_values[os.fsencode(name)] = None if value is None else os.fsencode(value)

    def register_code(self, data: bytes, module_names: Iterable[str]) -> None:
        """Count the variables that serialized code names as read: it may not have run.

        A name is a whole string or a `$NAME`. A string such as "APP_" names all that start with it.
        """
        words = set()
        for delimiter, word in _WORD.findall(data):
            if delimiter[0] in b"'\"$":
                words.add(word)
            # In a pickle or in bytecode, a string follows its length and may precede a letter.
            if 1 < delimiter[0] <= len(word):
                words.add(word[: delimiter[0]])
        current_names = set(map(os.fsencode, get_process_variables()))
        # The client may set an uppercase name before a later bind of the same code.
        names = {word for word in words if word.isupper() or word in current_names}
        prefixes = {name for name in names if name.endswith(b"_")}
        self.is_stale |= (
            not names & current_names <= self._read_names
            or not prefixes <= self._named_prefixes
            or not self._module_names.issuperset(module_names)
            or SETTINGS_PACKAGE_NAME in data
        )
        self._read_names |= names
        self._named_prefixes |= prefixes
        self._module_names.update(module_names)

    def classify_variables(self) -> VariableSelection:
        self.is_stale = False
        variables = _encode_variables(get_process_variables())
        initial_variables = _encode_variables(read_initial_variables())
        names = (name for item in list_active_adapters() for name in item.list_variable_names())
        settings_names = {os.fsencode(name.upper()) for name in names}
        prefixes = tuple(self._named_prefixes)
        selection = VariableSelection({}, {}, [], [])
        for name in sorted(variables.keys() | initial_variables.keys()):
            value = variables.get(name)
            is_changed = value != initial_variables.get(name)
            is_assigned = is_changed and not self._is_set_by_library(name, value)
            if value is None:
                if is_assigned:
                    selection.exported[name] = None
            elif not (
                name in self._read_names
                or name.startswith(prefixes)
                or name.upper().partition(b"__")[0] in settings_names
                or _is_library_option(name, value)
                or (is_assigned and self._is_assigned_for_tasks(name))
            ):
                selection.private_names.append(name)
                if is_assigned:
                    selection.withheld_names.append(name)
            elif not is_assigned and (is_changed or _MACHINE_NAME.fullmatch(name)):
                selection.machine_variables[name] = value
            else:
                selection.exported[name] = value
        return selection

    def _is_assigned_for_tasks(self, name: bytes) -> bool:
        """An assignment alone is no reason to send a variable: a dotenv file has passwords too."""
        return (
            name == b"TZ"
            or is_named_in_sources(os.fsdecode(name))
            or name.upper().startswith(list_variable_prefixes(self._module_names))
        )

    def _is_set_by_library(self, name: bytes, value: bytes | None) -> bool:
        return bool(
            (name, value) in self._library_values.items()
            or _TOOL_NAME.fullmatch(name)
            or ("ipykernel" in sys.modules and _KERNEL_NAME.fullmatch(name))
            or (value and b"site-packages" in value)
        )


def is_machine_variable(name: bytes) -> bool:
    return bool(_MACHINE_NAME.fullmatch(name) or _TOOL_NAME.fullmatch(name) or name == b"SHLVL")


def _is_library_option(name: bytes, value: bytes) -> bool:
    is_option = LIBRARY_OPTION.fullmatch(b"%s=%s" % (name, value))
    return bool(is_option) and not PRIVATE_OPTION_NAME.search(name)


def _encode_variables(variables: dict[str, str]) -> dict[bytes, bytes]:
    return {os.fsencode(name): os.fsencode(value) for name, value in variables.items()}
