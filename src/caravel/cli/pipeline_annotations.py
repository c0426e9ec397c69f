"""Finds the types that a parameter of a pipeline's function accepts."""

import ast
import contextlib
import datetime
import functools
import inspect
import pathlib
import sys
import types
import typing
from collections.abc import Callable, Iterator
from typing import Any

from caravel.protocol.errors import InvalidArgumentError

# The documented types need no import at run time.
_IMPLICIT_NAMES = {"pathlib": pathlib, "Path": pathlib.Path, "date": datetime.date}


def read_signature(function: Callable[..., Any]) -> inspect.Signature:
    if sys.version_info >= (3, 14):
        import annotationlib

        return inspect.signature(function, annotation_format=annotationlib.Format.FORWARDREF)
    return inspect.signature(function)


def list_annotated_types(function: Callable[..., Any], parameter: inspect.Parameter) -> list[Any]:
    """Return the members of the union that annotates `parameter`, without `None` and aliases."""
    module_globals = _find_globals(function)
    namespace = _IMPLICIT_NAMES | module_globals
    statements = _iterate_type_checking_statements(module_globals)
    while True:
        try:
            return list(_expand_annotation(parameter.annotation, namespace))
        except (NameError, AttributeError, SyntaxError, TypeError) as error:
            if (statement := next(statements, None)) is None:
                raise InvalidArgumentError(
                    f"cannot resolve the annotation {parameter.annotation!r} of "
                    f"parameter={parameter.name} ({error}); import its types at run time, or "
                    "annotate it with `str`"
                ) from None
        with contextlib.suppress(Exception):  # It may name a package that only a checker has.
            exec(compile(ast.Module([statement], []), "<TYPE_CHECKING>", "exec"), namespace)


def _find_globals(function: Any) -> dict[str, Any]:
    """Return the globals of the function whose signature `function` has."""
    function = inspect.unwrap(function)
    if isinstance(function, functools.partial):
        return _find_globals(function.func)
    methods = (
        [function.__init__, function.__new__]  # type: ignore[misc]
        if isinstance(function, type)
        else [function, type(function).__call__]
    )
    for method in map(inspect.unwrap, methods):
        # The `__new__` of a named tuple has globals of its own.
        if getattr(method, "__globals__", {}).get("__name__") in sys.modules:
            return typing.cast(dict[str, Any], method.__globals__)
    return getattr(sys.modules.get(getattr(function, "__module__", "")), "__dict__", {})


def _iterate_type_checking_statements(module_globals: dict[str, Any]) -> Iterator[ast.stmt]:
    with contextlib.suppress(KeyError, OSError, SyntaxError, ValueError):  # It has no source.
        for node in ast.parse(pathlib.Path(module_globals["__file__"]).read_bytes()).body:
            if isinstance(node, ast.If) and ast.unparse(node.test).endswith("TYPE_CHECKING"):
                yield from node.body


def _expand_annotation(annotation: Any, namespace: dict[str, Any]) -> Iterator[Any]:
    # One annotation at a time, because another parameter's may name an undefined type.
    holder = types.SimpleNamespace(__annotations__={"value": annotation})
    annotation = typing.get_type_hints(holder, namespace)["value"]
    if typing.get_origin(annotation) in (typing.Union, types.UnionType):
        members = typing.get_args(annotation)
    elif isinstance(annotation, typing.NewType):
        members = (annotation.__supertype__,)
    elif isinstance(annotation, typing.TypeVar):
        members = annotation.__constraints__ or (annotation.__bound__ or Any,)
    elif type(annotation).__name__ == "TypeAliasType":  # Also that of `typing_extensions`.
        members = (annotation.__value__,)
    else:
        yield from [] if annotation is types.NoneType else [annotation]
        return
    for member in members:
        yield from _expand_annotation(member, namespace)
