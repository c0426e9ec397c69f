"""Building a graph from `FILE.py:FUNCTION` or `PACKAGE.MODULE:FUNCTION`, and arguments."""

import importlib.util
import sys
import traceback
import types
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import caravel.client.preload  # noqa: F401
from caravel.cli.pipeline_arguments import convert_arguments
from caravel.protocol.errors import GraphError, InvalidArgumentError
from caravel.serialization.modules.locations import PIPELINE_MODULE_NAME


def build_pipeline_outputs(target: str, arguments: Sequence[str]) -> object:
    """Return what the function that `target` names returns."""
    function, function_name = load_function(target), target.rpartition(":")[2]
    return _call_user_code(function, *convert_arguments(function, function_name, arguments))


def load_function(target: str) -> Callable[..., Any]:
    name, _, function_name = target.rpartition(":")
    if not name:
        raise InvalidArgumentError(
            f"target={target!r} must have the form FILE.py:FUNCTION or PACKAGE.MODULE:FUNCTION"
        )
    is_module_name = all(map(str.isidentifier, name.split("."))) and not name.endswith(".py")
    module = (
        _import_module(name) if is_module_name and not Path(name).is_file() else _load_file(name)
    )
    function = getattr(module, function_name, None)
    if not callable(function):
        raise InvalidArgumentError(f"{name} defines no function named {function_name!r}")
    return function  # type: ignore[no-any-return]


def _import_module(name: str) -> object:
    """Search the working directory first, as `python -m` does, and its `src` directory last."""
    sys.path.insert(0, str(Path.cwd()))
    sys.path.append(str(Path.cwd() / "src"))
    if not importlib.util.find_spec(name.partition(".")[0]):
        raise InvalidArgumentError(
            f"module={name!r} is not found; install its package, or run from its project directory"
        )
    return _call_user_code(importlib.import_module, name)


def _load_file(file_name: str) -> object:
    """Run the file as a script, so that workers never run its top level."""
    path = Path(file_name).absolute()
    if not path.is_file():
        raise InvalidArgumentError(f"the pipeline file {path} does not exist")
    sys.path.insert(0, str(path.parent))
    module = sys.modules[PIPELINE_MODULE_NAME] = types.ModuleType(PIPELINE_MODULE_NAME)
    module.__file__ = str(path)
    _call_user_code(_execute_file, path, module)
    return module


def _execute_file(path: Path, module: types.ModuleType) -> None:
    # An import would reuse cached bytecode after an edit of equal size within the same second.
    exec(compile(path.read_bytes(), path, "exec", dont_inherit=True), vars(module))


def _call_user_code(function: Callable[..., object], *arguments: object) -> object:
    """Report an exception with the user's frames only."""
    try:
        return function(*arguments)
    except (Exception, SystemExit) as error:  # Exit code 0 must imply a submitted run.
        report = traceback.TracebackException.from_exception(error)
        report.stack[:] = [frame for frame in report.stack if frame.filename != __file__]
        text = "".join(report.format()).rstrip()
        raise GraphError(f"the pipeline file raised an exception:\n{text}") from None
