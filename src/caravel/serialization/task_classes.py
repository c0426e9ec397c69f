"""Loads from an output a class that a task has defined. Stored pickles call these functions."""

from collections.abc import Callable
from typing import Any

from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.classes import get_task_class_token
from caravel.serialization.task_state.live_state import active


def load_task_class(
    token: str, constructor: Callable[..., type], arguments: tuple[Any, ...]
) -> type:
    """Return the running function's class, or a new one. That of another function lacks globals."""
    if active.state is not None and token in active.state.task_classes:
        return active.state.task_classes[token]
    if token in running_task.defined_classes:  # It reads the result of its own submission.
        return running_task.defined_classes[token]
    return constructor(*arguments)


def fill_task_class(cls: type, state: tuple[Callable[[type, Any], object], Any]) -> None:
    if get_task_class_token(cls) is None:  # `load_task_class` has just created it.
        set_content, content = state
        set_content(cls, content)
