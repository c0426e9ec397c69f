"""Recognizes the classes that a framework has made impossible to copy."""

import enum
from typing import Any

from caravel.serialization.pickling.pickler import reduce_class_definition
from caravel.serialization.task_state import class_state
from caravel.serialization.task_state.resource_search import find_pickling_error
from caravel.serialization.user_classes.classes import has_base_class


def describe_class_error(cls: type, user_attributes: dict[str, Any]) -> str | None:
    """Return a message if a framework has given `cls` state that cannot be pickled."""
    state = reduce_class_definition(cls)[2]
    content, _ = state[1] if issubclass(cls, enum.Enum) else state  # See `extend_enum_reduction`.
    reasons = (
        f"{name}: {error}"
        for name, value in content.items()
        if name not in user_attributes
        and not class_state.get_plain_function(value)
        and (error := find_pickling_error(value))
    )
    reason = "it is a msgspec.Struct" if is_msgspec_struct(cls) else next(reasons, None)
    return reason and (
        f"the class {cls.__module__}.{cls.__qualname__} cannot be sent to workers ({reason}); "
        "define it in a local module, and import that module in a caravel.setup function"
    )


def is_msgspec_struct(cls: type) -> bool:
    """Its metaclass derives hidden state from the class body, which a copy does not run."""
    return has_base_class(type(cls), frozenset({("msgspec", "StructMeta")}))
