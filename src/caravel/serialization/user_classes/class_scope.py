"""Scopes classes to the values that are loaded together."""

from collections.abc import Callable

from caravel.serialization.pickling.canonical import compute_class_digest
from caravel.serialization.pickling.foreign_code import foreign_version
from caravel.serialization.task_state.constants import ConstantTable
from caravel.serialization.task_state.live_state import scope_constants
from caravel.serialization.user_classes.classes import loaded_class_digests, run_class_resolver
from caravel.serialization.user_classes.task_classes import scope_classes


class ClassScope:
    """The values that load in its `with` blocks share one class for each token.

    It is not process-wide, so that a task's change to a class cannot reach an unrelated task.
    """

    def __init__(
        self,
        resolve_run_class: Callable[[str], type | None] | None = None,
        constants: ConstantTable | None = None,
        other_version: str = "",
    ) -> None:
        """A client passes the arguments to read the outputs of one run."""
        self._constants, self._other_version = constants, other_version
        self._classes: dict[str, type] = {}  # Those that tasks have defined.
        self._resolve_run_class = resolve_run_class

    def __enter__(self) -> None:
        self._reset_token = scope_classes.set(self._classes)
        self._resolver_reset_token = run_class_resolver.set(self._resolve_run_class)
        self._constants_reset_token = scope_constants.set(self._constants)
        self._version_reset_token = foreign_version.set(self._other_version)

    def __exit__(self, error_type: object, *_: object) -> None:
        foreign_version.reset(self._version_reset_token)
        scope_constants.reset(self._constants_reset_token)
        run_class_resolver.reset(self._resolver_reset_token)
        scope_classes.reset(self._reset_token)
        if self._classes and error_type is None:
            for cls in self._classes.values():
                if cls not in loaded_class_digests:
                    loaded_class_digests[cls] = compute_class_digest(cls)
