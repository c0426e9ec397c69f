"""Loads from an output a class that a task has defined. Stored pickles call these functions."""

import contextvars
import weakref
from collections.abc import Callable
from typing import Any

from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.classes import loaded_class_digests, loaded_class_tokens
from caravel.serialization.task_state.live_state import active

_scope_classes = contextvars.ContextVar[dict[str, type]]("scope_classes")
_empty_classes = weakref.WeakSet[type]()


class ClassScope:
    """The values that load in its `with` blocks share one class for each token.

    It is not process-wide, so that a task's change to a class cannot reach an unrelated task.
    """

    def __init__(self) -> None:
        self._classes: dict[str, type] = {}

    def __enter__(self) -> None:
        self._reset_token = _scope_classes.set(self._classes)

    def __exit__(self, error_type: object, *_: object) -> None:
        _scope_classes.reset(self._reset_token)
        if self._classes and error_type is None:
            # The picklers import this module.
            from caravel.serialization.canonical import compute_class_digest

            for cls in self._classes.values():
                if cls not in loaded_class_digests:
                    loaded_class_digests[cls] = compute_class_digest(cls)


def load_task_class(
    token: str, constructor: Callable[..., type], arguments: tuple[Any, ...]
) -> type:
    """Return the running function's class, or the scope's. Another function's lacks globals."""
    if active.state is not None and token in active.state.task_classes:
        return active.state.task_classes[token]
    if token in running_task.defined_classes:  # It reads the result of its own submission.
        return running_task.defined_classes[token]
    classes = _scope_classes.get({})
    if token not in classes:
        cls = classes[token] = constructor(*arguments)
        loaded_class_tokens[cls] = token
        _empty_classes.add(cls)
    return classes[token]


def fill_task_class(cls: type, state: tuple[Callable[[type, Any], object], Any]) -> None:
    if cls in _empty_classes:
        _empty_classes.remove(cls)
        set_content, content = state
        set_content(cls, content)
