"""Building a graph from `FILE.py:FUNCTION` and command-line arguments."""

import importlib.util
import inspect
import sys
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import msgspec

from caravel.protocol.errors import GraphError, InvalidArgumentError

_MODULE_NAME = "__caravel_pipeline__"
# Keyed by name, because `from __future__ import annotations` turns annotations into strings.
_CONVERTERS: dict[str, Callable[[str], object]] = {
    "int": int,
    "float": float,
    "bool": lambda text: msgspec.convert(text, bool, strict=False),
    "Path": Path,
    "pathlib.Path": Path,
}


def build_pipeline_outputs(target: str, arguments: Sequence[str]) -> object:
    """Execute the file that `target` names, and return what its function returns."""
    file_name, _, function_name = target.rpartition(":")
    path = Path(file_name).absolute()
    spec = importlib.util.spec_from_file_location(_MODULE_NAME, path)
    if spec is None or spec.loader is None:
        raise InvalidArgumentError(f"target={target!r} must have the form FILE.py:FUNCTION")
    if not path.is_file():
        raise InvalidArgumentError(f"the pipeline file {path} does not exist")
    sys.path.insert(0, str(path.parent))
    module = sys.modules[_MODULE_NAME] = importlib.util.module_from_spec(spec)
    try:
        _call_user_code(spec.loader.exec_module, module)
        function = getattr(module, function_name, None)
        if not callable(function):
            raise InvalidArgumentError(f"{path} defines no function named {function_name!r}")
        return _call_user_code(function, *_convert_arguments(function, function_name, arguments))
    finally:
        # The definitions of a module that is not in `sys.modules` are pickled by value, like a
        # script's. Workers then never run the file's top-level code.
        del sys.modules[_MODULE_NAME]


def _call_user_code(function: Callable[..., object], *arguments: object) -> object:
    """Report an exception with the user's frames only."""
    try:
        return function(*arguments)
    except Exception as error:
        report = traceback.TracebackException.from_exception(error)
        report.stack[:] = [frame for frame in report.stack[1:] if "<frozen" not in frame.filename]
        text = "".join(report.format()).rstrip()
        raise GraphError(f"the pipeline file raised an exception:\n{text}") from None


def _convert_arguments(
    function: Callable[..., Any], function_name: str, arguments: Sequence[str]
) -> list[object]:
    signature = inspect.signature(function)
    try:
        bound_arguments = signature.bind(*arguments).arguments
    except TypeError as error:
        raise InvalidArgumentError(f"{function_name}{signature}: {error}") from None
    return [
        _convert_argument(signature.parameters[name], text)
        for name, value in bound_arguments.items()
        for text in (value if isinstance(value, tuple) else [value])
    ]


def _convert_argument(parameter: inspect.Parameter, text: str) -> object:
    annotation = parameter.annotation
    if annotation is parameter.empty:
        annotation = Path if isinstance(parameter.default, Path) else type(parameter.default)
    type_name = str(getattr(annotation, "__name__", annotation)).removesuffix(" | None")
    try:
        return _CONVERTERS.get(type_name, str)(text)
    except (ValueError, msgspec.ValidationError):
        raise InvalidArgumentError(
            f"{parameter.name}={text!r} is not a valid {type_name}"
        ) from None
