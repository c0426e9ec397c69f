"""Selects the client's environment variables that travel: those that its own code sets or reads."""

import functools
import os
import re
import sys

from caravel.serialization.context.observed_environ import get_process_variables
from caravel.serialization.context.user_code import is_requested_by_user

# An inherited value of these describes the client's machine, and could break a worker's libraries.
_MACHINE_NAME = re.compile(
    rb"PATH|HOME|USER|LOGNAME|SHELL|(OLD)?PWD|TMPDIR|TE?MP|HOSTNAME|DISPLAY|TERM|VIRTUAL_ENV"
    rb"|LANG|(LC_|LD_|DYLD_|XDG_|CONDA_|PYTHON).*"
)
_ACCOUNT_NAMES = frozenset({b"HOME", b"USER", b"LOGNAME"})  # For `Path.home` and `getpass`.
# Tools and imports set these, possibly before Caravel observes assignments.
_TOOL_NAME = re.compile(rb"(PYTEST_|KMP_|PYDEVD_|_).*|LC_CTYPE")
_KERNEL_NAME = re.compile(rb"MPLBACKEND|TERM|(GIT_)?PAGER|CLICOLOR(_FORCE)?|FORCE_COLOR")
# Libraries also take their options from the environment. Such a value is no path and no URL.
_LIBRARY_OPTION = re.compile(
    rb"((CPL|DASK|GDAL|GTIFF|NUMBA|OGR|OSR|PANDAS|SHAPE|SKLEARN|VSI|ZARR)_\w+|PROJ_NETWORK"
    rb"|AWS_((DEFAULT_)?REGION|NO_SIGN_REQUEST|REQUEST_PAYER))=[\w.,+-]{1,64}"
)
# Among those, the names of credentials, and of the limits and services of the client's machine.
_PRIVATE_OPTION_NAME = re.compile(
    rb"KEY|TOKEN|SECRET|PASS|PWD|AUTH|BEARER|COOKIE|HEADER|CRED|PROXY|CERT|FILE$|_DIR$|DIRECTORY"
    rb"|TMP|CACHE|THREAD|WORKERS|CPU|CUDA|SCHEDULER|DASK_(?!ARRAY|DATAFRAME|OPTIMIZATION|TOKENIZE)"
)
_WORD = re.compile(rb"(\$\{(?:oc\.env:)?|[^A-Za-z_])([A-Za-z_]\w+)")


class ClientVariables:
    def __init__(self) -> None:
        self.is_stale = True
        self._read_names = set(_ACCOUNT_NAMES)
        self._library_values: dict[bytes, bytes | None] = {}

    def read_variable(self, name: str, value: str | None, has_default: bool) -> str | None:
        if value is not None and (encoded_name := os.fsencode(name)) not in self._read_names:
            self._read_names.add(encoded_name)
            self.is_stale = True
        return value

    def list_variables(self) -> list[str]:
        return list(get_process_variables())

    def copy_variable(self, name: str, value: str | None) -> str | None:
        return value

    def resolve_copy(self, value: str) -> str:
        return value

    def record_assignment(self, name: str, previous_value: str | None, value: str | None) -> None:
        if not is_requested_by_user():
            self._library_values[os.fsencode(name)] = None if value is None else os.fsencode(value)

    def register_code(self, data: bytes) -> None:
        """Count the inherited variables that serialized code names as read: it may not have run.

        A name is a whole string or a `$NAME`. A string such as "APP_" names all that start with it.
        """
        words = set()
        for delimiter, word in _WORD.findall(data):
            if delimiter[0] in b"'\"$":
                words.add(word)
            # In a pickle or in bytecode, a string follows its length and may precede a letter.
            if 1 < delimiter[0] <= len(word):
                words.add(word[: delimiter[0]])
        inherited_names = _read_initial_variables().keys()
        names = inherited_names & words
        for word in words:
            if word.endswith(b"_") and word.isupper():
                names.update(name for name in inherited_names if name.startswith(word))
        if not names <= self._read_names or b"pydantic_settings" in data:
            self._read_names |= names
            self.is_stale = True

    def classify_variables(
        self,
    ) -> tuple[dict[bytes, bytes | None], dict[bytes, bytes], list[bytes]]:
        """Return the exported variables, the machine variables and the other variables' names."""
        self.is_stale = False
        variables = _encode_variables(os.environ.copy())
        initial_variables = _read_initial_variables()
        settings_names = _list_settings_names()
        exported: dict[bytes, bytes | None] = {}
        machine_variables = {}
        private_names = []
        for name in sorted(variables.keys() | initial_variables.keys()):
            value = variables.get(name)
            is_changed = value != initial_variables.get(name)
            is_read = name in self._read_names or name.upper().partition(b"__")[0] in settings_names
            if is_changed and not self._is_set_by_library(name, value):
                exported[name] = value
            elif value is None:
                continue
            elif not is_read and not _is_library_option(name, value):
                private_names.append(name)
            elif is_changed or _MACHINE_NAME.fullmatch(name):
                machine_variables[name] = value
            else:
                exported[name] = value
        return exported, machine_variables, private_names

    def _is_set_by_library(self, name: bytes, value: bytes | None) -> bool:
        return bool(
            (name, value) in self._library_values.items()
            or _TOOL_NAME.fullmatch(name)
            or ("ipykernel" in sys.modules and _KERNEL_NAME.fullmatch(name))
            or (value and b"site-packages" in value)
        )


def _is_library_option(name: bytes, value: bytes) -> bool:
    is_option = _LIBRARY_OPTION.fullmatch(b"%s=%s" % (name, value))
    return bool(is_option) and not _PRIVATE_OPTION_NAME.search(name)


def _encode_variables(variables: dict[str, str]) -> dict[bytes, bytes]:
    return {os.fsencode(name): os.fsencode(value) for name, value in variables.items()}


@functools.cache
def _read_initial_variables() -> dict[bytes, bytes]:
    """Return the environment at the start of this process, which `os.environ` does not keep."""
    import psutil

    # `setproctitle` erases it, and then every variable would count as set by the user.
    return _encode_variables(psutil.Process().environ() or os.environ.copy())


def _list_settings_names() -> set[bytes]:
    """Return the variables of `pydantic_settings` classes, which read a copy of the environment."""
    base_class = getattr(sys.modules.get("pydantic_settings"), "BaseSettings", None)
    pending_classes = base_class.__subclasses__() if base_class else []
    names = set()
    while pending_classes:
        settings_class = pending_classes.pop()
        pending_classes += settings_class.__subclasses__()
        for name, field in settings_class.model_fields.items():
            names.add(settings_class.model_config.get("env_prefix", "") + name)
            aliases = getattr(field.validation_alias, "choices", [field.validation_alias])
            names.update(alias for alias in aliases if isinstance(alias, str))
    return {os.fsencode(name.upper()) for name in names}
