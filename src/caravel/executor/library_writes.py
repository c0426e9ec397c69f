"""A trace function that stops a library's native or remote write, for which Python has no hook."""

import ast
import functools
import inspect
import linecache
import os
import sys
from collections.abc import Iterable
from types import FrameType
from typing import Any

from caravel.serialization.context.user_code import is_requested_by_user, is_user_file
from caravel.serialization.modules.top_level import WRITER_NAME

_MODE_PARAMETER_NAMES = frozenset({"kwargs", "mode", "overwrite"})
_OVERWRITING_MODES = frozenset({"w", "w+", "wb", "ws", "wt", "w+b"})


class RepeatedWriteError(RuntimeError):
    """Not an `OSError`, which `shutil.rmtree(ignore_errors=True)` would suppress."""


def refuse_overwriting_call(frame: FrameType, event: str, argument: object) -> Any:
    """Stop a call such as `rasterio.open(path, "w")` or `parquet.write_table(table, path)`."""
    code = frame.f_code
    if is_user_file(code.co_filename):
        values = *code.co_consts, *map(frame.f_globals.get, code.co_names)
        may_write = _has_overwriting_mode(values) or any(map(WRITER_NAME.fullmatch, code.co_names))
        return _refuse_native_call if may_write else None
    is_writer = bool(WRITER_NAME.fullmatch(code.co_name))
    if not is_writer and _MODE_PARAMETER_NAMES.isdisjoint(code.co_varnames):
        return None
    if not _is_library(frame.f_globals.get("__name__")):
        return None
    arguments = dict(frame.f_locals)
    if type(arguments.get("kwargs")) is dict:  # Zarr unpacks them in another thread.
        arguments |= arguments.pop("kwargs")
    if (
        (is_writer and frame.f_back and is_user_file(frame.f_back.f_code.co_filename))
        or _has_overwriting_mode([arguments.pop("mode", None)])
        or arguments.get("overwrite") is True
    ):
        positional = arguments["args"] if type(arguments.get("args")) is tuple else ()
        for path in filter(_is_existing_path, (*arguments.values(), *positional)):
            if is_requested_by_user(frame):
                raise RepeatedWriteError(f"workers do not repeat {code.co_name} of path={path!r}")
    return None


def _refuse_native_call(frame: FrameType, event: str, argument: object) -> Any:
    """A call such as `netCDF4.Dataset(path, "w")` has no frame, so stop the line that makes it."""
    if event != "line":
        return _refuse_native_call
    linecache.lazycache(file_path := frame.f_code.co_filename, frame.f_globals)
    for call in _index_calls(file_path).get(frame.f_lineno, ()):
        function = _read_expression(call.func, frame)
        if not _is_native_library_function(function):
            continue
        expressions = *call.args, *(keyword.value for keyword in call.keywords)
        values = [_read_expression(expression, frame) for expression in expressions]
        is_writer = WRITER_NAME.fullmatch(getattr(function, "__name__", ""))
        if (is_writer or _has_overwriting_mode(values)) and any(
            isinstance(value, ast.expr) or _is_existing_path(value) for value in values
        ):
            raise RepeatedWriteError(f"workers do not repeat {ast.unparse(call)}")
    return _refuse_native_call


@functools.cache
def _index_calls(file_path: str) -> dict[int, list[ast.Call]]:
    """Return the calls of a file by line number."""
    calls: dict[int, list[ast.Call]] = {}
    for node in ast.walk(ast.parse("".join(linecache.getlines(file_path)))):
        if isinstance(node, ast.Call):
            calls.setdefault(node.lineno, []).append(node)
    return calls


def _read_expression(expression: ast.expr, frame: FrameType) -> object:
    """Return the value of `expression`, or `expression` itself if that would run code."""
    match expression:
        case ast.Constant(value):
            return value
        case ast.Name(name):
            return frame.f_locals.get(name, frame.f_globals.get(name, expression))
        case ast.Attribute(base, name):
            return inspect.getattr_static(_read_expression(base, frame), name, expression)
    return expression


def _is_native_library_function(function: Any) -> bool:
    if issubclass(type(function), type):
        is_native = not any(map(inspect.isfunction, (function.__init__, function.__new__)))
    elif type(function).__name__ in ("builtin_function_or_method", "cython_function_or_method"):
        is_native = True
    else:
        return False
    # OpenCV's functions have no module, like the methods of built-in types.
    is_method = function.__module__ is None and getattr(function, "__self__", None) is not None
    return is_native and not is_method and _is_library(function.__module__)


def _is_library(module_name: object) -> bool:
    package_name = str(module_name).partition(".")[0]
    return package_name not in sys.stdlib_module_names and package_name != "caravel"


def _has_overwriting_mode(values: Iterable[object]) -> bool:
    return any(type(value) is str and value in _OVERWRITING_MODES for value in values)


def _is_existing_path(value: object) -> bool:
    if not isinstance(value, str | os.PathLike):
        return False
    return "://" in str(value) or (os.path.exists(value) and os.path.getsize(value) > 0)
