"""Converts command-line arguments to the types of a function's parameters."""

import contextlib
import datetime
import enum
import inspect
import numbers
import os
import pathlib
import typing
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from caravel.cli.pipeline_annotations import list_annotated_types, read_signature
from caravel.protocol.errors import InvalidArgumentError

_PARSERS: dict[object, Callable[[str], object]] = {
    bool: lambda text: msgspec.convert(text, bool, strict=False),
    numbers.Integral: int,
    numbers.Real: float,
    numbers.Number: float,
    os.PathLike: pathlib.Path,
}


def convert_arguments(
    function: Callable[..., Any], function_name: str, arguments: Sequence[str]
) -> list[object]:
    signature = read_signature(function)
    try:
        bound_arguments = signature.bind(*arguments).arguments
    except TypeError as error:
        raise InvalidArgumentError(f"{function_name}{signature}: {error}") from None
    return [
        _convert_argument(function, signature.parameters[name], text)
        for name, value in bound_arguments.items()
        for text in (value if isinstance(value, tuple) else [value])
    ]


def _convert_argument(
    function: Callable[..., Any], parameter: inspect.Parameter, text: str
) -> object:
    if parameter.annotation is not parameter.empty:
        accepted_types = list_annotated_types(function, parameter)
    elif _find_parser(type(parameter.default)) is not None:
        accepted_types = [type(parameter.default)]
    else:
        accepted_types = [str]
    if any(map(_accepts_string, accepted_types)):
        return text
    type_names = " or ".join(
        item.__name__ if isinstance(item, type) else str(item) for item in accepted_types
    )
    if not (parsers := list(filter(None, map(_find_parser, accepted_types)))):
        raise InvalidArgumentError(
            f"cannot convert {parameter.name}={text!r} to {type_names or None}; annotate the "
            "parameter with `str`, and convert it in the function"
        )
    for parse_text in parsers:
        with contextlib.suppress(
            ValueError, KeyError, TypeError, ArithmeticError, msgspec.ValidationError
        ):
            return parse_text(text)
    raise InvalidArgumentError(f"{parameter.name}={text!r} is not a valid {type_names}")


def _accepts_string(annotation: Any) -> bool:
    if annotation is Any or annotation is typing.LiteralString:
        return True
    if not set(typing.get_args(annotation)) <= {str, Any}:  # Such as `Sequence[int]`.
        return False
    with contextlib.suppress(TypeError):
        return issubclass(str, typing.get_origin(annotation) or annotation)
    return False


def _find_parser(annotation: Any) -> Callable[[str], object] | None:
    if typing.get_origin(annotation) is typing.Literal:
        return {str(value): value for value in typing.get_args(annotation)}.__getitem__
    if not isinstance(cls := typing.get_origin(annotation) or annotation, type):
        return None
    if isinstance(cls, enum.EnumType):
        members: dict[str, enum.Enum] = dict(cls.__members__)
        return (members | {str(member.value): member for member in members.values()}).__getitem__
    if cls in _PARSERS:
        return _PARSERS[cls]
    if cls.__module__ == "numpy" and cls.__name__ in ("bool", "bool_"):
        return lambda text: cls(_PARSERS[bool](text))
    if issubclass(cls, datetime.date):
        return cls.fromisoformat
    if issubclass(cls, numbers.Number | pathlib.PurePath | str):
        return typing.cast(Callable[[str], object], cls)
    return None
