"""Converts command-line arguments to the types of a function's parameters."""

import contextlib
import datetime
import enum
import inspect
import pathlib
import types
import typing
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from caravel.protocol.errors import InvalidArgumentError

_PARSERS: dict[object, Callable[[str], object]] = {
    int: int,
    float: float,
    bool: lambda text: msgspec.convert(text, bool, strict=False),
    pathlib.Path: pathlib.Path,
    pathlib.PosixPath: pathlib.Path,
    datetime.date: datetime.date.fromisoformat,
    datetime.datetime: datetime.datetime.fromisoformat,
}
# Files often import these only under `if TYPE_CHECKING`.
_IMPLICIT_NAMES = {"pathlib": pathlib, "Path": pathlib.Path}


def convert_arguments(
    function: Callable[..., Any], function_name: str, arguments: Sequence[str]
) -> list[object]:
    signature = inspect.signature(function)
    try:
        bound_arguments = signature.bind(*arguments).arguments
    except TypeError as error:
        raise InvalidArgumentError(f"{function_name}{signature}: {error}") from None
    namespace = _IMPLICIT_NAMES | getattr(inspect.unwrap(function), "__globals__", {})
    return [
        _convert_argument(signature.parameters[name], text, namespace)
        for name, value in bound_arguments.items()
        for text in (value if isinstance(value, tuple) else [value])
    ]


def _convert_argument(parameter: inspect.Parameter, text: str, namespace: dict[str, Any]) -> object:
    accepted_types = _list_accepted_types(parameter, namespace)
    parsers = list(filter(None, map(_find_parser, accepted_types)))
    if str in accepted_types or not parsers:
        return text
    for parse_text in parsers:
        with contextlib.suppress(ValueError, KeyError, msgspec.ValidationError):
            return parse_text(text)
    type_names = (item.__name__ if isinstance(item, type) else str(item) for item in accepted_types)
    raise InvalidArgumentError(
        f"{parameter.name}={text!r} is not a valid {' or '.join(type_names)}"
    )


def _list_accepted_types(parameter: inspect.Parameter, namespace: dict[str, Any]) -> list[Any]:
    """Return the members of the annotation's union, or else the type of the default."""
    if parameter.annotation is parameter.empty:
        return [type(parameter.default)]
    # One annotation at a time, because another parameter's may name an undefined type.
    annotated = types.SimpleNamespace(__annotations__={parameter.name: parameter.annotation})
    try:
        annotation = typing.get_type_hints(annotated, namespace)[parameter.name]
    except (NameError, AttributeError, SyntaxError, TypeError):
        return [str]
    if typing.get_origin(annotation) in (typing.Union, types.UnionType):
        return [item for item in typing.get_args(annotation) if item is not types.NoneType]
    return [annotation]


def _find_parser(annotation: Any) -> Callable[[str], object] | None:
    if typing.get_origin(annotation) is typing.Literal:
        return {str(value): value for value in typing.get_args(annotation)}.__getitem__
    if isinstance(annotation, enum.EnumType):
        members: dict[str, enum.Enum] = dict(annotation.__members__)
        return (members | {str(member.value): member for member in members.values()}).__getitem__
    return _PARSERS.get(annotation)
