"""Loads from an output a class that a task has defined. Stored pickles call these functions."""

import contextvars
import weakref
from collections.abc import Callable
from typing import Any

from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.pickling.instances import set_raw_attributes
from caravel.serialization.task_state.live_state import active
from caravel.serialization.user_classes.classes import loaded_class_tokens

scope_classes = contextvars.ContextVar[dict[str, type]]("scope_classes")
_empty_classes = weakref.WeakSet[type]()
_empty_constant_ids: set[int] = set()


def load_task_class(
    token: str, constructor: Callable[..., type], arguments: tuple[Any, ...]
) -> type:
    if (cls := _find_loaded_class(token)) is None:
        cls = scope_classes.get({})[token] = constructor(*arguments)
        loaded_class_tokens[cls] = token
        _empty_classes.add(cls)
    return cls


def _find_loaded_class(token: str) -> type | None:
    """Return the running function's class, or the scope's. Another function's lacks globals."""
    if active.state is not None and token in active.state.task_classes:
        return active.state.task_classes[token]
    if token in running_task.defined_classes:  # It reads the result of its own submission.
        return running_task.defined_classes[token]
    return scope_classes.get({}).get(token)


def fill_task_class(cls: type, state: tuple[Callable[[type, Any], object], Any]) -> None:
    if cls in _empty_classes:
        _empty_classes.remove(cls)
        set_content, content = state
        set_content(cls, content)


def load_class_constant(cls: type, name: str) -> object:
    """Return the attribute of a class that an earlier value has loaded, or else an empty one."""
    if cls not in _empty_classes and type(value := vars(cls).get(name)) is cls:
        return value
    _empty_constant_ids.add(id(value := object.__new__(cls)))
    return value


def select_enum_value(token: str, name: str, copy: object) -> object:
    """Return the value of a member that an earlier value has loaded, or else `copy`."""
    enum_class: Any = _find_loaded_class(token)
    return copy if enum_class is None else enum_class._member_map_[name]._value_


def load_enum_value(token: str, name: str, cls: type) -> object:
    copy: object = object.__new__(cls)
    if (value := select_enum_value(token, name, copy)) is copy:
        _empty_constant_ids.add(id(value))
    return value


def fill_class_constant(value: object, attributes: dict[str, Any]) -> None:
    if id(value) in _empty_constant_ids:
        _empty_constant_ids.remove(id(value))
        set_raw_attributes(value, attributes)


keep_stored_names(__name__)
