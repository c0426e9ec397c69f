"""The objects that a restricted load keeps on its stack, but never stores in a value."""

import dataclasses
import pickle
from collections.abc import Callable, Iterable
from typing import Any, NoReturn


class RestrictedValueError(pickle.UnpicklingError):
    """The pickle has something other than the allowed data."""


class Placeholder:
    """Stands for an object that is safe only in the uses that the loader checks."""

    name: str


@dataclasses.dataclass(eq=False)
class GuardedGlobal(Placeholder):
    """A function or class that is unsafe with arbitrary arguments. `call` checks them."""

    name: str
    value: Any
    call: Callable[..., Any] | None = None
    takes_placeholders: bool = False  # If so, `call` must not pass any on.
    has_instances: bool = False  # Whether a pickle may create an empty instance, and fill it.
    build: Callable[[Any], Any] | None = None  # Or the only way to an instance, from its state.


@dataclasses.dataclass(eq=False)
class GuardedTuple(Placeholder):
    """A tuple with a placeholder. It can only be the arguments of a `GuardedGlobal`."""

    name: str
    items: tuple[Any, ...]


@dataclasses.dataclass(eq=False)
class IncompleteObject(Placeholder):
    """`build` creates it from its state, so that nothing uses it before the state is checked."""

    name: str
    build: Callable[[Any], Any]


def refuse_value(description: str) -> NoReturn:
    raise RestrictedValueError(f"it has {description!r:.200}")


def require_data(items: Iterable[Any]) -> None:
    for item in items:
        if isinstance(item, Placeholder):
            refuse_value(item.name)


def call_global(function: Any, *arguments: Any) -> Any:
    """A callable that is no placeholder is safe with any data."""
    if not isinstance(function, Placeholder):
        require_data(arguments)
        return function(*arguments)
    if not isinstance(function, GuardedGlobal) or function.call is None:
        refuse_value(function.name)
    if not function.takes_placeholders:
        require_data(arguments)
    return function.call(*arguments)


def get_global_value(item: Any) -> Any:
    return item.value if isinstance(item, GuardedGlobal) else item


def require_plain_names(attributes: Any) -> None:
    """A special attribute could replace the class of an instance, or point NumPy to an address."""
    if not isinstance(attributes, dict) and hasattr(type(attributes), "items"):
        refuse_value(f"a {type(attributes).__name__} of attributes")  # Its source can still change.
    for name in attributes if isinstance(attributes, dict) else ():
        if isinstance(name, str) and name[:2] == name[-2:] == "__" and name != "__notes__":
            refuse_value(f"the attribute {name}")
