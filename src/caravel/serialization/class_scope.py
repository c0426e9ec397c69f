"""Scopes the classes that tasks have defined to the values that are loaded together."""

from caravel.serialization.canonical import compute_class_digest
from caravel.serialization.classes import loaded_class_digests
from caravel.serialization.task_classes import scope_classes


class ClassScope:
    """The values that load in its `with` blocks share one class for each token.

    It is not process-wide, so that a task's change to a class cannot reach an unrelated task.
    """

    def __init__(self) -> None:
        self._classes: dict[str, type] = {}

    def __enter__(self) -> None:
        self._reset_token = scope_classes.set(self._classes)

    def __exit__(self, error_type: object, *_: object) -> None:
        scope_classes.reset(self._reset_token)
        if self._classes and error_type is None:
            for cls in self._classes.values():
                if cls not in loaded_class_digests:
                    loaded_class_digests[cls] = compute_class_digest(cls)
