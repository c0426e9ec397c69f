"""A task's copy of `os.environ` shows the client's variables, and gives a child the worker's."""

import functools
import os
from collections.abc import Callable, Mapping
from typing import Any, NoReturn

from caravel.protocol.errors import SerializationError

EnvironmentConverter = Callable[[Mapping[Any, Any]], Mapping[Any, Any]]


class PrivateVariable:
    """Stands for a value that was not sent. It is no `str`, which C code could read unchecked."""

    def __init__(self, variable_name: str) -> None:
        self.variable_name = variable_name

    def raise_error(self, *_: object) -> NoReturn:
        name = self.variable_name
        raise SerializationError(
            f"the client's environment variable {name!r} is private, because the client's "
            "code did not read or name it; pass "
            f"environment_variables={{{name!r}: os.environ[{name!r}]}} to submit"
        )

    def __repr__(self) -> str:
        return f"<private: pass {self.variable_name!r} in environment_variables to submit>"

    def __deepcopy__(self, memo: object) -> "PrivateVariable":
        return self


for _operation in (
    *("add", "bool", "contains", "eq", "float", "format", "fspath", "getattr", "getitem", "gt"),
    *("hash", "int", "iter", "len", "lt", "radd", "reduce_ex", "str"),
):
    setattr(PrivateVariable, f"__{_operation}__", PrivateVariable.raise_error)


def convert_exec_environments(convert_environment: EnvironmentConverter) -> None:
    for name in ("execve", "posix_spawn", "posix_spawnp"):
        setattr(os, name, _wrap_function(getattr(os, name), 2, convert_environment))


@functools.cache
def convert_subprocess_environments(convert_environment: EnvironmentConverter) -> None:
    import subprocess

    initializer = _wrap_function(subprocess.Popen.__init__, 11, convert_environment)
    subprocess.Popen.__init__ = initializer  # type: ignore[method-assign]


def _wrap_function(
    function: Callable[..., Any], env_index: int, convert_environment: EnvironmentConverter
) -> Callable[..., Any]:
    @functools.wraps(function)
    def call_with_conversion(*args: Any, **kwargs: Any) -> Any:
        if kwargs.get("env") is not None:
            kwargs["env"] = convert_environment(kwargs["env"])
        elif len(args) > env_index and args[env_index] is not None:
            args = (*args[:env_index], convert_environment(args[env_index]), *args[env_index + 1 :])
        return function(*args, **kwargs)

    return call_with_conversion
