"""Reducers for type annotations, which Python evaluates lazily since 3.12 and 3.14."""

import contextlib
import functools
import sys
import types
import typing
from collections.abc import Callable
from typing import Any

from caravel.protocol.stored_names import keep_stored_names

if sys.version_info >= (3, 14):
    import annotationlib

TYPE_PARAMETER_CLASSES = typing.TypeVar, typing.ParamSpec, typing.TypeVarTuple
_TYPE_PARAMETER_OPTIONS = "bound", "covariant", "contravariant"


def get_annotations(definition: Any) -> dict[str, Any]:
    """Return the annotations of a function or class, as text if they cannot be evaluated."""
    if sys.version_info >= (3, 14):
        try:
            return annotationlib.get_annotations(definition)
        except Exception:
            return annotationlib.get_annotations(definition, format=annotationlib.Format.STRING)
    if isinstance(definition, type):  # Reading the attribute would add it to the class.
        return dict(vars(definition).get("__annotations__", {}))
    return dict(definition.__annotations__)


def set_annotations(function: Any, annotations: dict[str, Any]) -> None:
    """From Python 3.14 on, `functools.wraps` and `singledispatch` read only `__annotate__`."""
    if sys.version_info >= (3, 14) and annotations:
        function.__annotate__ = functools.partial(_format_annotations, annotations)
        function.__annotations__  # noqa: B018  # The first read changes the function.
    else:
        function.__annotations__ = annotations


def _format_annotations(annotations: dict[str, Any], requested_format: int) -> dict[str, Any]:
    if sys.version_info >= (3, 14) and requested_format == annotationlib.Format.STRING:
        return annotationlib.annotations_to_string(annotations)
    return dict(annotations)


def evaluate_annotations(function: types.FunctionType) -> types.FunctionType:
    """Return `function`, or a copy whose `__annotations__` can be read."""
    try:
        function.__annotations__  # noqa: B018
    except Exception:
        original = function
        function = types.FunctionType(
            original.__code__, original.__globals__, None, None, original.__closure__
        )
        for name in ("name", "qualname", "module", "doc", "defaults", "kwdefaults", "dict"):
            setattr(function, f"__{name}__", getattr(original, f"__{name}__"))
        function.__annotations__ = get_annotations(original)
    return function


def _reduce_type_alias(alias: Any) -> Any:
    """Pickle would name the alias, also if it belongs to a script."""
    if type(alias) is not getattr(typing, "TypeAliasType", None):
        return NotImplemented
    try:
        value = alias.__value__
    except NameError:  # It uses an import under `TYPE_CHECKING`.
        value = Any
    arguments = alias.__name__, alias.__module__, [item.__name__ for item in alias.__type_params__]
    holder: list[Any] = []
    return create_type_alias, (*arguments, holder), (holder, value), None, None, set_alias_value


def create_type_alias(name: str, module_name: str, parameters: list[str], holder: list[Any]) -> Any:
    """Only the `type` statement evaluates lazily, which a recursive alias requires."""
    namespace = {"__name__": module_name, "__holder__": holder}
    parameter_list = f"[{', '.join(parameters)}]" if parameters else ""
    exec(f"type {name}{parameter_list} = __holder__[0]", namespace)
    return namespace[name]


def set_alias_value(alias: object, state: tuple[list[Any], Any]) -> None:
    holder, value = state
    holder.append(value)


def reduce_type_parameter(value: Any) -> Any:
    """Pickle would name it, and cloudpickle would add a random ID."""
    if value.__module__ == "typing" and sys.version_info >= (3, 12):
        return _reduce_declared_parameter(value)
    options = {name: getattr(value, f"__{name}__", None) for name in _TYPE_PARAMETER_OPTIONS}
    cls: Any = type(value)
    constructor = functools.partial(cls, **{k: v for k, v in options.items() if v})
    return constructor, (value.__name__, *getattr(value, "__constraints__", ()))


def _reduce_declared_parameter(value: Any) -> Any:
    """Reduce the `T` of `def f[T: Bound = Default]`, whose expressions may refer to `T` itself."""
    prefixes: dict[object, str] = {typing.TypeVarTuple: "*", typing.ParamSpec: "**"}
    declaration = prefixes.get(type(value), "") + value.__name__
    items: list[object] = []

    def add_item(item: object) -> str:
        items.append(item)
        return f"__holder__[0][{len(items) - 1}]"

    with contextlib.suppress(NameError):  # It uses an import under `TYPE_CHECKING`.
        if constraints := getattr(value, "__constraints__", ()):
            declaration += f": ({', '.join(map(add_item, constraints))},)"
        elif (bound := getattr(value, "__bound__", None)) is not None:
            declaration += f": {add_item(bound)}"
    with contextlib.suppress(NameError):
        if hasattr(value, "has_default") and value.has_default():
            declaration += f" = {add_item(value.__default__)}"
    holder: list[Any] = []
    arguments = declaration, holder
    return create_type_parameter, arguments, (holder, items), None, None, set_alias_value


def create_type_parameter(declaration: str, holder: list[Any]) -> Any:
    namespace: dict[str, Any] = {"__holder__": holder}
    exec(f"def function[{declaration}](): pass", namespace)
    return namespace["function"].__type_params__[0]


def _reduce_forward_reference(reference: Any) -> Any:
    """Omit the namespaces that it holds."""
    if sys.version_info < (3, 14) or type(reference) is not typing.ForwardRef:
        return NotImplemented
    return typing.ForwardRef, (reference.__forward_arg__,)


ANNOTATION_REDUCERS: dict[str, Callable[[Any], Any]] = {
    "ForwardRef": _reduce_forward_reference,
    "TypeAliasType": _reduce_type_alias,
}


keep_stored_names(__name__)
