"""Building a graph from `FILE.py:FUNCTION` and command-line arguments."""

import sys
import traceback
import types
from collections.abc import Callable, Sequence
from pathlib import Path

from caravel.cli.pipeline_arguments import convert_arguments
from caravel.protocol.errors import GraphError, InvalidArgumentError

_MODULE_NAME = "__caravel_pipeline__"


def build_pipeline_outputs(target: str, arguments: Sequence[str]) -> object:
    """Execute the file that `target` names, and return what its function returns."""
    file_name, _, function_name = target.rpartition(":")
    if not file_name:
        raise InvalidArgumentError(f"target={target!r} must have the form FILE.py:FUNCTION")
    path = Path(file_name).absolute()
    if not path.is_file():
        raise InvalidArgumentError(f"the pipeline file {path} does not exist")
    sys.path.insert(0, str(path.parent))
    module = sys.modules[_MODULE_NAME] = types.ModuleType(_MODULE_NAME)
    module.__file__ = str(path)
    try:
        _call_user_code(_execute_file, path, module)
        function = getattr(module, function_name, None)
        if not callable(function):
            raise InvalidArgumentError(f"{path} defines no function named {function_name!r}")
        return _call_user_code(function, *convert_arguments(function, function_name, arguments))
    finally:
        # The definitions of a module that is not in `sys.modules` are pickled by value, like a
        # script's. Workers then never run the file's top-level code.
        del sys.modules[_MODULE_NAME]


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
